package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// This file puts many disks back at once, so that only edges remember what a steward has decided.

// putRegionBack reverts every disk of one region, or of every member of one steward, to a snapshot or to how init made it, under load.
// It follows the other faults, because two of a steward's members may go back only while the rest, or some of its edges, answer.
func (t *trial) putRegionBack() bool {
	t.Run(maxStraggle)
	region := t.Plan().Nodes[t.anyMachine().ID].Region
	nodes := slices.DeleteFunc(t.Active(), func(id unit.NodeID) bool { return t.Plan().Nodes[id].Region != region })
	if t.chance(0.5) {
		nodes = t.voters(t.anySteward())
	}
	var members []*world.Machine
	images, asMade := map[*world.Machine]*image{}, t.chance(0.5)
	for _, id := range nodes {
		m := t.Machines[id]
		if members, images[m] = append(members, m), t.imageOf(m); asMade {
			images[m] = t.nodes[id].asMade
		}
	}
	held := t.longestLogs()
	t.quiet = false
	t.startClients()
	defer func() { t.Run(time.Second); t.quiet = true }()
	t.Run(2 * time.Second)
	known := t.Plan()
	if asMade {
		known = t.first
	}
	if t.Disorder() != "" || !t.mayPutBackTogether(members, images, func(s unit.StewardID) bool { return t.remembersMore(s, held[s], nodes, known) }) {
		return false
	}
	t.Logf("FAULT the disks of %v are put back", nodes)
	for _, m := range members {
		t.putBack(m, images[m], t.moment())
	}
	return true
}

// longestLogs is how far any replica's log of each steward reaches.
func (t *trial) longestLogs() map[unit.StewardID]uint64 {
	longest := map[unit.StewardID]uint64{}
	for s := range unit.StewardID(len(t.Plan().Stewards)) {
		for _, m := range t.Machines {
			v, _ := t.replicaOn(m, s)
			longest[s] = max(longest[s], v.Holds)
		}
	}
	return longest
}

// remembersMore reports whether an edge of a steward, other than some, is witness to an entry past an index.
// The members can ask only the edges of the plan that they are put back to.
func (t *trial) remembersMore(s unit.StewardID, index uint64, but []unit.NodeID, known *plan.Plan) bool {
	group := wire.Group{Steward: s, Generation: t.Plan().Stewards[s].Generation}
	return slices.ContainsFunc(t.Active(), func(id unit.NodeID) bool {
		m := t.Machines[id]
		return !slices.Contains(but, id) && t.serves(s, id) && servesIn(known, s, id) && m.Running() && rig.NodeOn(m).Witnessed(group).Entry.Index > index
	})
}
