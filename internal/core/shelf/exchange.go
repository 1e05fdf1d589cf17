package shelf

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file has an edge and each of its backups tell the other which volumes it has.

const (
	inventoryPeriod = 30 * time.Second
	firstPatience   = time.Second     // A question is repeated after this long, and then ever less often.
	newsPeriod      = 2 * time.Second // A peer is asked this soon after a new volume, or after it has failed to answer.
	expectFor       = 10 * time.Second
)

// peer is the dealings with one node about one edge's volumes.
type peer struct {
	node unit.NodeID

	heard      bool // It has said what it has.
	told       bool // It has been sent a catalogue since either node started.
	stopping   bool // It may let its folder go on this node's word.
	inquiredAt unit.Mono
	inquireAt  unit.Mono
	offers     []wire.Volume     // These are still to be fetched from it. The oldest comes first.
	pages      []*wire.Catalogue // It has listed these, and has yet to list its older volumes.

	unanswered  bool      // It has not answered the last inventory,
	silentSince unit.Mono // nor any since then.

	// These are what the edge knows of a backup.
	digest  uint64 // The edge had these volumes when it last asked.
	asOf    uint64 // The log had the events from this one on.
	current bool   // It had all the earlier ones that it has room for.
	offered bool   // It has been offered what it lacked then, and has asked for none of that.

	has      holdings // It last listed these. It is nil if that had all of the edge's, unless this node is stopping.
	overflow overflow
	withheld map[wire.Volume]bool // It has lent these without their proofs.

	line     line
	fetching *transfer
	lending  *wire.AskPiece // It is answered once the disk has been read.

	// These are what it has said since this node began to stop.
	released bool // An edge needs nothing that this node has listed,
	complete bool // or nothing at all.
	needs    bool // The other half has yet to fetch some.
}

func (p *peer) inquireBy(at unit.Mono) { p.inquireAt = min(p.inquireAt, at) }

// SetPlan adopts a plan.
func (s *Shelf) SetPlan(p *plan.Plan) {
	s.c.Plan = p
	for _, r := range s.rows {
		s.meet(r)
	}
	s.judgeOverflow()
}

// SetStandingBy says whether the node's edge may be running on its other machine.
func (s *Shelf) SetStandingBy(standingBy bool) {
	if standingBy != s.standingBy {
		s.standingBy = standingBy
		s.meet(s.rows[0])
		s.judgeOverflow()
	}
}

// isHalf reports whether a peer is the edge's other machine. That could forge the log itself, so its volumes need no proof.
func (s *Shelf) isHalf(p *peer) bool { return s.c.Plan.EdgeOf(p.node) == s.c.Self }

// partners lists the nodes with which this one deals about an edge's volumes.
func (s *Shelf) partners(owner unit.NodeID) []unit.NodeID {
	switch p := s.c.Plan; {
	case owner == s.c.Self:
		other := slices.DeleteFunc(p.Halves(owner), func(id unit.NodeID) bool { return id == cmp.Or(s.c.Machine, owner) })
		if s.standingBy {
			return other
		}
		return append(p.Keepers(owner), other...)
	case int(owner) < len(p.Nodes) && !p.Retired(owner) && slices.Contains(p.Keepers(owner), s.c.Self):
		return []unit.NodeID{owner}
	}
	return nil
}

func (s *Shelf) meet(r *row) {
	var peers []*peer
	for _, node := range s.partners(r.owner) {
		p := cmp.Or(r.peer(node), &peer{node: node})
		if !s.backs(r, p) {
			p.current, p.offered = false, false
		} else if !p.current {
			p.inquireBy(s.now)
		}
		peers = append(peers, p)
	}
	r.peers = peers
}

// backs reports whether a peer is a present backup of the node's edge.
func (s *Shelf) backs(r *row, p *peer) bool {
	return r.owner == s.c.Self && slices.Contains(s.c.Plan.Nodes[r.owner].Backups, p.node)
}

// relies reports whether a peer is that, or the other machine of an edge that runs here and lacks room.
func (s *Shelf) relies(r *row, p *peer) bool {
	return s.backs(r, p) || r.owner == s.c.Self && !s.standingBy && s.isHalf(p) && (r.squeezed || s.entrusted != nil)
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
			p.inquireAt, p.told, p.current, p.offered, p.pages, p.has = 0, false, false, false, nil, nil
			p.overflow.listed, p.overflow.needed, p.overflow.short, p.stopping = false, false, false, false
			p.resume()
		}
	}
	s.judgeOverflow()
}

func (s *Shelf) askAfresh(r *row) {
	s.askAgain(r, r.peers...)
}

func (s *Shelf) askAgain(r *row, peers ...*peer) {
	for _, p := range peers {
		p.heard, p.inquireAt = false, 0
	}
	if r.owner == s.c.Self {
		s.expectUntil = s.now.Add(expectFor)
	}
}

func (s *Shelf) expects(r *row, p *peer) bool {
	return s.misses(r, p) && s.now < s.expectUntil
}

