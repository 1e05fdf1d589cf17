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

// snapshot is the disks of one region, or of every member of one steward, as they once were or as init made them.
type snapshot struct {
	nodes    []unit.NodeID
	machines []*world.Machine
	images   map[*world.Machine]*image
	plan     *plan.Plan                // The disks know of its edges.
	held     map[unit.StewardID]uint64 // No replica's log was longer.
}

func (t *trial) takeSnapshot() *snapshot {
	region := t.Plan().Nodes[t.anyMachine().ID].Region
	s := &snapshot{images: map[*world.Machine]*image{}, plan: t.Plan(), held: t.longestLogs()}
	s.nodes = slices.DeleteFunc(t.Active(), func(id unit.NodeID) bool { return t.Plan().Nodes[id].Region != region })
	if t.chance(0.5) {
		s.nodes = t.voters(t.anySteward())
	}
	asMade := t.chance(0.5)
	for _, id := range s.nodes {
		m := t.Machines[id]
		if s.machines, s.images[m] = append(s.machines, m), t.imageOf(m); asMade {
			s.images[m] = t.nodes[id].asMade
		}
		if asMade || t.nodes[id].plan != t.Plan().Rank() {
			s.plan = t.first
		}
	}
	return s
}

// putSnapshotBack must be followed by a while in which the members hear each other and their stewards' edges.
func (t *trial) putSnapshotBack(s *snapshot) bool {
	stays := func(id unit.NodeID) bool { return int(id) < len(s.plan.Nodes) && !slices.Contains(s.nodes, id) }
	wholeFleet := !slices.ContainsFunc(t.Active(), stays) // None of them knows of a node that has been added since.
	if wholeFleet || !t.mayPutBackTogether(s.machines, s.images, func(id unit.StewardID) bool { return t.remembersMore(id, s.held[id], s.nodes, s.plan) }) {
		return false
	}
	t.Logf("FAULT the disks of %v are put back", s.nodes)
	for _, m := range s.machines {
		t.putBack(m, s.images[m], t.moment(), true)
	}
	return true
}

// putRegionBack strikes a cluster that is in order, under load.
func (t *trial) putRegionBack() bool {
	t.Run(maxStraggle)
	s := t.takeSnapshot()
	t.quiet = false
	t.startClients()
	defer func() { t.Run(time.Second); t.quiet = true }()
	t.Run(2 * time.Second)
	return t.Disorder() == "" && t.putSnapshotBack(s)
}

// putBackAmidFaults strikes among the other faults, which hold off only until the members have had time to ask the edges.
func (t *trial) putBackAmidFaults() bool {
	s := t.takeSnapshot()
	t.later(t.between(300*time.Millisecond, 2*time.Second), func() {
		if !t.mayLull() {
			return
		}
		t.lullUntil = t.Now() + lull
		t.mendAll()
		all := t.longestLogs()
		for id, index := range t.longestLogs(s.nodes...) {
			if index < all[id] { // A member that is left has fallen behind, so the witness must be ahead of that too.
				s.held[id] = max(s.held[id], index)
			}
		}
		if t.putSnapshotBack(s) {
			t.counts[backAmidFaults]++
		}
	})
	return true
}

// putBackAsDeclared needs no witness and no lull, since an operator says what has happened before the nodes start.
func (t *trial) putBackAsDeclared() bool {
	s := t.takeSnapshot()
	t.later(t.between(300*time.Millisecond, 3*time.Second), func() {
		if !t.mayLoseDisks(s.machines...) {
			return
		}
		t.Logf("the disks of %v are put back, and an operator says so", s.nodes)
		t.saw(putBackDeclared)
		for _, m := range s.machines {
			t.takeDown(m, t.spell())
			t.lose(m, append(t.touchedBy(m, s.images[m]), edgeLog), nil)
			m.Disk.RollBack(s.images[m].Image)
			m.Disk.PutBack = true
		}
	})
	return true
}

// longestLogs is how far any replica's log of each steward reaches, other than on some nodes.
func (t *trial) longestLogs(but ...unit.NodeID) map[unit.StewardID]uint64 {
	longest := map[unit.StewardID]uint64{}
	for s := range unit.StewardID(len(t.Plan().Stewards)) {
		for _, id := range t.Others(but...) {
			v, _ := t.replica(id, s)
			longest[s] = max(longest[s], v.Holds)
		}
	}
	return longest
}

// remembersMore reports whether an edge of a steward, other than some, is witness to an entry past an index.
// One that the members' old plan lacks counts if the steward had any edge then, and a node of that plan can tell them of the new one.
func (t *trial) remembersMore(s unit.StewardID, index uint64, but []unit.NodeID, known *plan.Plan) bool {
	informs := func(id unit.NodeID) bool {
		return int(id) < len(known.Nodes) && known.Nodes[id].State == plan.Active && !slices.Contains(but, id) && t.Machines[id].Running() && t.nodes[id].plan == t.Plan().Rank()
	}
	told := slices.ContainsFunc(t.Active(), informs) && slices.ContainsFunc(t.Others(), func(id unit.NodeID) bool { return servesIn(known, s, id) })
	group := wire.Group{Steward: s, Generation: t.Plan().Stewards[s].Generation}
	return slices.ContainsFunc(t.Active(), func(id unit.NodeID) bool {
		m := t.Machines[id]
		return !slices.Contains(but, id) && t.serves(s, id) && (told || servesIn(known, s, id)) && m.Running() && rig.NodeOn(m).Witnessed(group).Entry.Index > index
	})
}
