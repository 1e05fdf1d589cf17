package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// This file is every limit on the faults, and so everything that the promises are assumed to need.
// Whatever is not ruled out here may happen, in any number and order: crashes, reboots, pauses,
// partitions, and disks that stall, die, lose their tails, or are wiped, cloned or put back.
//
// Each limit has one of three reasons:
//
//   - Clocks. The guarantees allow one wrong wall clock, which its peers outvote.
//   - A false word. An operator has said what is not so, and trust_disk is such a word.
//   - No witness. Every node that answers would say the same in a history where nothing went back.

// Sound clocks are a little wrong, and their errors may change at any time.
const (
	maxSkew  = 50 * time.Millisecond // of a wall clock, either way
	maxDrift = 500                   // of a monotonic clock, in parts a million
)

// mayStepClock allows a wall clock that is worse than that on one node at a time, while the
// others have the right time, in a cluster whose every plan gives each node a peer.
func (t *trial) mayStepClock(m *world.Machine) bool {
	return !t.lonely && !m.Replaced() && !slices.ContainsFunc(t.Others(m.ID), func(id unit.NodeID) bool { return t.nodes[id].clockWrong() })
}

// maySuspend allows any number of monotonic clocks to stand still, while the other wall clocks are right.
func (t *trial) maySuspend(m *world.Machine) bool {
	return !t.lonely && !slices.ContainsFunc(t.Others(m.ID), func(id unit.NodeID) bool { return t.nodes[id].stepped })
}

// caughtAfterReboot limits the logs that go back in place. On a trusted disk that makes an operator's word false,
// and a start then catches only what a node that answers has heard past. Home always answers an edge, but
// a replica may go on with a bare majority, and an edge that has a lease may go on alone. Any other disk may go back at will.
// Such an edge is caught by a backup too, but only if that is sure to answer, as in putBackAlone.
func (t *trial) caughtAfterReboot(m *world.Machine, logs []disk.LogID, edgeLogTo unit.Mark, allAnswer bool) bool {
	return !t.Trusts(m) || (allAnswer || len(replicasIn(logs)) == 0) && (!slices.Contains(logs, edgeLog) || t.Plan().LeaseOf(m.ID) == 0 && t.homeHasHeardPast(m.ID, edgeLogTo))
}

// homeHasHeardPast does not count what only the original of a lone member has heard, since its clone may answer the start.
func (t *trial) homeHasHeardPast(id unit.NodeID, end unit.Mark) bool {
	id = t.Plan().EdgeOf(id)
	past := func(s view.Standing) bool { return s.Node == id && s.Heard.Compare(end) > 0 }
	home, has := t.Plan().Home(id)
	if !has || !slices.ContainsFunc(t.Check.Ledger(home).Edges, past) {
		return false
	}
	voters := t.voters(home)
	if !t.loneCloned || len(voters) > 1 {
		return true
	}
	if !t.Machines[voters[0]].Up() {
		return false
	}
	clone, _ := t.Node(voters[0]).Steward(home, true)
	return slices.ContainsFunc(clone.Edges, past)
}

// marked reports whether a machine's boot mark says where its logs end, so that it shows any that go back.
// It says nothing of a replica that only the image has, as when the disk was wiped before this boot.
func (t *trial) marked(m *world.Machine, im *image) bool {
	isNew := func(s unit.StewardID) bool { return !slices.Contains(replicasIn(m.Disk.Logs()), s) }
	return m.Booted() && t.nodes[m.ID].readyIn == m.Boots && !slices.ContainsFunc(replicasIn(im.logs), isNew)
}

// mayReboot keeps the boot mark while it alone shows that a trusted disk is old.
func (t *trial) mayReboot(m *world.Machine) bool {
	return !t.states[m].unnoticed && !t.mayLackBar(m)
}

// mayReplace allows a node to be given to another machine, while the old one may run on. There would be no witness
// in a cluster of one, or for a steward that is being refounded on this node alone: each machine would be a whole cluster.
// A plan that is on its way might reach only the old machines, and a refounding would then rest on a false word.
// So the Arbiter must survive with the new ones. The count only bounds a seed's cost.
func (t *trial) mayReplace(m *world.Machine) bool {
	const most = 6
	n := t.nodes[m.ID]
	planSafe := !t.offered.After(t.Plan().Rank()) || t.arbiterSurvives(m)
	return len(t.Originals) < most && !t.lonely && !t.aboutToFoundAlone(m) && planSafe && t.mayLoseDisks(m) && !n.unnoticed
}

