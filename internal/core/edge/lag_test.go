package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// expectLagging demands what the first edge last told its steward of its backups.
func (c *cluster) expectLagging(unsaving, behind []unit.NodeID) {
	c.t.Helper()
	var said view.Condition
	for _, m := range c.Machines {
		if s, hosted := c.node(m.ID).Steward(c.node(0).Plan().Links[up].Steward, false); hosted && s.Leading {
			said = s.Edges[slices.IndexFunc(s.Edges, func(e view.Standing) bool { return e.Node == 0 })].Condition
		}
	}
	if !slices.Equal(said.BackupsUnsaving, unsaving) || !slices.Equal(said.BackupsBehind, behind) {
		c.t.Fatalf("the edge says %+v", said)
	}
}

func TestABackupThatHasLongBeenBehindIsReported(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	c.cutOff[2] = true
	c.Run(5 * time.Second)
	c.batch(lasting(hour))
	c.Run(time.Minute)
	c.expectLagging(nil, []unit.NodeID{2})
}

func TestABackupWhoseDiskIsFullIsReportedUntilItHasRoom(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	c.Machines[2].Disk.SetHealth(world.Full)
	c.Run(5 * time.Second)
	c.batch(lasting(hour))
	c.Run(time.Minute)
	c.expectLagging([]unit.NodeID{2}, nil)
	c.Machines[2].Disk.SetHealth(world.Healthy)
	c.Run(time.Minute)
	c.expectLagging(nil, nil)
}
