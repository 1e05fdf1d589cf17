package shelf

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file knows which of a node's events are safe elsewhere. What no peer has confirmed is not.

// holdings is what a peer has said that it has synced: the volume with each beginning, up to some event.
type holdings map[beginning]uint64

func holdingsOf(volumes []wire.Volume) holdings {
	h := make(holdings, len(volumes))
	for _, v := range volumes {
		h[beginningOf(v)] = v.Next
	}
	return h
}

// lack reports whether a volume has an event before some number that the peer has not.
func (h holdings) lack(v wire.Volume, before uint64) bool {
	needed := min(v.Rest, before)
	return v.First < needed && h[beginningOf(v)] < needed
}

// SetLogged says that the edge's log has the events from a number on, so that its copies have them too.
func (s *Shelf) SetLogged(first uint64) { s.parting.logged = first }

// noteHoldings takes what a peer has of the edge's volumes. Only a stop needs to know more of a list than that it is the edge's own.
func (s *Shelf) noteHoldings(r *row, p *peer, m *wire.Catalogue) {
	switch {
	case m.Digest != r.digest || len(m.Volumes) > 0:
		p.has = holdingsOf(m.Volumes)
	case s.parting.begun:
		p.has = holdingsOf(r.volumes)
	default:
		p.has = nil
	}
}

// judgeBackup takes a backup's catalogue, and offers it again what it may not have heard of.
func (s *Shelf) judgeBackup(r *row, p *peer, m *wire.Catalogue) {
	if m.Digest == r.digest {
		p.current, p.offered = true, false
		return
	}
	var lacking []wire.Volume
	has, needs, needsNewer := p.has, false, false
	for _, v := range r.volumes {
		older := len(m.Volumes) == 0 || v.Surplus() || byAge(v, m.Volumes[0]) < 0
		if gaveWay := older && p.current && len(m.Volumes) > 0; gaveWay || !has.lack(v, v.Rest) {
			continue
		}
		needed := has.lack(v, p.asOf)
		lacking, needs, needsNewer = append(lacking, v), needs || needed, needsNewer || needed && !older
	}
	noRoom := p.offered && !m.Fetching && !needsNewer
	p.current, p.offered = !needs || noRoom && len(m.Volumes) > 0, len(lacking) > 0 && !m.Fetching
	if declined := needs && noRoom; p.offered && !declined {
		s.c.Env.Send(p.node, s.catalogue(r, p, lacking[max(len(lacking)-pageVolumes, 0):]))
	}
	if !p.current {
		p.inquireBy(s.now.Add(firstPatience))
	}
}

// HasItsFill reports whether a backup has said that it has the edge's older events, or the newest of them, as far as it has room.
// None has while the edge may yet fetch more.
func (s *Shelf) HasItsFill(backup unit.NodeID) bool {
	p := s.rows[0].peer(backup)
	return p != nil && (p.current || len(s.rows[0].volumes) == 0) && !s.Restoring()
}

// HasAll reports whether such a backup lacks none that the edge or another of its keepers has.
func (s *Shelf) HasAll(backup unit.NodeID) bool {
	return s.HasItsFill(backup) && !s.rows[0].peer(backup).overflow.short
}

// Succeeds reports whether a backup that HasItsFill has had room for all the edge's volumes that a former one has.
func (s *Shelf) Succeeds(backup, former unit.NodeID) bool {
	own := s.rows[0]
	p, f := own.peer(backup), own.peer(former)
	return s.HasItsFill(backup) && (f == nil || p.has == nil || !slices.ContainsFunc(own.volumes, func(v wire.Volume) bool {
		return !v.Surplus() && p.has.lack(v, p.asOf) && (f.has == nil || !f.has.lack(v, p.asOf))
	}))
}

// Awaited lists the nodes that may have older events which the edge has yet to fetch.
func (s *Shelf) Awaited() (nodes []unit.NodeID) {
	own := s.rows[0]
	// One peer may have been passed over for a volume that another is failing to give.
	fetching := slices.ContainsFunc(own.peers, (*peer).fetches) || slices.ContainsFunc(own.saving, func(p place) bool { return p.Volume.Next <= s.parting.logged })
	crowdedOut := own.squeezed && s.Room() < MaxBytes // Its peers have even the newest ones alone.
	for _, p := range own.peers {
		if fetching || crowdedOut || s.misses(own, p) || own.squeezed && (p.overflow.needed || !p.overflow.listed) {
			nodes = append(nodes, p.node)
		}
	}
	return nodes
}

// misses reports whether the edge has found that it lacks events, and a peer has not answered since.
func (s *Shelf) misses(r *row, p *peer) bool {
	return r.owner == s.c.Self && !p.heard && s.expectUntil != 0
}

// OnlyCopy finds an edge of whose events this node may have the only copy. It is for a node that is stopping.
func (s *Shelf) OnlyCopy() (owner unit.NodeID, found bool) {
	own := s.rows[0]
	unbacked := slices.ContainsFunc(own.volumes, s.onlyHere) || s.entrusted != nil && s.onlyHere(s.entrusted.Volume)
	unbacked = unbacked || s.standingBy && len(own.volumes) > 0 && slices.ContainsFunc(own.peers, func(p *peer) bool { return p.needs })
	if len(own.peers) > 0 && (unbacked || slices.ContainsFunc(s.unread, own.misses) || s.unlabelled() && !s.complete()) {
		return own.owner, true
	}
	for _, r := range s.rows[1:] {
		unreleased := slices.ContainsFunc(r.peers, func(p *peer) bool { return len(r.volumes) > 0 && !p.released || s.unlabelled() && !p.complete })
		if unreleased || len(r.peers) > 0 && slices.ContainsFunc(s.unread, r.misses) { // Its edge has not been offered those.
			return r.owner, true
		}
	}
	return 0, false
}

// onlyHere reports whether one of the edge's volumes has events that neither its log nor a backup's volume is known to have.
// Two that stop together must not each rely on the other.
func (s *Shelf) onlyHere(v wire.Volume) bool {
	return !slices.ContainsFunc(s.rows[0].peers, func(p *peer) bool { return !p.stopping && !p.has.lack(v, s.parting.logged) })
}
