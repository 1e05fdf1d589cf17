package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

var firstCopy = disk.LogID{Kind: disk.Backup}

// copyDisk is a backup's disk that can be filled. It then saves nothing of the first edge's copy, until that is erased.
type copyDisk struct {
	env.Env
	full     bool
	room     int // A new copy would have so many bytes.
	waiting  []disk.Frame
	erasures int
	erasing  func(end unit.Position)
}

func (d *copyDisk) Write(log disk.LogID, f disk.Frame) {
	if log != firstCopy || !d.full {
		d.Env.Write(log, f)
		return
	}
	d.waiting = append(d.waiting, f)
	if end, _ := backup.EndOf(f); end != (unit.Mark{}) {
		return
	}
	was, _ := backup.EndOf(d.waiting[len(d.waiting)-2])
	d.erasing(was.Pos)
	for _, f := range d.waiting {
		d.Env.Write(log, f)
	}
	d.full, d.waiting, d.erasures = false, nil, d.erasures+1
}

// copyDisks gives such disks to the two backups of the first edge. The test fails if a copy is erased before the other has synced all of it.
func (c *cluster) copyDisks(room int) []*copyDisk {
	disks, open, first := []*copyDisk{{room: room}, {room: room}}, c.Open, c.node(0).Plan()
	c.Open = func(b world.Boot) (world.Process, error) {
		if b.Self == 0 {
			return open(b)
		}
		d, config := disks[b.Self-1], b.Config(first)
		d.Env, d.erasing = b.Env, func(was unit.Position) {
			frames := c.Machines[3-b.Self].Disk.Synced(firstCopy)
			last := frames[len(frames)-1]
			if end, _ := backup.EndOf(last); !backup.Whole(last) || end.Pos < was {
				c.t.Errorf("e%d erases a copy that the other does not replace", b.Self)
			}
		}
		config.CopySpace = func(disk.LogID) disk.Space { return disk.Space{Starved: len(d.waiting) > 0, Held: d.room} }
		return node.Open(config, d, b.Logs, b.Now)
	}
	for id := unit.NodeID(1); id <= 2; id++ {
		c.Machines[id].Kill()
		c.start(id)
		c.ready(id)
	}
	c.within(10*time.Second, "the backups catch up", c.backedUp)
	return disks
}

func (c *cluster) backedUp() bool {
	return !slices.ContainsFunc(c.node(0).Edge().Backups, func(b view.Backup) bool { return !b.CaughtUp })
}

// condition is what the first edge last told its steward.
func (c *cluster) condition() (said view.Condition) {
	for _, m := range c.Machines {
		if s, hosted := c.node(m.ID).Steward(c.node(0).Plan().Links[up].Steward, false); hosted && s.Leading {
			said = s.Edges[slices.IndexFunc(s.Edges, func(e view.Standing) bool { return e.Node == 0 })].Condition
		}
	}
	return said
}

// stopInTurn fills one disk after the other, so that the second has synced all of the first's copy.
func (c *cluster) stopInTurn(disks []*copyDisk) (ids []string) {
	for _, d := range disks {
		d.full = true
		ids = append(ids, c.batch(lasting(hour))...)
		c.Run(10 * time.Second)
	}
	return ids
}

func TestCopiesThatHaveFilledTheirDisksBeginAgain(t *testing.T) {
	for _, filled := range []int{1, 2} {
		c := newCluster(t, network{edges: 3})
		disks := c.copyDisks(1 << 10)
		ids := c.stopInTurn(disks[:filled])
		disks[0].room, disks[1].room = 1<<20, 1<<20
		c.Run(10 * time.Second)
		if !c.backedUp() || disks[0].erasures+disks[1].erasures != filled {
			t.Fatalf("with %d full disks, the backups are %+v", filled, c.node(0).Edge().Backups)
		}
		c.Machines[1].PowerOff() // Only what they have synced counts.
		c.Machines[2].PowerOff()
		c.start(1)
		c.start(2)
		c.wipe(0)
		if n := c.askEach(ids, call.Request{Op: call.Get}); n != len(ids) {
			t.Errorf("with %d full disks, %d of %d reservations are restored", filled, n, len(ids))
		}
	}
}

func TestAStoppedCopyStaysAndIsReportedUntilANewOneWouldFit(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	disks := c.copyDisks(1 << 10)
	c.stopInTurn(disks)
	c.Run(time.Minute)
	if said := c.condition(); disks[0].erasures+disks[1].erasures > 0 || len(said.BackupsUnsaving) != 2 {
		t.Fatalf("the copies were erased %d and %d times, and the edge says %+v", disks[0].erasures, disks[1].erasures, said)
	}
	for _, d := range disks {
		d.room = 1 << 20
		c.within(5*time.Second, "the copy that fits begins again", func() bool { return d.erasures == 1 })
	}
	c.Run(time.Minute)
	if said := c.condition(); !c.backedUp() || len(said.BackupsUnsaving)+len(said.BackupsBehind) > 0 {
		t.Errorf("the edge says %+v", said)
	}
}

