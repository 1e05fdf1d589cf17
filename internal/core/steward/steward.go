// Package steward runs a ledger on a Raft group. Every replica applies the committed
// operations; the leader also talks to the edges, deals quota and reclaims it.
//
// The ledger checks every operation itself, so this package has only three invariants to keep:
//
//  1. An edge hears of a grant, a horizon or a check-in only after it is committed (leader.send).
//  2. The ledger's stopwatch never runs fast, across elections and restarts too (Steward.Lead).
//  3. A deadline is acted on only when it has passed by that stopwatch and by a trusted clock (leader.passed).
package steward

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"headroom/internal/core/clock"
	"headroom/internal/core/env"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Group is the Raft group that a steward runs on.
type Group interface {
	ID() unit.StewardID
	Generation() unit.Generation
	Voters() []unit.NodeID
	HeldSince() unit.Mono
	Committed() wire.EntryID
	Propose(entry []byte) bool
	Disband(why string)
}

// Site is what all the stewards on one node share.
type Site struct {
	Env   env.Env
	Clock *clock.Clock
	Pacer *work.Pacer
	Rand  *rand.Rand
	Plan  *plan.Plan // The node's current plan.

	Self     unit.NodeID
	Features plan.Features // The node supports up to this version.
	Edge     OwnEdge
}

// Steward is one replica's state machine.
type Steward struct {
	site      *Site
	group     Group
	committed *ledger.Ledger
	tickedAt  unit.Mono              // The committed stopwatch was last set then, by this node's clock.
	grantedAt map[unit.NodeID]uint64 // Each edge was last granted anything by the operation with this number.
	leader    *leader                // Nil on a follower.
}

// New returns a steward with an empty ledger.
func New(site *Site, g Group) *Steward {
	return &Steward{site: site, group: g, committed: ledger.New(), tickedAt: site.Clock.Mono(), grantedAt: map[unit.NodeID]uint64{}}
}

// Apply implements replica.Machine.
func (s *Steward) Apply(entry []byte) error {
	if s.leader != nil {
		s.apply(s.leader.committed())
		return nil
	}
	ops, err := ledger.Decode(entry)
	if err == nil {
		err = s.site.Features.Check(ledger.Needs(ops))
	}
	if err == nil {
		s.apply(ops)
	}
	return err
}

func (s *Steward) apply(ops []ledger.Op) {
	for _, op := range ops {
		s.committed.Apply(op)
		if op.Tick != nil || op.Restate != nil {
			s.tickedAt = s.group.HeldSince()
		}
		if op.Adopt != nil {
			s.site.Pacer.Spend(adoptCost(op.Adopt, s.committed))
		}
		if op.Grant != nil {
			s.grantedAt[op.Grant.Caller.Node] = s.committed.Applied
		}
	}
}

// Snapshot implements replica.Machine.
func (s *Steward) Snapshot() []byte { return s.committed.Snapshot() }

// Restore implements replica.Machine.
func (s *Steward) Restore(snapshot []byte) error {
	l, err := ledger.Restore(snapshot)
	if err == nil {
		err = s.site.Features.Check(l.Features)
	}
	if err == nil {
		s.committed, s.tickedAt = l, s.site.Clock.Mono()
	}
	return err
}

// Lead implements replica.Machine. The stopwatch goes on from what this replica has seen pass
// since its last reading, so an election neither loses that time nor adds any.
func (s *Steward) Lead(term unit.Term) {
	s.leader = newLeader(s.site, s.group, term, s.committed.Clone(), clock.Least(s.tickedAt)-s.committed.Stopwatch)

	// It announces itself to its edges in this order. Each costs a handshake, so those that are likeliest to need quota go first.
	accounts := slices.Clone(s.committed.Accounts)
	slices.SortStableFunc(accounts, func(a, b *ledger.Account) int { return cmp.Compare(s.grantedAt[b.Node], s.grantedAt[a.Node]) })
	for _, a := range accounts {
		s.leader.session(a.Node)
	}
}

// Follow implements replica.Machine.
func (s *Steward) Follow() { s.leader = nil }

// Leading reports whether this replica serves edges.
func (s *Steward) Leading() bool { return s.leader != nil }

// Applied counts the operations that have been committed.
func (s *Steward) Applied() uint64 { return s.committed.Applied }

// Ordered returns the newest plan that this steward has committed as the Arbiter, or nil.
func (s *Steward) Ordered() *wire.Order { return s.committed.Ordered }

// Order proposes the next plan, and reports whether it follows the last. Only a leader may be asked.
func (s *Steward) Order(next *wire.Order) bool {
	s.leader.adoptNow()
	return s.leader.do(ledger.Op{Order: next})
}

// Receive takes an edge's message. Only a leader may be given one.
func (s *Steward) Receive(from unit.NodeID, m wire.Message) { s.leader.receive(from, m) }

// Flush does a leader's work, and returns when to call it again.
func (s *Steward) Flush() unit.Mono {
	if s.committed.Void {
		s.disband()
	}
	if s.leader == nil {
		return unit.Never
	}
	return s.leader.flush()
}
