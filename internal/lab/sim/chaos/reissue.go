package chaos

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// reissueMachines does as an operator whose steward machines have lost the plan, and can get it from nobody.
// A machine believes only the machines that its own plan names, or most of that plan's edges if those offer the same.
func (t *trial) reissueMachines() {
	if t.Now() < t.calmAt+operatorWait {
		return
	}
	for _, m := range t.Machines {
		if t.Plan().Nodes[m.ID].StewardMachine && m.Running() && t.bereft[m.ID] && t.cannotLearnPlan(m.ID) {
			t.Logf("an operator gives %v a folder with the newest plan", m)
			t.Reissue(m.ID)
			m.Kill()
			t.start(m.ID)
		}
	}
}

func (t *trial) cannotLearnPlan(machine unit.NodeID) bool {
	own := t.Node(machine).Plan()
	informed := func(id unit.NodeID) bool { return t.Machines[id].Up() && t.Node(id).Plan().Rank().After(own.Rank()) }
	edges, witnesses := 0, 0
	for _, id := range own.Unretired() {
		switch {
		case !own.Nodes[id].StewardMachine:
			edges, witnesses = edges+1, witnesses+int(count(informed(id) && t.Node(id).Plan().Rank() == t.Plan().Rank()))
		case informed(id):
			return false
		}
	}
	lostWithArbiter := t.Plan().Rank().After(own.Rank()) && !t.hasMajority(plan.Arbiter) // One that has a majority must bring its plan back itself.
	return own.MachinesOnly && witnesses <= max(1, edges/2) && (slices.ContainsFunc(t.Others(), informed) || lostWithArbiter)
}
