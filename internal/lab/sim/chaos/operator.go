package chaos

import (
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/rig"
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
		if n := rig.NodeOn(m); next.Version == n.Plan().Version+1 && n.ProposePlan(next) == nil {
			if next.Rank().After(t.offered) {
				t.offered = next.Rank()
			}
			t.noteSoleFounders(next)
			t.Logf("n%d is offered plan %+v", m.ID, *next)
		}
	})
}

// retire starts an edge draining, and keeps trying to take it out.
func (t *trial) retire() bool {
	p := t.Plan()
	next, err := placement.Drain(p, t.victim().ID, t.Time())
	if err != nil || next == p || t.chance(0.5) {
		return false
	}
	t.propose(next)
	t.every(300*time.Millisecond, &t.quiet, t.retireDrained)
	return true
}

func (t *trial) retireDrained() {
	p := t.Plan()
	for id, n := range p.Nodes {
		if n.State == plan.Draining && t.holdsNothing(unit.NodeID(id)) {
			if next, err := placement.Retire(p, unit.NodeID(id)); err == nil {
				t.counts[retirements]++
				t.propose(next)
			}
			return
		}
	}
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

// endFence ends the doubt of one edge, or of all that have a fence.
func (t *trial) endFence() (struck bool) {
	all, keep := t.chance(0.3), t.chance(0.7)
	for _, i := range t.rand.Perm(len(t.Machines)) {
		id := unit.NodeID(i)
		if struck && !all || !slices.ContainsFunc(t.Check.Edge(id).Accounts, func(a view.Account) bool { return a.Fenced }) {
			continue
		}
		struck = true
		t.EndFences(id, keep, func(err error) {
			if err == nil {
				t.counts[fencesEnded]++
			}
		})
	}
	return struck
}

// forfeit cuts an edge's power, and has its quota freed once the stewards have missed it.
func (t *trial) forfeit() bool {
	m, dark := t.target(), t.between(2*time.Second, 6*time.Second)
	if !t.mayReboot(m) {
		return false
	}
	t.end(m, true)
	for at := time.Second; at < dark; at += time.Second {
		t.later(at, func() { t.Forfeit(m.ID, func() { t.counts[forfeits]++ }) })
	}
	t.startAfter(m, dark+t.moment())
	return true
}

// forfeitAlone is forfeit in a cluster that is in order. Among other faults, an edge seldom stays dark for long enough.
func (t *trial) forfeitAlone() {
	m := t.anyMachine()
	for range 10 {
		t.admitLittle(m.ID)
		t.Run(20 * time.Millisecond)
	}
	m.PowerOff()
	t.Run(2500 * time.Millisecond)
	t.Forfeit(m.ID, func() { t.counts[forfeits]++ })
	t.Run(t.moment())
	t.StartOn(m)
	t.awaitOrder()
	t.audit(m)
}

// vouchForDisks lets every replica and edge that waits for the others go on, where an operator truthfully can.
func (t *trial) vouchForDisks() bool {
	for _, m := range t.Machines {
		m.Do(func() {
			if t.mayVouchFor(m) {
				if stewards := rig.NodeOn(m).VouchForReplicas(); len(stewards) > 0 {
					t.Logf("an operator vouches for the replicas of %v on %v", stewards, m)
				}
				if t.nodes[m.ID].losses == 0 && rig.NodeOn(m).VouchForEdge() {
					t.Logf("an operator vouches for the edge on %v", m)
				}
			}
		})
	}
	return true
}

// declarePutBack has a node give up a disk that may well be sound.
func (t *trial) declarePutBack() bool {
	m := t.victim()
	m.Do(func() {
		if t.mayLoseDisks(m) {
			t.Logf("an operator declares that the disk of %v was put back", m)
			t.lose(m, slices.DeleteFunc(m.Disk.Logs(), func(l disk.LogID) bool { return l.Kind != disk.Replica }), nil)
			t.Check.Excuse(m.ID)
			rig.NodeOn(m).DeclarePutBack()
		}
	})
	return m.Up()
}
