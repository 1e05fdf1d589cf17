package edge_test

import (
	"slices"
	"testing"
	"time"
)

// withLastBackupDraining is a cluster of two, in which the first edge has reservations and the second drains.
func withLastBackupDraining(t *testing.T) *cluster {
	c := newCluster(t, network{edges: 2, untrusted: true})
	c.batch(lasting(hour))
	c.Run(5 * time.Second)
	c.apply(network{edges: 1, untrusted: true})
	if c.Run(time.Minute); len(c.node(0).Plan().Nodes[0].Backups) > 0 {
		t.Fatal("the edge still has a backup")
	}
	return c
}

func (c *cluster) onlyCopyStays() bool {
	c.Run(time.Minute)
	return slices.Contains(c.node(1).Edge().FormerCopies, 0)
}

func TestADrainingBackupKeepsTheOnlyCopyOfALog(t *testing.T) {
	if !withLastBackupDraining(t).onlyCopyStays() {
		t.Error("the only copy is erased")
	}
}

func TestADrainingBackupKeepsTheOnlyCopyThroughAReadError(t *testing.T) {
	c := withLastBackupDraining(t)
	c.Machines[1].Kill()
	c.Machines[1].Disk.SetUnreadable(firstCopy, true)
	c.start(1)
	c.Run(time.Minute)
	c.Machines[1].Disk.SetUnreadable(firstCopy, false)
	if !c.onlyCopyStays() {
		t.Error("the only copy is erased")
	}
}