// mayCloneExactly allows a copy that keeps every identifier of its machine. On a trusted disk that would make the operator's word false.
func (t *trial) mayCloneExactly(m *world.Machine, im *image) bool {
	return !t.Trusts(m) && t.mayPutBackReplicas(m, im)
}

func (t *trial) arbiterSurvives(lost ...*world.Machine) bool {
	voters := t.voters(plan.Arbiter)
	return t.spoilt(plan.Arbiter, voters, slices.Concat(lost, t.emptyArbiters())) <= survivorsAllowed(len(voters))
}

// mayPutBackReplicas limits the replicas that go back in place or are cloned unnoticed, while any minority of the members and
// every edge may be silent. A probe must then still hear from one member that has each commit, or there is no witness.
//
//   - Of a steward's replicas, only one at a time has gone back. Two of five may have made a majority with the one
//     that is silent. If others have lost their data too, they and it are a minority.
//   - It is not the steward's only voter, nor the one that the steward is shrinking to, and it is not from a cluster of one.
//   - It brings back no replica that an operator has attested is gone, which would make that word false.
func (t *trial) mayPutBackReplicas(m *world.Machine, im *image) bool {
	if t.aboutToFoundAlone(m) {
		return false
	}
	for r, h := range t.harmed {
		if h.rolledBack && r.node != m.ID && slices.Contains(replicasIn(t.touchedBy(m, im)), r.steward) {
			return false
		}
	}
	return t.mayPutBackTogether([]*world.Machine{m}, map[*world.Machine]*image{m: im}, func(unit.StewardID) bool { return false })
}

// mayPutBackTogether allows any minority of a steward to go back, provided that the rest answer. It allows all of
// its members, or its only one, if an edge that remembers more than their disks is sure to answer.
func (t *trial) mayPutBackTogether(all []*world.Machine, images map[*world.Machine]*image, witnessed func(unit.StewardID) bool) bool {
	for _, m := range all {
		im := images[m]
		if im.attested {
			return false
		}
		for _, s := range replicasIn(t.touchedBy(m, im)) {
			alone := len(t.voters(s)) == 1 || slices.Equal(t.Plan().Hosts(), []unit.NodeID{m.ID})
			if im.lonely || (alone || !t.outvoted(s, all...)) && !witnessed(s) {
				return false
			}
		}
	}
	return t.mayLoseDisks(all...)
}

// lull is how long nothing else goes wrong after that. It covers the members' starts and their wait for the edges.
const lull = 2 * time.Second

// mayLull reports whether every fault that could keep an edge from answering can be held off for so long.
func (t *trial) mayLull() bool {
	return t.mayLullMachines() && !slices.ContainsFunc(t.Originals, (*world.Machine).Booted)
}

// mayLullMachines is mayLull for the nodes' present machines.
func (t *trial) mayLullMachines() bool {
	hindered := func(m *world.Machine) bool {
		return m.Stopping() || m.Unplugged || len(m.Shuns) > 0 || t.nodes[m.ID].clockWrong()
	}
	return t.settled() && !slices.ContainsFunc(t.Machines, hindered)
}

// mayStayDark allows members to stay away for good once the cluster's first founding is over. A founder that has never held
// an entry looks just like a lost disk that was set up again, after it had granted with the members that are dark.
func (t *trial) mayStayDark() bool {
	for s := range unit.StewardID(len(t.Plan().Stewards)) {
		unseated := func(id unit.NodeID) bool { return !t.seated[replica{s, id}] }
		if t.Plan().Stewards[s].FoundedAt == plan.FirstFounding && slices.ContainsFunc(t.voters(s), unseated) {
			return false
		}
	}
	return t.settled()
}

// settled reports whether no change of plan is under way.
func (t *trial) settled() bool { return !t.proposed.After(t.Plan().Rank()) }

