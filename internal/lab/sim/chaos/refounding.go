package chaos

import (
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// This file destroys stewards and refounds them. A refounded steward fences its links whole until each
// edge has reported, and one edge in doubt keeps that fence up, which hides any mistake. So most of these
// faults take only the replicas' logs, and leave the edges on those machines their proof.

// destroyAndRefound takes a steward's majority for good, and a while later an operator notices.
func (t *trial) destroyAndRefound() bool { return t.refoundAfter(t.anySteward(), t.chance(0.5)) }

// refoundBehindItsBack refounds the stewards of the busiest edge, which is often away meanwhile.
func (t *trial) refoundBehindItsBack() bool {
	m := t.Machines[t.hot]
	if !t.refoundStewardsOf(m.ID) {
		return false
	}
	switch away := t.between(200*time.Millisecond, 3*time.Second); t.rand.IntN(5) {
	case 0:
		t.takeDown(m, away)
	case 1:
		m.Unplugged = true
		t.After(away, func() { m.Unplugged = false })
	}
	return true
}

// refoundStewardsOf usually spares none of an edge's stewards, since each is a witness to its runs.
func (t *trial) refoundStewardsOf(id unit.NodeID) (struck bool) {
	p, all := t.Plan(), t.chance(0.7)
	for _, s := range t.rand.Perm(len(p.Stewards)) {
		if (all || !struck) && t.serves(unit.StewardID(s), id) {
			struck = t.refoundAfter(unit.StewardID(s), true) || struck
		}
	}
	for _, sequel := range []func() bool{t.changePlan, t.endFence, t.endFence, t.cutFibre} { // They meet the new steward's fence.
		if struck && t.chance(0.3) {
			t.later(t.between(100*time.Millisecond, 2*time.Second), func() { sequel() })
		}
	}
	return struck
}

func (t *trial) serves(s unit.StewardID, id unit.NodeID) bool { return servesIn(t.Plan(), s, id) }

func servesIn(p *plan.Plan, s unit.StewardID, id unit.NodeID) bool {
	id = p.EdgeOf(id)
	return slices.ContainsFunc(p.Links, func(l plan.Link) bool { return l.Steward == s && slices.Contains(l.Sharers, id) })
}

// keepAcrossRefounding has an edge's stewards refounded while its fence is being ended.
func (t *trial) keepAcrossRefounding() bool {
	m := t.target()
	if !t.mayReboot(m) {
		return false
	}
	t.end(m, true)
	if t.startAfter(m, t.moment()); t.Trusts(m) && t.mayLoseDisks(m) {
		t.wipeDisk(m)
	}
	t.later(t.between(400*time.Millisecond, time.Second), func() {
		if leader, _, led := t.Leader(t.anySteward()); led && t.chance(0.5) { // Its stewards carry the order out at different times.
			t.later(t.between(100*time.Millisecond, time.Second), t.Cut([]unit.NodeID{m.ID}, []unit.NodeID{leader}))
		}
		if t.chance(0.5) {
			t.refoundStewardsOf(m.ID)
			t.endFenceOf(m.ID)
		} else {
			t.EndFences(m.ID, func(error) {
				t.later(t.between(time.Millisecond, 50*time.Millisecond), func() { t.refoundStewardsOf(m.ID) })
			})
		}
	})
	return true
}

func (t *trial) refoundAfter(s unit.StewardID, onlyReplicas bool) bool {
	generation, books := t.Plan().Stewards[s].Generation, t.Check.Ledger(s)
	if unled := books.Generation < generation || t.destroyed[founding{s, generation}]; unled && t.chance(0.9) || !t.destroy(s, onlyReplicas) {
		return false
	}
	t.destroyed[founding{s, generation}] = true
	t.After(t.spell(), func() { t.refound(s, generation) })
	return true
}

// destroy leaves too few of a steward's voters with their data for it ever to commit again.
func (t *trial) destroy(s unit.StewardID, onlyReplicas bool) bool {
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
		if hosted && onlyReplicas {
			t.end(m, false)
			t.startAfter(m, t.moment())
		} else {
			t.takeDown(m, t.spell())
		}
		if hosted && (onlyReplicas || t.chance(0.5)) {
			t.corruptLog(m, log)
		} else {
			t.wipeDisk(m)
		}
	}
	for id, n := range t.nodes {
		for i := range n.images {
			im := &n.images[i]
			im.attested = im.attested || slices.Contains(im.logs, log) || slices.Contains(t.Plan().Stewards[s].Founders, unit.NodeID(id))
		}
	}
	return true
}

