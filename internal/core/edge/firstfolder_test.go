package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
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

func TestAFirstFolderThatAnEmptyBackupVouchesForRegainsOnlyWhatItLost(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"it runs on":     func(*cluster) {},
		"it loses power": func(c *cluster) { c.Machines[0].PowerOff(); c.start(0) },
		"it restarts":    func(c *cluster) { c.stopCleanly(); c.start(0) },
		"it is wiped":    func(c *cluster) { c.Machines[0].PowerOff(); c.Machines[0].Disk.Wipe(); c.start(0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12, untrusted: true})
			released := c.admitAndRelease()
			c.Run(time.Second)
			c.cutOff[0] = true
			c.Run(time.Second)
			lost := c.must(0, c.reserve("tv", mbps))
			c.Machines[0].PowerOff()
			c.Machines[0].Disk.Restore(world.New(world.Config{}).Add().Disk.Image())
			backups := c.node(1).Plan().Nodes[0].Backups
			c.wipe(backups[0])

			c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
				_, standing := m.(*wire.Standing)
				return to == 0 && (standing || from == backups[1])
			}
			c.start(0)
			c.within(10*time.Second, "it is vouched for", func() bool { return c.node(0).Edge().Stage == recovery.Vouched.String() })
			c.Run(time.Second)
			meanwhile(c)
			c.Run(3 * time.Second)
			c.Net.Blocked = nil
			c.ready(0)
			c.Run(3 * time.Second)
			c.expectOutcome(regaining(released), call.NotFound)
			c.must(0, regaining(lost))
		})
	}
}

// Two starts from a first folder have no order, so the extent of neither speaks for the other.
func TestKnownIssueAFirstFolderThatEveryStewardConfirmsRegainsAReleasedSession(t *testing.T) {
	net := network{edges: 12, untrusted: true}.parse(t)
	net.MaxTTL, net.Lease = briefTTL, 2*time.Second
	c := foundCluster(t, net, 0, 1)
	released := c.must(0, c.reserve("tv", mbps, lasting(briefTTL)))
	c.release(0, released)
	c.Run(2 * call.DeadTime)
	c.must(0, c.reserve("tv", mbps, lasting(briefTTL)))
	c.Run(time.Second)
	c.Machines[0].PowerOff()
	c.Machines[0].Disk.Restore(world.New(world.Config{}).Add().Disk.Image())
	backups := c.node(1).Plan().Nodes[0].Backups
	c.wipe(backups[0])
	c.refoundStewards(c.node(1).Plan(), 0)
	c.Run(3 * briefTTL) // The refoundings' fences lapse.

	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return to == 0 && from == backups[1] && m.Class() == wire.ClassBackup
	}
	c.start(0)
	c.within(10*time.Second, "it serves", func() bool { return c.node(0).Edge().Stage == recovery.Serving.String() })
	c.Net.Blocked = nil
	c.Run(5 * time.Second)
	request := regaining(released)
	request.TTL = briefTTL
	if a := c.ask(0, request); a.Outcome != call.OK {
		t.Fatalf("the regain is answered %+v, so this is no longer a known issue", a)
	}
	t.Log("expected to fail: a released session is regained")
}
