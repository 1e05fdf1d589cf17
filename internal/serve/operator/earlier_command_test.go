package operator

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestAnEarlierCommandMakesThePlanForgetNothing(t *testing.T) {
	stranger := func(p *plan.Plan) unit.NodeID {
		return slices.DeleteFunc(p.Unretired(), func(id unit.NodeID) bool { return id == 0 || slices.Contains(p.Nodes[0].Backups, id) })[0]
	}
	nothing := func(*plan.Plan) {}
	for name, c := range map[string]struct {
		has, does func(*plan.Plan)
		want      codes.Code
	}{
		"nothing is lost":          {nothing, func(p *plan.Plan) { p.Links[0].Capacity *= 2 }, codes.OK},
		"a first rename":           {nothing, func(p *plan.Plan) { l := &p.Links[0]; l.FirstName, l.Was, l.Name = l.Name, l.Name, "x" }, codes.OK},
		"former backups":           {func(p *plan.Plan) { p.Nodes[0].FormerBackups = []unit.NodeID{stranger(p)} }, func(p *plan.Plan) { p.Nodes[0].FormerBackups = nil }, codes.InvalidArgument},
		"former peer addresses":    {func(p *plan.Plan) { p.Nodes[0].FormerPeers = []string{"old:1"} }, func(p *plan.Plan) { p.Nodes[0].FormerPeers = nil }, codes.InvalidArgument},
		"former names":             {func(p *plan.Plan) { p.Links[0].Between = []string{"x"} }, func(p *plan.Plan) { p.Links[0].Between = nil }, codes.InvalidArgument},
		"the end of a longer ttl":  {func(p *plan.Plan) { p.ReachEnds = 9 }, func(p *plan.Plan) { p.ReachEnds = 0 }, codes.InvalidArgument},
		"a backup is replaced":     {nothing, func(p *plan.Plan) { p.Nodes[0].Backups = []unit.NodeID{stranger(p)} }, codes.InvalidArgument},
		"a peer address is moved":  {func(p *plan.Plan) { p.Nodes[0].PeerAddr = "old:1" }, func(p *plan.Plan) { p.Nodes[0].PeerAddr = "new:1" }, codes.InvalidArgument},
		"an api address is moved":  {func(p *plan.Plan) { p.Nodes[0].APIAddr = "old:2" }, func(p *plan.Plan) { p.Nodes[0].APIAddr = "new:2" }, codes.InvalidArgument},
		"a third rename drops one": {func(p *plan.Plan) { p.Links[0].FirstName, p.Links[0].Was = "a", "b" }, func(p *plan.Plan) { l := &p.Links[0]; l.Was, l.Name = l.Name, "x" }, codes.InvalidArgument},
	} {
		atDesk(t, func(d *desk) {
			p := placement.Amend(d.plan, func(p *plan.Plan) { p.Features = plan.BaseFeatures; c.has(p) })
			for _, n := range d.nodes {
				n.plan.Store(p)
			}
			d.expect(name, c.want, d.propose(placement.Amend(p, c.does), 0))
		})
	}
}
