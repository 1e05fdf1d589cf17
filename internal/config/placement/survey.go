package placement

import (
	"slices"

	"headroom/internal/core/unit"
)

// Survey is what a running cluster has told of itself, beyond its plan.
type Survey struct {
	Drained []unit.LinkID // These links are removed, and their steward, following that plan, says that nothing is held on them.
	Silent  []unit.NodeID // These nodes are not known to run. The list is sorted.
}

// isSilent reports whether a node is one of the old plan's that is not known to run.
func (d *draft) isSilent(id unit.NodeID) bool {
	_, silent := slices.BinarySearch(d.survey.Silent, id)
	return silent
}

// runs is false for a node that the change adds, since its machine may not be installed for days. All of
// a new cluster's nodes start together.
func (d *draft) runs(id unit.NodeID) bool {
	return len(d.old.Nodes) == 0 || int(id) < len(d.old.Nodes) && !d.isSilent(id)
}
