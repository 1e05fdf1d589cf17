package operator

import (
	"fmt"
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// backupProblems are about copies that are not up to date. A backup that is not known to run is a problem of its own, unless its edge has no other.
func backupProblems(p *plan.Plan, edges []standing) []edgeProblem {
	exposed, unsaving := map[string]bool{}, map[string]bool{}
	for _, id := range p.Unretired() {
		e := &edges[id]
		if e.silent || e.closed > 0 { // What it last said may no longer be so.
			continue
		}
		runs := func(backup unit.NodeID) bool {
			return slices.Contains(p.Nodes[id].Backups, backup) && edges[backup].answers() && edges[backup].closed == 0
		}
		lagging := slices.Concat(e.BackupsUnsaving, e.BackupsBehind)
		exposed[p.Nodes[id].Name] = slices.ContainsFunc(lagging, runs) || len(lagging) > 0 && !slices.ContainsFunc(p.Nodes[id].Backups, runs)
		for _, backup := range e.BackupsUnsaving {
			if runs(backup) {
				unsaving[p.Nodes[backup].Name] = true
			}
		}
	}
	keepers := edgeProblem{
		has:  func(e *v1.EdgeSummary) bool { return unsaving[e.Id] },
		text: "These nodes cannot save their copies of other edges' logs", cost: "Those copies are growing old.",
		remedy: fixed("Free space, add some, or mend the disk, and the copies catch up. Never delete files from data/."),
	}
	machines := keepers
	machines.machines = true
	return []edgeProblem{keepers, machines, {
		has:  func(e *v1.EdgeSummary) bool { return exposed[e.Id] },
		text: "These edges have a backup that is not caught up", cost: "A lost disk would lose the changes that no backup has.",
		remedy: func(names []string) string {
			return fmt.Sprintf("'headroom status %s' names the backup. Check the free space of both, its disk, and the network between the two.", target(names, "EDGE"))
		},
	}}
}
