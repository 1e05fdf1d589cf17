package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

func TestAnEdgeSaysWhenItsMemoryIsFull(t *testing.T) {
	c := startCluster(t, network{}, smallMachine, 1)
	c.flood(func() call.Request { return c.reserve("alt", 1) })
	if !c.node(0).Edge().MemoryFull {
		t.Error("it refuses for want of memory, and does not say so")
	}
	held := c.list(0, "")
	if c.release(0, held[:len(held)/10]...); c.node(0).Edge().MemoryFull {
		t.Error("it has made room, and does not say so")
	}
}

func TestAnEdgeCountsThePathsOnWhichItsQuotaHasLapsed(t *testing.T) {
	c := newCluster(t, network{})
	c.Machines[0].Unplugged = true
	if c.Run(time.Second); c.node(0).Edge().BarredPaths != 0 {
		t.Error("its paths count as barred while it has quota")
	}
	c.skip(c.node(0).Plan().MaxTTL + c.node(0).Plan().Lease)
	if a, v := c.ask(0, c.reserve("alt", 1, lasting(time.Second))), c.node(0).Edge(); a.Reason != call.CutOff || v.BarredPaths != v.Paths || v.DownPaths != 0 {
		t.Errorf("it answers %+v, with %d of %d paths barred", a, v.BarredPaths, v.Paths)
	}
}

func TestAnEdgeCountsThePathsThatAreDown(t *testing.T) {
	c := newCluster(t, network{})
	c.setDown(mainLink, true)
	c.setDown(spare, true)
	c.within(5*time.Second, "every path is down", func() bool { v := c.node(0).Edge(); return v.DownPaths == v.Paths && v.BarredPaths == v.Paths })
}

func TestASessionThatIsReleasedAfterARefusalHasLapsed(t *testing.T) {
	c := newCluster(t, network{})
	tooLong, cut, content := c.must(0, c.reserve("alt", mbps)), c.must(0, c.reserve("bare", mbps)), c.must(0, c.reserve("alt", mbps))
	c.expect(call.Invalid, about(tooLong, call.Extend, lasting(3*hour)))
	c.setDown(mainLink, true)
	c.Run(time.Second)
	c.expect(call.Rejected, about(cut, call.Extend, lasting(2*hour)))
	c.expectParts(atomically(about(cut, call.Release), c.reserve("bare", mbps)), call.Aborted, call.Rejected)
	if c.release(0, tooLong, cut, content); c.node(0).Edge().Lapsed != 2 {
		t.Errorf("%d have lapsed", c.node(0).Edge().Lapsed)
	}
}

func TestTheRejectionOfABatchSaysWhatWasAskedFor(t *testing.T) {
	c := newCluster(t, network{main: "100Mbps"})
	batch := atomically(c.reserve("bare", 60*mbps), c.reserve("bare", 50*mbps))
	a := c.expectParts(patiently(batch), call.Aborted, call.Rejected)
	if asked := a.Part(1).Reservation; asked.ID != batch.Parts[1].ID || asked.Rate != 50*mbps {
		t.Errorf("it is about %+v", asked)
	}
}