// Restoring reports whether more of the edge's own volumes may be on their way.
func (s *Shelf) Restoring() bool {
	own, rereading := s.rows[0], len(s.unread) > 0 && s.now < s.expectUntil
	return rereading || s.relieved(own) || slices.ContainsFunc(own.peers, func(p *peer) bool { return s.expects(own, p) || p.fetches() })
}

// inquire returns when to ask a peer what it has. A node without volumes waits to be asked.
func (s *Shelf) inquire(r *row, p *peer) unit.Mono {
	if len(r.volumes) == 0 && !s.misses(r, p) && !s.entrusts(r, p) && !s.doubts(r) && (r.owner != s.c.Self || !r.squeezed) {
		return unit.Never
	}
	if !p.told && len(r.volumes) > 0 {
		s.c.Env.Send(p.node, s.page(r, p, nil))
	}
	if s.backs(r, p) && p.digest != r.digest {
		p.inquireBy(s.now.Add(newsPeriod))
	}
	if p.told = true; s.now >= s.inventoryAt(r, p) {
		s.sendInventory(r, p)
	}
	return s.inventoryAt(r, p)
}

func (s *Shelf) inventoryAt(r *row, p *peer) unit.Mono {
	if p.unanswered && (s.misses(r, p) || s.relies(r, p) || len(p.pages) > 0) {
		return min(p.inquireAt, p.inquiredAt.Add(newsPeriod))
	}
	return p.inquireAt
}

func (s *Shelf) sendInventory(r *row, p *peer) {
	m := &wire.Inventory{Owner: r.owner, Digest: r.digest, Before: p.nextPage(), Doubts: s.parting.begun}
	s.c.Env.Send(p.node, m)
	if p.unanswered {
		p.current, p.offered = false, false
	} else {
		p.silentSince = s.now
	}
	p.inquiredAt, p.inquireAt = s.now, s.now.Add(inventoryPeriod)
	if p.unanswered = true; m.Before == nil {
		p.asOf, p.digest = s.parting.logged, r.digest
	}
	if s.expects(r, p) || s.parting.begun {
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
		about(m.Owner, func(r *row, p *peer) { s.hearPage(r, p, m) })
	case *wire.AskPiece:
		about(m.Owner, func(_ *row, p *peer) { s.hearAsk(p, m) })
	case *wire.Piece:
		about(m.Asked.Owner, func(r *row, p *peer) { s.hearPiece(r, p, m) })
	}
}

func (s *Shelf) hearAsk(p *peer, m *wire.AskPiece) {
	p.lending, s.parting.lentAt = m, s.now
	if m.Volume.Next <= p.asOf {
		p.current, p.offered = false, false
		p.inquireBy(s.now.Add(firstPatience))
	}
}

func (s *Shelf) hearInventory(r *row, p *peer, m *wire.Inventory) {
	p.resume()
	p.stopping = m.Doubts
	answer := s.catalogue(r, p, nil)
	if m.Digest != r.digest || len(r.saving) > 0 || m.Before != nil {
		answer = s.page(r, p, m.Before)
	} else {
		answer.Digest = r.digest
	}
	answer.Complete = m.Doubts && s.complete()
	s.c.Env.Send(p.node, answer)
	if m.Digest != r.digest && (p.inquiredAt == 0 || s.now.Sub(p.inquiredAt) > inventoryPeriod/2) {
		s.sendInventory(r, p)
	}
}

func (s *Shelf) catalogue(r *row, to *peer, volumes []wire.Volume) *wire.Catalogue {
	m := &wire.Catalogue{Owner: r.owner, Volumes: volumes}
	if r.owner == s.c.Self {
		m.Fetching = s.parting.logged == 0 || slices.Contains(s.Awaited(), to.node) // Until its log is open, it cannot tell what it lacks.
	} else {
		m.Fetching = to.fetches() || len(r.saving) > 0
	}
	return m
}

func (s *Shelf) hearCatalogue(r *row, p *peer, m *wire.Catalogue) {
	if r.owner == s.c.Self {
		s.noteHoldings(r, p, m)
	}
	if p.unanswered = false; s.backs(r, p) {
		s.judgeBackup(r, p, m)
	}
	if r.owner == s.c.Self {
		s.offerEntrusted(r, p)
		s.noteOverflow(p, m)
		s.judgeOverflow()
	}
	if p.heard = true; s.parting.begun {
		s.hearWhileParting(r, p, m)
	}
	if !s.keeps(r.owner) {
		return // A former backup only lends what it has.
	}
	if len(m.Volumes) > 1 { // It lists all that the peer has, and not just its latest.
		p.offers = nil
	}
	for _, v := range m.Volumes {
		if r.lacks(v) && len(p.offers) < s.mostListed() {
			at, _ := slices.BinarySearchFunc(p.offers, v, byAge)
			p.offers = slices.Insert(p.offers, at, v)
		}
	}
}
