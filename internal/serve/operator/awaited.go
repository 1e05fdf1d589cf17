package operator

import (
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
)

// reachBackups advises on an edge that waits for one of its backups. Only one that is not known to run can be powered up.
func reachBackups(c *v1.GetClusterResponse, e *v1.EdgeSummary) string {
	runs := func(name string) bool {
		i := slices.IndexFunc(c.Edges, func(b *v1.EdgeSummary) bool { return b.Id == name })
		return i >= 0 && (c.Edges[i].Answers || c.Edges[i].Health == v1.Health_HEALTH_OK)
	}
	if dark := slices.DeleteFunc(slices.Clone(e.AwaitedBackups), runs); len(dark) > 0 {
		return "Power up or reconnect one of its backups: " + placement.SomeOf(dark) + "."
	}
	return "Its backups run: " + placement.SomeOf(e.AwaitedBackups) + ". See that one of them reaches it, and that its disk can read its copy."
}
