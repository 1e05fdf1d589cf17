package replica

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A steward that a change of the plan adds must be founded although some founders are dark, so they take no order. Each saves
// its empty replica with a random number, and leaves it dormant. It bids that number to the Arbiter, which commits the first bid for each place.
//
// The invariant is that no two disks run a founder's replica, unless one was copied from the other after it had saved its bid.

const (
	firstBidAgain = 100 * time.Millisecond
	slowBidAgain  = time.Second
	bidsAtOnce    = 8 // So many other nodes are tried in each round, since the Arbiter may have moved anywhere.
)

// bidding is the search for the Arbiter's leader.
type bidding struct {
	rounds int
	dueAt  unit.Mono
}

// added reports whether a steward's founders need the Arbiter's leave.
func (s *slot) added(st *plan.Steward) bool {
	return s.steward != plan.Arbiter && st.Generation == 0 && st.FoundedAt > plan.FirstFounding
}

func (s *slot) bids() bool { return s.dormant != nil && s.dormant.recovery.Suspicion == unchosen }

func (s *slot) bid() wire.Founder {
	return wire.Founder{Steward: s.steward, Node: s.host.Self, Disk: incarnationOf(s.dormant.recovery.Incarnations, s.dormant.id)}
}

// drawBid is the recovery state of a replica that has yet to be chosen.
func (s *slot) drawBid(id wire.ReplicaID) RecoveryState {
	return RecoveryState{Suspicion: unchosen, Incarnations: wire.Incarnations{{Replica: id, Incarnation: wire.Incarnation(s.host.Rand.Uint64())}}}
}

// pressBid sends a bid that is saved, and returns when to do so again.
func (s *slot) pressBid() unit.Mono {
	h, b := s.host, &s.bidding
	if s.saved < s.written {
		return unit.Never
	}
	if h.now < b.dueAt {
		return b.dueAt
	}
	arbiter := &h.plan.Stewards[plan.Arbiter]
	nodes := slices.Clone(arbiter.Likely())
	if g := h.Group(plan.Arbiter); g != nil {
		nodes = append(nodes, g.Voters()...)
	}
	if all := h.plan.Unretired(); b.rounds > 0 {
		for i := range bidsAtOnce {
			nodes = append(nodes, all[(b.rounds*bidsAtOnce+i)%len(all)])
		}
	}
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		h.Env.Send(node, &wire.FounderBid{Arbiter: arbiter.Generation, Founder: s.bid()})
	}
	b.dueAt = h.now.Add(min(firstBidAgain<<min(b.rounds/2, 4), slowBidAgain))
	b.rounds++
	return b.dueAt
}

// Chosen starts the replica whose bid has won, or discards the one whose bid has lost.
func (h *Host) Chosen(winner wire.Founder) {
	i, ok := h.find(winner.Steward)
	if !ok || !h.slots[i].bids() || winner.Node != h.Self {
		return
	}
	s := h.slots[i]
	if winner.Disk != s.bid().Disk {
		s.discard("another disk of this node has founded the steward", wire.Settled{})
		return
	}
	d, arbiter := s.dormant, h.Group(plan.Arbiter)
	first, rivalled := s.foundedFirst(), s.outlivedArbiter()
	switch {
	case arbiter == nil:
	case h.foundedByLoneMachine(s.steward):
		d.hard.Term, first = arbiter.Term(), first && arbiter.barsTwinsOf(s.steward)
	case slices.Equal(arbiter.Voters(), []unit.NodeID{h.Self}) && len(d.snapshot.Roster.Voters) > 1:
		rivalled = true // A twin of this machine may lead an Arbiter too, and no bar covers such a steward.
	}
	s.dormant, d.recovery, first = nil, RecoveryState{}, first && !rivalled
	if rivalled || !first && h.Origin != Bound {
		d.recovery.Suspicion = unproven
	}
	d.snapshot.State = s.firstState(winner.Secret)
	s.start(d, first)
	s.group.vouchedFor, s.group.store.needsSnapshot = first, len(d.snapshot.State) > 0
	s.group.store.recoveryChanged()
}

// outlivedArbiter reports whether the books that took the first bids are lost. A refounded Arbiter closes those places,
// but not if its first leader was of feature version 5.
func (s *slot) outlivedArbiter() bool {
	stewards := s.host.plan.Stewards
	return stewards[plan.Arbiter].FoundedAt > stewards[s.steward].FoundedAt
}
