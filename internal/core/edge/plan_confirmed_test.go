package edge_test

import (
	"testing"
	"time"

	"headroom/internal/lab/sim/world"
)

func TestAnEdgeThatCannotSaveALaterPlanIsStillSureOfItsOwn(t *testing.T) {
	c := newCluster(t, network{})
	edge := c.follower()
	c.Run(time.Second)
	c.Machines[edge].Disk.SetHealth(world.Full)
	c.order(0, network{classes: threeClasses}.parse(t))
	c.Run(5 * time.Second)
	if v := c.node(edge).Edge(); !v.PlanBehind || v.PlanUnsure {
		t.Errorf("PlanBehind is %v and PlanUnsure is %v", v.PlanBehind, v.PlanUnsure)
	}
}