// mayCloneAlone allows a steward's only member to be cloned if it is no edge. The other nodes then stand in for a
// majority: each must be known to the clone, and run on one machine.
func (t *trial) mayCloneAlone(m *world.Machine) bool {
	return t.Plan().Nodes[m.ID].StewardMachine && len(t.Originals) == 0 && !t.lostData && t.settled() && t.nodes[m.ID].plan == t.Plan().Rank()
}

// loneOriginalRuns reports whether only the other nodes' bars keep the original of such a member from granting. A node that then
// goes back to an earlier bar heeds the original if it reaches no other, so only mayForgetBar and mayPutBackBarred let disks be lost.
func (t *trial) loneOriginalRuns() bool {
	return t.loneCloned && !t.calm && t.Originals[0].Booted()
}

// undoesClonesPlan reports whether the original of such a member has taken the lead back from its clone, while only the clone has
// saved the newest plan. Nothing in the original's reach then tells it of that plan, so it must lose power before it grants.
func (t *trial) undoesClonesPlan(original *world.Machine) bool {
	newest, node := t.Plan(), rig.NodeOn(original)
	hasSaved := func(id unit.NodeID) bool { return t.nodes[id].plan == newest.Rank() }
	leadsAgain := func(s unit.StewardID) bool {
		own, _ := node.Steward(s, false)
		return own.Leading && own.Term >= t.roster(s).Term
	}
	return t.loneCloned && newest.Rank().After(node.Plan().Rank()) && !slices.ContainsFunc(t.Others(original.ID), hasSaved) && slices.ContainsFunc(node.Hosted(), leadsAgain)
}

// mayLackBar reports whether a power loss could take a machine back so.
func (t *trial) mayLackBar(m *world.Machine) bool {
	return t.loneOriginalRuns() && (!m.Running() || m.Disk.Unsynced(disk.LogID{Kind: disk.Hosting}) > 0)
}

