package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// folderWait is how long an operator leaves a node behind. It is several times what a jury takes to give it a plan.
const folderWait = 20 * time.Second

// issueFolders does what docs/known-issues.md says for a node that has only one edge's word for the plan.
func (t *trial) issueFolders() {
	if t.Now() < t.calmAt+folderWait {
		return
	}
	for _, id := range t.runningIn(t.Plan()) {
		if t.hasOneEdgesWord(id) {
			t.Logf("n%d gets a new folder", id)
			t.counts[foldersIssued]++
			t.Reissue(id)
			t.end(t.Machines[id], false)
			t.start(id)
		}
	}
}

// hasOneEdgesWord reports whether a node cannot tell the news that the steward machines were removed from a thief's:
// its plan has no seal and believes only them, and the only node with a later one is an edge.
func (t *trial) hasOneEdgesWord(id unit.NodeID) bool {
	own := t.Node(id).Plan()
	if t.Plan().MachinesOnly || !own.MachinesOnly || own.WantsSeal() {
		return false
	}
	ahead := slices.DeleteFunc(t.runningIn(t.Plan()), func(other unit.NodeID) bool { return !t.Node(other).Plan().Rank().After(own.Rank()) })
	return len(ahead) == 1 && !own.HasAuthority(ahead[0])
}
