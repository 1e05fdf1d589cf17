package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

func undated(r *call.Request) { r.Made = 0 }

// expectBlind demands that an edge has broken, and that its answer and its view agree on whether it wants dates.
func (c *cluster) expectBlind(id unit.NodeID, want bool) {
	c.t.Helper()
	a, v := c.ask(id, c.reserve("tv", mbps, undated)), c.node(id).Edge()
	if v.Verdict != view.Broke || (a.EdgeTime != 0) != want || (v.DatesWantedUntil > c.Time()) != want {
		c.t.Fatalf("the start is %q, dates are wanted until %d, and the answer is %+v", v.Start, v.DatesWantedUntil, a)
	}
}

func TestOnlyTheFirstStartFromAnIssuedFolderWantsNoDates(t *testing.T) {
	c := newCluster(t, network{})
	c.applyTopology(network{edges: usualEdges + 1}.parse(t))
	c.grown = c.node(0).Plan()
	c.Add().Disk.Wipe()
	c.start(usualEdges)
	c.ready(usualEdges)
	c.expectBlind(usualEdges, false)
	c.wipe(usualEdges)
	c.expectBlind(usualEdges, true)
	c.Run(call.DeadTime + 2*time.Second)
	c.expectBlind(usualEdges, false)
}

func TestAnEdgeThatHasWaitedAMinuteForARefoundingWantsNoDates(t *testing.T) {
	c := newCluster(t, network{})
	_ = c.stop(0)
	c.cutOff[0] = true
	c.start(0)
	c.Run(call.DeadTime * 5 / 4)
	c.refoundStewards(c.node(1).Plan(), 0)
	c.cutOff[0] = false
	c.ready(0)
	c.expectBlind(0, false)
}

func TestAClosedLogMayLackAReleaseOnceItsHomeIsRefounded(t *testing.T) {
	c := briefCluster(t)
	const id = 0
	m, late := c.Machines[id], c.reserve("tv", mbps, undated, waiting, lasting(briefTTL))
	_ = c.stop(id)
	closed, usual := m.Disk.Image(), c.Net.Blocked
	c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == id && m.Class() == wire.ClassBackup }
	var forget []func()
	for _, other := range c.Machines[1:] {
		image := other.Disk.Image()
		forget = append(forget, func() { other.PowerOff(); other.Disk.RollBack(image); c.start(other.ID) })
	}
	c.start(id)
	c.ready(id)
	c.release(id, c.must(id, late))
	m.PowerOff()
	m.Disk.RollBack(closed)
	for _, f := range forget {
		f()
	}
	c.Net.Blocked = usual
	c.Run(3 * time.Second)
	c.refoundStewards(c.node(1).Plan(), id)
	c.start(id)
	c.ready(id)
	c.Run(2 * briefTTL) // The fences end.
	if a := c.ask(id, late); a.EdgeTime == 0 {
		t.Errorf("the start is %q, and a late copy of a released Reserve is answered %+v", c.node(id).Edge().Start, a)
	}
}

func TestARequestForADateCountsAsARejectionOnlyIfNoneFollows(t *testing.T) {
	c := newCluster(t, network{})
	c.wipe(0)
	c.Run(time.Second)
	for want, follows := range []bool{true, false} {
		r := c.reserve("tv", mbps, undated)
		if r.Made = c.ask(0, r).EdgeTime; follows {
			c.must(0, r)
		}
		c.Run(3 * call.DatePatience)
		if got := c.node(0).Edge().Rejects[call.CatchingUp]; got != uint64(want) {
			t.Errorf("%d rejections are counted; want %d", got, want)
		}
	}
}
