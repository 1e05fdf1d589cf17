package chaos

import (
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// changePlan applies an edited topology. Sometimes a second operator races the first.
func (t *trial) changePlan() bool {
	proposed := false
	for range pick(t.rand, 1, 1, 2) {
		m := t.anyMachine()
		if !m.Up() {
			continue
		}
		old := t.Node(m.ID).Plan()
		net := placement.Topology(old)
		for range 1 + t.rand.IntN(3) {
			t.edit(net)
		}
		if next, _, err := placement.Change(old, net, t.Time()); err == nil && next != old {
			proposed = true
			t.propose(next)
			t.later(t.between(time.Millisecond, 5*time.Second), func() { t.propose(next) })
		}
	}
	return proposed
}

// propose offers a plan to every node, so to deposed leaders of the Arbiter too.
func (t *trial) propose(next *plan.Plan) {
	if !t.mayPropose(next) {
		return
	}
	t.lonely = t.lonely || lonely(next)
	if next.Rank().After(t.proposed) {
		t.proposed = next.Rank()
	}
	for _, m := range t.Machines {
		t.proposeTo(m, next)
	}
}

func (t *trial) proposeTo(m *world.Machine, next *plan.Plan) {
	m.Do(func() {
		if n := t.Node(m.ID); next.Version == n.Plan().Version+1 && n.ProposePlan(next) == nil {
			if next.Rank().After(t.offered) {
				t.offered = next.Rank()
			}
			t.Logf("n%d is offered plan %+v", m.ID, *next)
		}
	})
}

// retire takes out an edge that has drained, or else starts one draining.
func (t *trial) retire() bool {
	p := t.Plan()
	for id, n := range p.Nodes {
		if n.State == plan.Draining && t.holdsNothing(unit.NodeID(id)) {
			next, err := placement.Retire(p, unit.NodeID(id))
			t.propose(next)
			return err == nil
		}
	}
	if next, err := placement.Drain(p, t.victim().ID, t.Time()); err == nil && next != p && t.chance(0.3) {
		t.propose(next)
	}
	return false
}

// holdsNothing is the check that 'headroom retire' makes: every steward's leader must say so.
func (t *trial) holdsNothing(id unit.NodeID) bool {
	p := t.Plan()
	for s := range p.Stewards {
		_, v, led := t.Leader(unit.StewardID(s))
		if !led || v.Plan != p.Version || slices.Contains(v.Voters, id) || slices.Contains(v.Learners, id) || v.HoldsFor(id) {
			return false
		}
	}
	return true
}

func (t *trial) endFence() bool {
	for _, i := range t.rand.Perm(len(t.Machines)) {
		m := t.Machines[i]
		if !slices.ContainsFunc(t.Check.Edge(m.ID).Accounts, func(a view.Account) bool { return a.Fenced }) {
			continue
		}
		m.Do(func() {
			t.Logf("an operator ends the fences of n%d", m.ID)
			t.Check.Attested(m.ID)
			_ = t.Node(m.ID).EndFences() // a refusal only leaves more held than is in use
		})
		return true
	}
	return false
}

// destroyAndRefound takes a steward's majority for good, and a while later an operator notices.
func (t *trial) destroyAndRefound() bool {
	s := t.anySteward()
	if !t.destroy(s) {
		return false
	}
	generation := t.Plan().Stewards[s].Generation
	t.After(t.spell(), func() { t.refound(s, generation) })
	return true
}

// destroy leaves too few of a steward's voters with their data for it ever to commit again.
func (t *trial) destroy(s unit.StewardID) bool {
	log := disk.LogID{Kind: disk.Replica, N: uint32(s)}
	var holders []*world.Machine
	for _, i := range t.rand.Perm(len(t.voters(s))) {
		holders = append(holders, t.Machines[t.voters(s)[i]])
	}
	if holders = holders[survivorsAllowed(len(holders)):]; !t.mayLoseDisks(holders...) {
		return false
	}
	for _, m := range holders {
		_, hosted := t.replica(m.ID, s)
		if t.takeDown(m, t.spell()); hosted && t.chance(0.5) {
			t.corruptLog(m, log)
		} else {
			t.wipeDisk(m)
		}
	}
	for _, n := range t.nodes {
		for i := range n.images {
			n.images[i].attested = true
		}
	}
	return true
}

// refound keeps at it until a steward is past the given generation.
func (t *trial) refound(s unit.StewardID, generation unit.Generation) {
	p := t.Plan()
	if p.Stewards[s].Generation > generation {
		return
	}
	t.After(500*time.Millisecond, func() { t.refound(s, generation) })
	down := slices.DeleteFunc(t.Others(), func(id unit.NodeID) bool { return t.Machines[id].Running() })
	next, err := placement.Refound(p, s, down, t.Time())
	switch {
	case err != nil:
	case s == plan.Arbiter:
		if m := t.anyMachine(); t.mayRefoundArbiter() && m.Running() && p.Nodes[m.ID].State != plan.Retired {
			t.proposeTo(m, next)
		}
	default:
		t.propose(next)
	}
}