// refound first powers off every machine that another has replaced, as the operator must attest.
func (t *trial) refound(s unit.StewardID, generation unit.Generation) {
	for _, old := range t.Originals {
		if m := t.Machines[old.ID]; m.Booted() && t.mayReboot(m) && t.states[m].written.CompareRuns(t.states[old].written) < 0 {
			t.end(m, true) // The old machine's start was the later, so this is the one that has been replaced.
			t.startAfter(m, t.moment())
		}
		old.PowerOff()
		if t.chance(0.5) {
			t.later(t.moment(), func() { t.revive(old) })
		}
	}
	t.keepRefounding(s, generation)
}

// keepRefounding goes on until a steward is past the given generation.
func (t *trial) keepRefounding(s unit.StewardID, generation unit.Generation) {
	p := t.Plan()
	if p.Stewards[s].Generation > generation {
		return
	}
	if _, v, led := t.Leader(s); t.calm && led && v.Generation == generation {
		return // The command refuses a steward that has a leader.
	}
	t.After(t.millis(100, 500), func() { t.keepRefounding(s, generation) })
	down := slices.DeleteFunc(t.Others(), func(id unit.NodeID) bool { return t.Machines[id].Running() && !t.Machines[id].Unplugged })
	if !t.calm && t.chance(0.1) && !slices.Contains(down, t.hot) { // The operator reaches no other.
		down = t.Others(t.hot)
	}
	old := t.commandsPlan()
	carried := t.calm && s == plan.Arbiter && old != nil && p.Rank().After(old.Rank())
	next, err := placement.Refound(p, s, down, t.Time())
	if carried { // The command goes on from the cluster's folder, but reaches only the nodes that the machines know.
		down = append(down, slices.DeleteFunc(t.Others(), func(id unit.NodeID) bool { return int(id) < len(old.Nodes) })...)
		next, err = placement.RefoundCarrying(old, p, down, t.Time())
	}
	switch {
	case err != nil:
	case s == plan.Arbiter:
		m := t.anyMachine()
		if m.Running() && p.Nodes[m.ID].State != plan.Retired && (!carried || t.Node(m.ID).Plan().Rank() == old.Rank()) {
			t.refoundArbiter(m, next, down)
		}
		if rival := t.anyMachine(); !carried && rival.Running() && rival != m && t.chance(0.3) { // A second operator cannot reach that machine.
			down = append(down, m.ID)
			if next, err = placement.Refound(p, s, down, t.Time()+1); err == nil && p.Nodes[rival.ID].State != plan.Retired {
				t.refoundArbiter(rival, next, down)
			}
		}
	case t.OrderFounders(next):
		t.propose(next)
	}
}

// asking is the last time that an order asked a machine for a generation of the Arbiter.
type asking struct {
	generation unit.Generation
	machine    *world.Machine
	process    int
}

// refoundArbiter gives an order to a machine that reaches all nodes but some.
func (t *trial) refoundArbiter(m *world.Machine, next *plan.Plan, down []unit.NodeID) {
	inReach := slices.DeleteFunc(t.runningIn(t.Plan()), func(id unit.NodeID) bool { return id != m.ID && slices.Contains(down, id) })
	if !t.mayRefoundArbiter(next, inReach) {
		return
	}
	for _, id := range inReach {
		asked := t.Machines[id]
		t.states[asked].asked = asking{next.Rank().Arbiter, asked, asked.Starts}
	}
	if t.Promise(next, inReach) && t.OrderFounders(next) {
		t.proposeTo(m, next)
	}
}

// commandsPlan returns the plan that refound would go on from, or nil. That is the newest, unless half of the nodes are
// behind. The command then turns to a machine that cannot get the newest, if there is one.
func (t *trial) commandsPlan() *plan.Plan {
	running := t.runningIn(t.Plan())
	newest := t.newestWithAuthority(running)
	behind := slices.DeleteFunc(slices.Clone(running), func(id unit.NodeID) bool { return newest == nil || !newest.Rank().After(t.Node(id).Plan().Rank()) })
	if 2*len(behind) < len(running) {
		return newest
	}
	for _, id := range behind {
		if own := t.Node(id).Plan(); own.Nodes[id].StewardMachine {
			believed := slices.DeleteFunc(t.runningIn(own), func(id unit.NodeID) bool { return !own.HasAuthority(id) })
			if older := t.newestWithAuthority(believed); older != nil && newest.Supersedes(older) {
				return older
			}
		}
	}
	return newest
}

func (t *trial) runningIn(p *plan.Plan) []unit.NodeID {
	return slices.DeleteFunc(p.Unretired(), func(id unit.NodeID) bool { return int(id) >= len(t.Machines) || !t.Machines[id].Running() })
}

