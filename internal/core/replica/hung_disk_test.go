package replica

import (
	"testing"
	"time"
)

func TestSnapshotsDoNotPileUpForAHungDisk(t *testing.T) {
	c := running(t, 1, "abc", func(c *cluster) { c.padding, c.proposeEvery = 4000, 10*ms })
	hung := c.nodes[(int(c.leader().id)+1)%len(c.nodes)]
	const hangs = 8 * snapshotTimeout
	hung.stalledUntil = c.now.Add(hangs + time.Second)
	c.run(hangs)
	waiting := 0
	for _, f := range hung.unsynced {
		if f.Base {
			waiting++
		}
	}
	if waiting > 2 {
		t.Errorf("%d snapshots wait for the disk", waiting)
	}
	c.proposeEvery = 0
	if c.run(2*snapshotTimeout + 2*time.Second); int(hung.machine().count) != len(c.history[0]) {
		t.Errorf("the mended member has %d of %d entries", hung.machine().count, len(c.history[0]))
	}
}