func TestABackupThatHasLongBeenBehindIsReported(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	c.cutOff[2] = true
	c.Run(5 * time.Second)
	c.batch(lasting(hour))
	c.Run(time.Minute)
	if said := c.condition(); !slices.Equal(said.BackupsBehind, []unit.NodeID{2}) {
		t.Errorf("the edge says %+v", said)
	}
}

func TestAStoppedCopyStaysUnlessARunningBackupReplacesIt(t *testing.T) {
	for name, stop := range map[string]func(*cluster, []*copyDisk){
		"the other is older": func(c *cluster, disks []*copyDisk) { c.stopInTurn([]*copyDisk{disks[1], disks[0]}) },
		"both stop together": func(c *cluster, disks []*copyDisk) {
			disks[1].full = true
			c.stopInTurn(disks[:1])
		},
		"the other has just died": func(c *cluster, disks []*copyDisk) {
			c.stopInTurn(disks[:1])
			c.Machines[2].PowerOff()
		},
		"the edge's disk has failed": func(c *cluster, disks []*copyDisk) {
			c.stopInTurn(disks[:1])
			c.Machines[0].Disk.SetHealth(world.Stalled)
			c.Run(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 3})
			disks := c.copyDisks(1 << 10)
			stop(c, disks)
			disks[0].room = 1 << 20
			if c.Run(time.Minute); disks[0].erasures > 0 {
				t.Error("the copy was erased")
			}
		})
	}
}

func TestACopyThatFitsOnlyOnceDoesNotBeginAgain(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	for range 20 {
		c.batch(lasting(hour))
	}
	c.Run(time.Second)
	disks := c.copyDisks(3 * c.logBytes())
	c.stopInTurn(disks[:1])
	if c.Run(time.Minute); disks[0].erasures > 0 {
		t.Fatal("the copy was erased")
	}
	disks[0].room *= 2
	c.within(5*time.Second, "with twice the room, it begins again", func() bool { return disks[0].erasures == 1 })
}

func TestAnEdgeWhoseDiskHasFailedLetsNoStoppedCopyGo(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	disks := c.copyDisks(1 << 20)
	disks[0].full, disks[1].full = true, true
	c.batch(lasting(hour))
	c.Machines[0].Disk.SetHealth(world.Stalled)
	if c.Run(time.Minute); disks[0].erasures+disks[1].erasures > 0 {
		t.Error("a copy was erased")
	}
}

func TestAnEdgeLeavesTheCopiesOnItsDiskTheirClaims(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	fitted := c.watchDisk(&disk.Space{Spare: 9 << 20, Claimed: 6 << 20})
	ids := c.fillDisk(fitted, hour)
	for range 10 {
		if n := c.askEach(ids, call.Request{Op: call.Extend, TTL: hour}); n != len(ids) {
			t.Fatalf("%d of %d reservations are renewed", n, len(ids))
		}
	}
	fitted()
}

func TestKnownIssueAdmitsThatNoBackupHasRoomForGoWithTheDisk(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	disks := c.copyDisks(1 << 10)
	disks[0].full, disks[1].full = true, true
	held := c.must(0, c.reserve("tv", mbps, lasting(hour)))
	c.Run(time.Minute)
	c.Machines[0].PowerOff()
	for id := unit.NodeID(1); id <= 2; id++ { // Their memory has what their disks have not.
		c.Machines[id].Kill()
		*disks[id-1] = copyDisk{room: 1 << 20}
		c.start(id)
	}
	c.wipe(0)
	if a := c.ask(0, naming(call.Get, held)); a.Outcome != call.MaybeLost {
		t.Fatalf("it reads as %+v, so this is no longer a known issue", a)
	}
	t.Log("expected to fail: an admit that is a minute old is unknown")
}

func TestKnownIssueACopyThatHadStoppedStaysSoOnceTheOtherBackupDies(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	disks := c.copyDisks(1 << 10)
	c.stopInTurn(disks[:1])
	c.Machines[2].PowerOff()
	disks[0].room = 1 << 20
	c.batch(lasting(hour))
	c.Run(time.Minute)
	if slices.ContainsFunc(c.node(0).Edge().Backups, func(b view.Backup) bool { return b.CaughtUp }) {
		t.Fatal("a copy has caught up, so this is no longer a known issue")
	}
	t.Log("expected to fail: no backup saves the latest admits, although a new copy would fit")
}
