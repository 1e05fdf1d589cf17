package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/sim/world"
)

func TestAnEdgeThatIsSetUpAgainFromItsFirstFolderRegainsOnlyWhatItLost(t *testing.T) {
	c := newCluster(t, network{})
	released := c.admitAndRelease()
	c.Run(time.Second)
	c.cutOff[0] = true
	c.Run(time.Second)
	lost := c.must(0, c.reserve("tv", mbps))
	c.Machines[0].PowerOff()
	c.Machines[0].Disk.Restore(world.New(world.Config{}).Add().Disk.Image())
	clear(c.cutOff)
	c.start(0)
	c.ready(0)
	c.Run(3 * time.Second)
	c.expectOutcome(regaining(released), call.NotFound)

	c.stopCleanly()
	c.start(0)
	c.ready(0)
	c.expectOutcome(regaining(released), call.NotFound)
	c.expectOutcome(naming(call.Get, lost), call.MaybeLost)
	c.must(0, regaining(lost))
}
