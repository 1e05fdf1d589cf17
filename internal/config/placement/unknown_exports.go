package placement

import (
	"fmt"
	"slices"

	"headroom/api"
	"headroom/internal/core/plan"
)

// CheckUnknownExports refuses to retire an edge while no export can make itself known, unless the operator gives them all up.
// The node that orders the change cannot be told of that yet, so the command and the node that it calls both check.
func CheckUnknownExports(old, next *plan.Plan, diskLost bool, abandoned []string) error {
	if old.Allows(plan.FrontDoorFeatures) || diskLost || slices.Contains(abandoned, api.FurtherExports) {
		return nil
	}
	for i := range min(len(old.Nodes), len(next.Nodes)) {
		if n := &old.Nodes[i]; !n.StewardMachine && n.State != plan.Retired && next.Nodes[i].State == plan.Retired {
			return fmt.Errorf("below feature version %d nothing shows whether an export lacks the last events of %q; run 'headroom finish-upgrade' and then each export, or give --abandon-export %s",
				plan.FrontDoorFeatures, n.Name, api.FurtherExports)
		}
	}
	return nil
}