// newestWithAuthority returns the latest plan that one of some running nodes could give a command, or nil.
func (t *trial) newestWithAuthority(among []unit.NodeID) (newest *plan.Plan) {
	for _, id := range among {
		if p := t.Node(id).Plan(); p.HasAuthority(id) && (newest == nil || p.Rank().After(newest.Rank())) {
			newest = p
		}
	}
	return newest
}

// carries reports whether refound would give a plan to a node that has missed some before it.
func (t *trial) carries(own, next *plan.Plan) bool {
	if !t.calm || next.Version <= own.Version || !next.Refounds(own, plan.Arbiter) {
		return false
	}
	newest := t.commandsPlan()
	return newest != nil && newest.Rank() == own.Rank() && next.Refounds(t.Plan(), plan.Arbiter)
}

// revive boots a machine that was replaced and powered off, as if nobody had removed its service.
// One that holds a replica is left off, since that replica would have gone back.
func (t *trial) revive(old *world.Machine) {
	if !old.Booted() && len(replicasIn(old.Disk.Logs())) == 0 {
		t.counts[revivals]++
		t.StartOn(old)
	}
}

// failOverAndBack gives a dark machine's edge to a new one, and boots the old one a while later.
func (t *trial) failOverAndBack() bool {
	old := t.target()
	if t.isMember(old.ID) || !t.mayReboot(old) || !t.replace(old, nil) {
		return false
	}
	old.PowerOff()
	t.startAfter(t.Machines[old.ID], t.moment())
	t.later(t.between(200*time.Millisecond, 3*time.Second), func() { t.revive(old) })
	return true
}

// restartFromSealed stops an edge cleanly, lets it run on for a while, and then starts it from the disk
// that it had stopped with. Only its witnesses can tell that another run followed that log.
func (t *trial) restartFromSealed() bool {
	m := t.target()
	return t.stopThen(m, func() {
		t.nodes[m.ID].images = nil
		t.takeImage(m)
		t.later(t.between(300*time.Millisecond, 1500*time.Millisecond), func() {
			images := t.nodes[m.ID].images
			if len(images) == 0 || m.Replaced() {
				return
			}
			if t.chance(0.7) {
				t.dropCopies(m.ID)
			}
			if t.focus == refoundings {
				t.refoundStewardsOf(m.ID)
			}
			switch im, down := new(images[0]), t.between(10*time.Millisecond, 2*time.Second); t.rand.IntN(3) {
			case 0:
				t.rollBackTo(m, im, down)
			case 1:
				t.copyBack(m, im, down)
			case 2:
				if t.replace(m, im) {
					t.startAfter(t.Machines[m.ID], down)
					t.goOn(m)
				}
			}
		})
	})
}

// dropCopies has an edge's backups lose its log, and nothing else.
func (t *trial) dropCopies(id unit.NodeID, but ...unit.NodeID) {
	for _, m := range t.backupsOf(t.Machines[id]) {
		if slices.Contains(but, m.ID) || !t.mayLoseDisks(m) {
			continue
		}
		t.end(m, false)
		for _, log := range backup.Logs(t.Plan().EdgeOf(id)) {
			t.corruptLog(m, log)
		}
		t.startAfter(m, t.moment())
	}
}

// fetchLate takes an edge's disk while one of its backups cannot answer, so that the break waits for it, or for an operator.
func (t *trial) fetchLate() bool {
	m := t.target()
	backups := t.backupIDs(m)
	if len(backups) == 0 || !t.mayLoseDisks(m) {
		return false
	}
	late, edge := []unit.NodeID{pick(t.rand, backups...)}, []unit.NodeID{m.ID}
	missed := t.between(10*time.Millisecond, time.Second) // The other backups lack what is admitted meanwhile.
	t.later(missed, t.Cut(edge, slices.DeleteFunc(slices.Clone(backups), func(id unit.NodeID) bool { return id == late[0] })))
	t.later(missed, func() {
		if t.mayLoseDisks(m) {
			t.later(t.between(300*time.Millisecond, 4*time.Second), t.Cut(late, edge))
			t.later(t.between(300*time.Millisecond, 8*time.Second), func() { t.giveUp(m, late...) })
			t.takeDown(m, t.moment())
			t.wipeDisk(m)
		}
	})
	return true
}

func (t *trial) isMember(id unit.NodeID) bool {
	for s := range unit.StewardID(len(t.Plan().Stewards)) {
		if slices.Contains(t.voters(s), id) {
			return true
		}
	}
	return false
}
