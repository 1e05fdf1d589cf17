package operator

import (
	"slices"

	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
)

// withFaultsOfDraining returns a cluster in which each draining node that has a fault is listed once more, with that
// as its health. The fault is what its removal waits for, and has a remedy of its own.
func withFaultsOfDraining(c *v1.GetClusterResponse, p *plan.Plan, edges []standing) *v1.GetClusterResponse {
	out := &v1.GetClusterResponse{SeenFrom: c.SeenFrom, Stewards: c.Stewards, Links: c.Links}
	faults := []v1.Health{v1.Health_HEALTH_DISK_STALLED, v1.Health_HEALTH_OTHER_RELEASE, v1.Health_HEALTH_WAITING, v1.Health_HEALTH_CLOCK_SUSPECT}
	for i, id := range p.Unretired() {
		e, health := c.Edges[i], edges[id].condition()
		out.Edges = append(out.Edges, e)
		votes := func(s *v1.Steward) bool { return slices.Contains(s.Voters, e.Id) }
		missed := health == v1.Health_HEALTH_SILENT && (e.QuotaKbps > 0 || e.Fenced || e.Awaited || slices.ContainsFunc(c.Stewards, votes))
		if e.Health == v1.Health_HEALTH_DRAINING && (missed || slices.Contains(faults, health)) {
			faulty := proto.CloneOf(e)
			faulty.Health = health
			out.Edges = append(out.Edges, faulty)
		}
	}
	return out
}
