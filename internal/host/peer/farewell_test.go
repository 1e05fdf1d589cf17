package peer

import (
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

func TestTheLastPlanReachesTheNodeThatItRetires(t *testing.T) {
	for _, connected := range []bool{false, true} {
		c := newCluster(t, 2)
		a, b := c.nodes[0], c.nodes[1]
		if connected {
			callUntil(t, patience, a, 1)
		}
		last := c.changed(func(nodes []plan.Node) []plan.Node { nodes[1].State = plan.Retired; return nodes })
		a.Send(1, &wire.NewPlan{Plan: last})
		a.SetPlan(last)
		a.Send(1, &wire.Ping{})
		if got := next(t, b.arrivals).message.(*wire.NewPlan); got.Plan.Nodes[1].State != plan.Retired {
			t.Errorf("got %+v", got.Plan)
		}
		b.Send(0, &wire.Ping{})
		await(t, "the retired node was hung up on", func() bool { return a.Traffic().Connections == 0 })
		if len(a.arrivals)+len(b.arrivals) > 0 {
			t.Error("another message passed")
		}
	}
}
