package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// This file is every limit on the faults, and so everything that the promises are assumed to
// need. Whatever is not ruled out here may happen, in any number and order: crashes, pauses,
// partitions, and disks that stall, fill, are corrupted, wiped or replaced by copies.

// Sound clocks are a little wrong.
const (
	maxSkew  = 50 * time.Millisecond // of a wall clock, either way
	maxDrift = 100                   // of a monotonic clock, in parts a million
)

// mayStepClock allows a wall clock that is worse than that on one node at a time, while the
// others have the right time, in a cluster whose every plan gives each node a peer.
func (t *trial) mayStepClock(m *world.Machine) bool {
	return !t.lonely && !slices.ContainsFunc(t.Others(m.ID), func(id unit.NodeID) bool { return t.nodes[id].clockWrong() })
}

// maySuspend allows any number of monotonic clocks to stand still, while the other wall clocks are right.
func (t *trial) maySuspend(m *world.Machine) bool {
	return !t.lonely && !slices.ContainsFunc(t.Others(m.ID), func(id unit.NodeID) bool { return t.nodes[id].stepped })
}

// mayRollBack limits the one loss that a node cannot see for itself, a disk put back in place.
// A fresh copy of the folder that init made counts as one.
//
//   - Either the edge log has not changed since the image, or the node has the backups that it had
//     then, some of them have a copy, and each that has one has saved past the image.
//     For a folder that was never started, all of them have one: a first start waits for only one.
//   - Of a steward's replicas, only one at a time has been rolled back, and it is not the only one,
//     now, in the image or at the founding. If others have lost their data too, they and it are a minority,
//     of the present voters and of those that the image knows.
//   - It brings back no replica that an operator has attested is gone.
func (t *trial) mayRollBack(m *world.Machine, im *image) bool {
	n := t.nodes[m.ID]
	if im.attested || !t.mayLoseDisks(m) || !t.current(m, im) && !t.witnessed(m.ID, im) {
		return false
	}
	for _, s := range replicasIn(t.touchedBy(m, im)) {
		if slices.Equal(t.Plan().Stewards[s].Founders, []unit.NodeID{m.ID}) || len(t.voters(s)) == 1 || im.fewestVoters == 1 || !t.outvoted(s, im.voters[s], m) {
			return false
		}
		for r, h := range t.harmed {
			if r.steward == s && r.node != m.ID && h.rolledBack {
				return false
			}
		}
	}
	return !n.rolledBack
}

func (t *trial) outvoted(s unit.StewardID, known []unit.NodeID, more ...*world.Machine) bool {
	minority := func(voters []unit.NodeID) bool {
		return t.spoilt(s, voters, more) <= max(1, survivorsAllowed(len(voters)))
	}
	return minority(t.voters(s)) && minority(known)
}

func (t *trial) witnessed(id unit.NodeID, im *image) (some bool) {
	for _, keeper := range im.backups {
		var has unit.Mark
		if frames := t.Machines[keeper].Disk.Synced(disk.LogID{Kind: disk.Backup, N: uint32(id)}); len(frames) > 0 {
			has, _ = backup.EndOf(frames[len(frames)-1])
		}
		if (has != unit.Mark{} || im.Founder()) && t.nodes[id].saves[has] <= im.saves {
			return false
		}
		some = some || has != unit.Mark{}
	}
	settled := !t.proposed.After(t.Plan().Rank()) // or a change that is under way may take its backups away
	return some && settled && slices.Equal(im.backups, t.Plan().Nodes[id].Backups)
}

// mayLoseDisks keeps all that true until a rolled-back node has noticed, or caught up.
// It also leaves the newest plan on some node, since a cluster that has forgotten a plan
// cannot know how much was admitted under it, nor for how long.
func (t *trial) mayLoseDisks(lost ...*world.Machine) bool {
	for r, h := range t.harmed {
		if h.rolledBack && !t.outvoted(r.steward, h.known, lost...) {
			return false
		}
	}
	p, planKept := t.Plan(), t.Plan().Version == 1
	for id, n := range t.nodes {
		isLost := func(id unit.NodeID) bool { return slices.Contains(lost, t.Machines[id]) }
		if n.rolledBack && slices.ContainsFunc(p.Nodes[id].Backups, isLost) {
			return false
		}
		planKept = planKept || n.plan == p.Rank() && p.Nodes[id].State != plan.Retired && !isLost(unit.NodeID(id))
	}
	return planKept
}

// mayPropose keeps the backups and peers that those rules count on.
func (t *trial) mayPropose(next *plan.Plan) bool {
	return !slices.ContainsFunc(t.nodes, func(n *machineState) bool { return n.rolledBack || n.clockWrong() && lonely(next) })
}

// mayRefoundArbiter has the operator start from the newest plan. If a change was under way when
// the Arbiter was lost, some node may yet turn out to have it, so the operator waits for them all.
func (t *trial) mayRefoundArbiter() bool {
	return !t.offered.After(t.Plan().Rank()) || t.calm && t.Now() > t.calmAt+maxStraggle
}

func lonely(p *plan.Plan) bool {
	return slices.ContainsFunc(p.Nodes, func(n plan.Node) bool { return n.State != plan.Retired && len(n.Peers) == 0 })
}

// Operators attest truthfully:
//
//   - Before ending a fence, they have torn down all that the edge admitted before it lost its disk.
//   - They retire only an edge that holds no quota, fenced or not, and no replica.
//   - They refound only a steward of whose voters, as its furthest survivor knows them, no more than
//     this many still have their data.
func survivorsAllowed(voters int) int { return (voters - 1) / 2 }
