package chaos

import (
	"slices"
	"strings"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// changePlan applies an edited topology. Sometimes a second operator races the first.
func (t *trial) changePlan() (proposed bool) {
	t.tryKeys()
	for range pick(t.rand, 1, 1, 2) {
		proposed = t.applyEdit(func(net *topology.Topology) {
			for range 1 + t.rand.IntN(3) {
				t.edit(net)
			}
		}) || proposed
	}
	return proposed
}

// applyEdit reads the topology from some node, and applies it with a change. A late copy of the command follows.
func (t *trial) applyEdit(edit func(*topology.Topology)) bool {
	m := t.anyMachine()
	if !m.Up() {
		return false
	}
	old := t.Node(m.ID).WholePlan()
	if old == nil {
		return false
	}
	net := placement.Topology(old)
	edit(net)
	next, _, err := placement.Change(old, net, t.Time())
	if err != nil || next == old {
		return false
	}
	if t.settles && next.Allows(plan.GrowthFeatures) {
		books := make(placement.Books, len(old.Stewards)) // The command asks only the stewards of the plan that it has read.
		copy(books, t.LeadersBooks())
		placement.CopyCharges(old, next, books)
	}
	if t.drawAdvice(net, old.FeatureVersion()) {
		next.Trial = net.Trial
	}
	t.propose(next)
	t.later(t.between(time.Millisecond, 5*time.Second), func() { t.propose(next) })
	return true
}

// propose offers a plan to every node, so to deposed leaders of the Arbiter too.
func (t *trial) propose(next *plan.Plan) {
	if !t.mayPropose(t.Sign(next)) {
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
		if m.Replaced() { // Like a change that was already on its way, it could be committed where no new machine would find it.
			return
		}
		if n := rig.NodeOn(m); (next.Version == n.Plan().Version+1 || t.carries(n.Plan(), next)) && n.ProposePlan(t.Sign(next)) == nil {
			if next.Rank().After(t.offered) {
				t.offered = next.Rank()
			}
			t.Check.Proposed(next)
			t.noteSoleFounders(next)
			t.logPlan(m.String()+" is offered plan", next)
		}
	})
}

// retire starts an edge draining, and keeps trying to take it out.
func (t *trial) retire() bool {
	p := t.Plan()
	next, err := placement.Survey{}.Drain(p, t.victim().ID, t.Time())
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
	return !p.Nodes[id].IsStandby() || t.Check.Edge(p.EdgeOf(id)).Pair.SparesOther()
}

// endFence ends fences of one edge, or of all that have any.
func (t *trial) endFence() (struck bool) {
	all := t.chance(0.3)
	for _, i := range t.rand.Perm(len(t.Machines)) {
		if !struck || all {
			struck = t.endFenceOf(unit.NodeID(i)) || struck
		}
	}
	return struck
}

func (t *trial) endFenceOf(id unit.NodeID) bool {
	if !t.ShowsFence(id) {
		return false
	}
	choice := operator.FenceChoice{Every: t.chance(0.3), NeverAgain: t.chance(0.5)}
	if fences := t.Status(t.Serving(id).ID).Fences; len(fences) > 1 && t.chance(0.5) {
		choice.Named = []string{pick(t.rand, fences...).Name}
	}
	t.EndChosenFences(id, choice, func(err error) {
		if err == nil {
			t.counts[fencesEnded]++
			t.saw(fenceEnded)
		} else if strings.Contains(err.Error(), "--never-again") {
			t.counts[ordersRefused]++
		}
	})
	return true
}

// giveUpBackups has every break go on without the backups that it waits for.
func (t *trial) giveUpBackups() (struck bool) {
	for _, m := range t.Machines {
		if awaited := t.Check.View(m).Awaited; len(awaited) > 0 {
			struck = true
			t.giveUp(m, awaited...)
		}
	}
	return struck
}

func (t *trial) giveUp(m *world.Machine, backups ...unit.NodeID) {
	if partner, paired := t.Plan().Partner(m.ID); paired && slices.Contains(backups, partner) {
		t.giveUpHalf(m, t.Machines[partner])
		return
	}
	m.Do(func() {
		if gone := rig.GiveUp(m, backups); len(gone) > 0 {
			t.Logf("an operator has %v give up its backups %v", m, gone)
			t.saw(backupGivenUp)
			t.custody.giveUp(m, gone)
		}
	})
}

// forfeit cuts an edge's power, and has its quota freed once the stewards have missed it.
func (t *trial) forfeit() bool {
	m, dark := t.target(), t.between(2*time.Second, 6*time.Second)
	if !t.mayRebootSite(m.ID) {
		return false
	}
	t.endSite(m.ID)
	for at := time.Second; at < dark; at += time.Second {
		t.later(at, func() { t.ForfeitDisks(m.ID, disk.MayStart, t.forfeited) })
	}
	t.startSiteAfter(m.ID, dark+t.moment())
	return true
}

func (t *trial) forfeited() {
	t.counts[forfeits]++
	t.saw(deadEdgeFreed)
}

// forfeitAlone is forfeit in a cluster that is in order. Among other faults, an edge seldom stays dark for long enough.
func (t *trial) forfeitAlone() {
	m := t.anyMachine()
	for range 10 {
		t.admitLittle(m.ID)
		t.Run(20 * time.Millisecond)
	}
	t.powerSiteOff(m.ID)
	t.unaided = true // The operator knows that this machine is only dark.
	t.Run(2500*time.Millisecond + t.Plan().LeaseOf(m.ID))
	t.ForfeitDisks(m.ID, disk.MayStart, t.forfeited)
	t.Run(t.moment())
	t.startSite(m.ID)
	t.unaided = false
	t.awaitOrder()
	t.audit(m)
}

// vouchForDisks lets every replica and edge that waits for the others go on, where an operator truthfully can.
func (t *trial) vouchForDisks() bool {
	for _, m := range t.Machines {
		m.Do(func() {
			if intact := t.mayVouchForLog(m); t.mayVouchFor(m) && rig.Vouch(m, intact) {
				t.saw(diskVouchedFor)
				t.Logf("an operator vouches for the replicas on %v, and for its edge: %v", m, intact)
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
			spared := func(l disk.LogID) bool { // One that has gone back still counts so, since its erasure may never reach the disk.
				return l.Kind != disk.Replica || t.harmed[replica{unit.StewardID(l.N), m.ID}].rolledBack
			}
			t.lose(m, slices.DeleteFunc(m.Disk.Logs(), spared), nil)
			t.Check.Insists(m)
			t.saw(putBackDeclared)
			rig.NodeOn(m).DeclarePutBack()
		}
	})
	return m.Up()
}
