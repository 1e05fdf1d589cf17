package shelf

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file has an edge and each of its backups fetch from the other the volumes that it lacks.

const (
	inventoryPeriod = 30 * time.Second
	firstPatience   = time.Second // A question is repeated after this long, and then ever less often.
	maxTries        = 5
	expectFor       = 10 * time.Second

	// One piece is on its way at a time. If it is slow to come, the line gets as long again for other traffic.
	pieceBytes = 64 << 10
	slowPiece  = 250 * time.Millisecond

	maxOffers = 1 << 16
)

// peer is the dealings with one node about one edge's volumes.
type peer struct {
	node unit.NodeID

	heard      bool // It has said what it has.
	inquiredAt unit.Mono
	inquireAt  unit.Mono
	offers     []wire.Volume // These are still to be fetched from it, the last first.

	fetching *transfer
	lending  *wire.AskPiece // It is answered once the disk has been read.
}

type transfer struct {
	volume         wire.Volume
	data           []byte
	tries          int
	askedAt, askAt unit.Mono
}

// SetPlan adopts a plan.
func (s *Shelf) SetPlan(p *plan.Plan) {
	s.c.Plan = p
	for _, r := range s.rows {
		s.meet(r)
	}
}

// partners lists the nodes with which this one deals about an edge's volumes.
func (s *Shelf) partners(owner unit.NodeID) []unit.NodeID {
	switch p := s.c.Plan; {
	case owner == s.c.Self:
		return p.Keepers(owner)
	case int(owner) < len(p.Nodes) && !p.Retired(owner) && slices.Contains(p.Keepers(owner), s.c.Self):
		return []unit.NodeID{owner}
	}
	return nil
}

func (s *Shelf) meet(r *row) {
	var peers []*peer
	for _, node := range s.partners(r.owner) {
		peers = append(peers, cmp.Or(r.peer(node), &peer{node: node}))
	}
	r.peers = peers
}

func (r *row) peer(node unit.NodeID) *peer {
	if i := slices.IndexFunc(r.peers, func(p *peer) bool { return p.node == node }); i >= 0 {
		return r.peers[i]
	}
	return nil
}

// Expect takes the news that the edge has had events which this disk lacks. The backups may have them.
func (s *Shelf) Expect() { s.askAfresh(s.rows[0]) }

// Retry takes the news that a node has started. Its disk may be new.
func (s *Shelf) Retry(node unit.NodeID) {
	for _, r := range s.rows {
		if p := r.peer(node); p != nil {
			p.inquireAt = 0
		}
	}
}

func (s *Shelf) askAfresh(r *row) {
	for _, p := range r.peers {
		p.heard, p.inquireAt = false, 0
	}
	if r.owner == s.c.Self {
		s.expectUntil = s.now.Add(expectFor)
	}
}

func (s *Shelf) expects(r *row, p *peer) bool {
	return r.owner == s.c.Self && !p.heard && s.now < s.expectUntil
}

// Restoring reports whether more of the edge's own volumes may be on their way.
func (s *Shelf) Restoring() bool {
	own, rereading := s.rows[0], len(s.unread) > 0 && s.now < s.expectUntil
	return rereading || slices.ContainsFunc(own.peers, func(p *peer) bool { return s.expects(own, p) || p.fetching != nil || len(p.offers) > 0 })
}

// inquire returns when to ask a peer what it has. A node without volumes waits to be asked.
func (s *Shelf) inquire(r *row, p *peer) unit.Mono {
	if len(r.volumes) == 0 && !s.expects(r, p) {
		return unit.Never
	}
	if s.now >= p.inquireAt {
		s.sendInventory(r, p)
	}
	return p.inquireAt
}

func (s *Shelf) sendInventory(r *row, p *peer) {
	s.c.Env.Send(p.node, &wire.Inventory{Owner: r.owner, Digest: r.digest})
	p.inquiredAt, p.inquireAt = s.now, s.now.Add(inventoryPeriod)
	if s.expects(r, p) {
		p.inquireAt = s.now.Add(firstPatience)
	}
}

