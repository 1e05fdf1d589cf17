package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
)

// A draining node is nobody's backup, and soon no steward's member, so it hears nothing of what the other grants itself.
func TestADrainingNodeIsNoWitnessOfTheLastEdge(t *testing.T) {
	two, one := network{edges: 2}.parse(t), network{edges: 1}.parse(t)
	two.TrustDisk, one.TrustDisk = plan.TrustNever, plan.TrustNever
	c := foundCluster(t, two, 0, 1)
	c.applyTopology(one)
	c.Run(30 * time.Second)
	m := c.Machines[0]
	snapshot := m.Disk.Image()
	booked, _ := c.fill(0, "bare", 100*mbps)
	m.PowerOff()
	m.Disk.RollBack(snapshot)
	c.start(0)
	c.ready(0)
	if again, _ := c.fill(0, "bare", 100*mbps); len(booked) < 9 || len(booked)+len(again) > 10 {
		t.Errorf("%d and then %d tenths of the link are booked", len(booked), len(again))
	}
}
