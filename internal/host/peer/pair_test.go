package peer

import (
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestAHalfWhosePortRefusesIsReportedAtOnce(t *testing.T) {
	c := newCluster(t, 2)
	c.nodes[0].Close()
	c.nodes[1].SetPlan(c.changed(func(nodes []plan.Node) []plan.Node {
		nodes[0].Standby, nodes[1].StandbyOf = new(unit.NodeID(1)), new(unit.NodeID(0))
		return nodes
	}))
	c.nodes[1].Send(0, &wire.Mirrored{})
	if from := next(t, c.nodes[1].hangUps); from != 0 {
		t.Errorf("node %d was said to have refused", from)
	}
}
