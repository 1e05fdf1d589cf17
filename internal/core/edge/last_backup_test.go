package edge_test

import (
	"slices"
	"testing"
	"time"
)

func TestADrainingBackupKeepsTheOnlyCopyOfALog(t *testing.T) {
	c := newCluster(t, network{edges: 2})
	c.batch(lasting(hour))
	c.Run(5 * time.Second)
	c.apply(network{edges: 1})
	if c.Run(time.Minute); len(c.node(0).Plan().Nodes[0].Backups) > 0 {
		t.Fatal("the edge still has a backup")
	}
	if !slices.Contains(c.node(1).Edge().FormerCopies, 0) {
		t.Error("the only copy is erased")
	}
}