// Receive takes a message about volumes.
func (s *Shelf) Receive(from unit.NodeID, message wire.Message) {
	about := func(owner unit.NodeID, take func(*row, *peer)) {
		if slices.Contains(s.partners(owner), from) {
			take(s.row(owner), s.row(owner).peer(from))
		}
	}
	switch m := message.(type) {
	case *wire.Inventory:
		about(m.Owner, func(r *row, p *peer) { s.hearInventory(r, p, m) })
	case *wire.Catalogue:
		about(m.Owner, func(r *row, p *peer) { s.hearCatalogue(r, p, m) })
	case *wire.AskPiece:
		about(m.Owner, func(_ *row, p *peer) { p.lending = m })
	case *wire.Piece:
		about(m.Asked.Owner, func(r *row, p *peer) { s.hearPiece(r, p, m) })
	}
}

func (s *Shelf) hearInventory(r *row, p *peer, m *wire.Inventory) {
	answer := &wire.Catalogue{Owner: r.owner}
	if m.Digest != r.digest {
		answer.Volumes = slices.Clone(r.volumes)
	}
	s.c.Env.Send(p.node, answer)
	if m.Digest != r.digest && (p.inquiredAt == 0 || s.now.Sub(p.inquiredAt) > inventoryPeriod/2) {
		s.sendInventory(r, p)
	}
}

func (s *Shelf) hearCatalogue(r *row, p *peer, m *wire.Catalogue) {
	p.heard = true
	if r.owner != s.c.Self && !slices.Contains(s.c.Plan.Nodes[r.owner].Backups, s.c.Self) {
		return // A former backup only lends what it has.
	}
	if len(m.Volumes) > 1 { // It lists all that the peer has, and not just its latest.
		p.offers = nil
	}
	for _, v := range m.Volumes {
		if r.lacks(v) && len(p.offers) < maxOffers {
			p.offers = append(p.offers, v)
		}
	}
}

// fetch asks a peer for the next piece if that is due, and returns when to call it again.
func (s *Shelf) fetch(r *row, p *peer) unit.Mono {
	for p.fetching == nil && len(p.offers) > 0 && !s.Busy() {
		v := p.offers[len(p.offers)-1]
		p.offers = p.offers[:len(p.offers)-1]
		coming := func(other *peer) bool { return other.fetching != nil && other.fetching.volume == v }
		if s.wants(r, v) && !slices.ContainsFunc(r.peers, coming) {
			p.fetching = &transfer{volume: v, data: make([]byte, 0, v.Bytes)}
		}
	}
	t := p.fetching
	switch {
	case t == nil:
		return unit.Never
	case s.now < t.askAt:
	case t.tries == maxTries:
		p.fetching, p.offers = nil, nil
		s.askAfresh(r) // Another peer may have been passed over for this one.
		return s.now
	default:
		s.c.Env.Send(p.node, &wire.AskPiece{Owner: r.owner, Volume: t.volume, From: len(t.data)})
		t.askedAt, t.askAt, t.tries = s.now, s.now.Add(firstPatience<<t.tries), t.tries+1
	}
	return t.askAt
}

func (s *Shelf) hearPiece(r *row, p *peer, m *wire.Piece) {
	t := p.fetching
	if t == nil || m.Asked.Volume != t.volume || m.Asked.From != len(t.data) {
		return
	}
	t.data, t.tries, t.askAt = append(t.data, m.Data...), 0, s.now
	if took := s.now.Sub(t.askedAt); took > slowPiece {
		t.askAt = s.now.Add(took)
	}
	if len(m.Data) > 0 && len(t.data) < t.volume.Bytes {
		return
	}
	p.fetching = nil
	switch {
	case !sound(t.volume, t.data) && r.owner == s.c.Self:
		s.askAfresh(r)
	case sound(t.volume, t.data) && s.wants(r, t.volume):
		s.store(r, t.volume, t.data)
	}
}

// lend answers a peer's request for a piece, once the volume is in memory.
func (s *Shelf) lend(r *row, p *peer) {
	m := p.lending
	if m == nil {
		return
	}
	var data []byte
	if held, found := r.held[beginningOf(m.Volume)]; found && held.Volume == m.Volume {
		var loaded bool
		if data, loaded = s.load(held); !loaded {
			return
		}
	}
	data = data[min(max(m.From, 0), len(data)):]
	s.c.Env.Send(p.node, &wire.Piece{Asked: *m, Data: data[:min(len(data), pieceBytes)]})
	p.lending = nil
}
