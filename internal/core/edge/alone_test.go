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

// Every node that has ever run goes back. The second brings its plan when it starts, if the snapshot lacks that.
func TestANodeThatHasNeverRunIsNoWitnessOfTheFirstEdge(t *testing.T) {
	for name, known := range map[string]bool{"the snapshot names it": true, "the snapshot is older": false} {
		t.Run(name, func(t *testing.T) {
			one, two := network{edges: 1}.parse(t), network{edges: 2}.parse(t)
			one.TrustDisk, two.TrustDisk = plan.TrustNever, plan.TrustNever
			c := foundCluster(t, one, 0, 1)
			m := c.Machines[0]
			snapshot := m.Disk.Image()
			c.applyTopology(two)
			c.grown = c.node(0).Plan()
			c.Add()
			if c.Run(time.Second); known {
				snapshot = m.Disk.Image()
			}
			booked, _ := c.fill(0, "bare", 100*mbps)
			m.PowerOff()
			m.Disk.RollBack(snapshot)
			c.start(0)
			c.start(1)
			c.Run(5 * time.Second)
			second, _ := c.fill(1, "bare", 100*mbps)
			first, _ := c.fill(0, "bare", 100*mbps)
			if len(booked) < 9 || len(booked)+len(second)+len(first) > 10 {
				t.Errorf("%d tenths of the link are booked, then %d by the second edge and %d by the first", len(booked), len(second), len(first))
			}
		})
	}
}