// barsSurvive reports whether most of a plan's nodes would keep their bars, which those that are wiped or added must learn from them.
func (t *trial) barsSurvive(p *plan.Plan, wiped ...unit.NodeID) bool {
	lead := 0
	for i := range p.Nodes {
		switch id := unit.NodeID(i); {
		case id == t.Originals[0].ID || p.Nodes[i].State != plan.Active:
		case i < len(t.first.Nodes) && t.nodes[id].losses == 0 && !slices.Contains(wiped, id):
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}

// mayPutBackBarred allows a node to go back to an earlier bar if a lull follows, in which it is sure to reach a node that has kept its own.
func (t *trial) mayPutBackBarred(m *world.Machine) bool {
	keepsBar := func(id unit.NodeID) bool {
		return int(id) < len(t.first.Nodes) && t.Plan().Nodes[id].State == plan.Active && t.nodes[id].losses == 0 && t.Machines[id].Running()
	}
	return t.mayForgetBar(m) && t.mayLullMachines() && !slices.Contains(t.Plan().Hosts(), m.ID) && slices.ContainsFunc(t.Others(m.ID, t.Originals[0].ID), keepsBar)
}

// mayForgetBar allows a node to lose its disk while the original of a lone member runs.
func (t *trial) mayForgetBar(m *world.Machine) bool {
	return t.loneOriginalRuns() && m.ID != t.Originals[0].ID && t.barsSurvive(t.Plan(), m.ID) && t.mayWipe(m)
}

// mayVouchFor is what an operator attests of a node's replicas.
func (t *trial) mayVouchFor(m *world.Machine) bool {
	for r := range t.emptied {
		if r.node == m.ID {
			return false
		}
	}
	return !m.Replaced() && !t.nodes[m.ID].cloned
}

// mayVouchForLog is what an operator attests of an edge's log.
func (t *trial) mayVouchForLog(m *world.Machine) bool {
	n := t.nodes[m.ID]
	return n.losses == n.madeUp
}

// outvoted reports whether the members that are spoilt would be a minority, also once the steward's learners are promoted.
func (t *trial) outvoted(s unit.StewardID, more ...*world.Machine) bool {
	roster, more := t.roster(s), slices.Clone(more)
	holds := func(members []unit.NodeID) bool {
		return t.spoilt(s, members, more) <= max(1, survivorsAllowed(len(members)))
	}
	for _, old := range t.Originals {
		if old.Booted() && slices.Contains(roster.Learners, old.ID) {
			more = append(more, t.Machines[old.ID])
		}
	}
	return holds(roster.Voters) && holds(slices.Concat(roster.Voters, roster.Learners))
}

// mayLoseDisks allows any disks to be lost but the witnesses against a replica that has gone back, until that has caught up.
// If the Arbiter may have to be refounded, it leaves the newest plan on some node, or the operator's word would be false.
func (t *trial) mayLoseDisks(lost ...*world.Machine) bool {
	return !t.loneOriginalRuns() && t.mayWipe(lost...)
}

// mayWipe is mayLoseDisks for disks of which nothing is left.
func (t *trial) mayWipe(lost ...*world.Machine) bool {
	if slices.ContainsFunc(lost, (*world.Machine).Replaced) {
		return false
	}
	for r, h := range t.harmed {
		if h.rolledBack && !t.outvoted(r.steward, lost...) {
			return false
		}
	}
	p := t.Plan()
	planKept := p.Version == 1 || t.Check.Ledger(plan.Arbiter).Ordered == p.Rank() && t.arbiterSurvives(lost...)
	for id, n := range t.nodes {
		planKept = planKept || n.plan == p.Rank() && p.Nodes[id].State != plan.Retired && !slices.Contains(lost, t.Machines[id])
	}
	return planKept
}

// mayPropose allows any plan but one that takes away a wrong clock's last peer, or the witnesses against a clone.
func (t *trial) mayPropose(next *plan.Plan) bool {
	refounds := len(next.Refounded(t.Plan())) > 0 // Only one machine of each founder takes that order.
	silenced := refounds || !t.outvotedByClones(next)
	if t.loneOriginalRuns() {
		silenced = next.HasStewardMachines() && t.barsSurvive(next)
	}
	return silenced && !slices.ContainsFunc(t.nodes, func(n *machineState) bool { return n.clockWrong() && lonely(next) })
}

// outvotedByClones reports whether the nodes that may be running twice could become a majority of a
// steward that exists. Their old machines and their new ones could then each elect a leader.
func (t *trial) outvotedByClones(next *plan.Plan) bool {
	var twice []unit.NodeID
	for _, old := range t.Originals {
		if old.Booted() {
			twice = append(twice, old.ID)
		}
	}
	return len(twice) > 0 && (lonely(next) || slices.ContainsFunc(next.Stewards[:min(len(next.Stewards), len(t.Plan().Stewards))], func(s plan.Steward) bool {
		once := slices.DeleteFunc(slices.Clone(s.Founders), func(id unit.NodeID) bool { return slices.Contains(twice, id) })
		return 2*len(once) < len(s.Founders)
	}))
}

// mayRefoundArbiter has the operator start from the newest plan. If a change was under way when
// the Arbiter was lost, some node may yet turn out to have it, so the operator waits for them all.
// Nobody waits for a rival order of the same generation, unless each reaches only nodes that the other did not, which is a partition.
func (t *trial) mayRefoundArbiter(next *plan.Plan, inReach []unit.NodeID) bool {
	askedByRival := func(id unit.NodeID) bool {
		m := t.Machines[id]
		return m.Running() && t.Plan().HasAuthority(id) && t.states[m].asked == asking{next.Rank().Arbiter, m, m.Starts}
	}
	isRival := t.offered.Arbiter == next.Rank().Arbiter && slices.ContainsFunc(inReach, askedByRival)
	return !t.offered.After(t.Plan().Rank()) || isRival || t.calm && t.Now() > t.calmAt+maxStraggle
}

func lonely(p *plan.Plan) bool {
	return slices.ContainsFunc(p.Nodes, func(n plan.Node) bool { return n.State != plan.Retired && len(n.Peers) == 0 })
}

// Operators attest truthfully:
//
//   - Before ending a fence, they have powered off the edge's old machines, and torn down all that those
//     admitted but what the edge lists on the same terms.
//   - They retire only an edge that holds no quota, fenced or not, and no replica.
//   - Before refounding, they have powered off every machine that was replaced. Such a machine boots
//     again only if it holds no replica (refounding.go).
//   - They refound only a steward of whose voters, as its furthest survivor knows them, no more than
//     this many still have their data.
func survivorsAllowed(voters int) int { return (voters - 1) / 2 }
