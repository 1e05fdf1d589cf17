package peer

import (
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestAHalfWhosePortRefusesIsReportedAtOnce(t *testing.T) {
	c := newCluster(t, 2)
	c.nodes[0].Close()
	c.nodes[1].SetPlan(c.changed(func(nodes []plan.Node) []plan.Node {
		nodes[0].Standby, nodes[1].StandbyOf = new(unit.NodeID(1)), new(unit.NodeID(0))
		return nodes
	}))
	c.nodes[1].Send(0, &wire.Mirrored{})
	if from := next(t, c.nodes[1].hangUps); from != 0 {
		t.Errorf("node %d was said to have refused", from)
	}
}

// halves returns two nodes that are connected. The standby has called before its edge had the plan that names it.
func halves(t *testing.T) (leader, standby *testNode) {
	c := newCluster(t, 2)
	leader, standby = c.nodes[0], c.nodes[1]
	paired := c.changed(func(nodes []plan.Node) []plan.Node {
		nodes[0].Standby, nodes[1].StandbyOf = new(unit.NodeID(1)), new(unit.NodeID(0))
		return nodes
	})
	leader.SetPlan(c.changed(func(nodes []plan.Node) []plan.Node { return nodes[:1] }))
	standby.SetPlan(paired)
	standby.Send(0, &wire.Mirrored{})
	next(t, leader.arrivals)
	leader.SetPlan(paired)
	await(t, "the pumps had ended", func() bool { return !leader.link(1).busy() && !standby.link(0).busy() })
	return leader, standby
}

func mirror(n, bytes int) *wire.Mirror {
	return &wire.Mirror{SentAt: unit.Mono(n), Parts: []wire.Part{{Frame: disk.Frame{Data: make([]byte, bytes)}}}}
}

func TestHalvesWriteToEachOtherFromTheirOwnSteps(t *testing.T) {
	leader, standby := halves(t)
	for n := range 100 {
		if leader.Send(1, mirror(n, 100)); leader.link(1).busy() {
			t.Fatalf("frame %d was left to another goroutine", n)
		}
		next(t, standby.arrivals)
		if standby.Send(0, &wire.Mirrored{}); standby.link(0).busy() {
			t.Fatalf("acknowledgement %d was left to another goroutine", n)
		}
		next(t, leader.arrivals)
	}
}

func TestAHalfThatDoesNotReadHoldsUpNoStepAndLosesNoOrder(t *testing.T) {
	leader, standby := halves(t)
	sizes, sent := []int{1, pieceBytes - 100, 1000}, 0
	for ; !leader.link(1).busy(); sent++ { // The standby's reader stops once its arrivals are full.
		leader.Send(1, mirror(sent, sizes[sent%len(sizes)]))
	}
	for _, size := range []int{1, 5 * pieceBytes, 1} {
		leader.Send(1, mirror(sent, size))
		sent++
	}
	for want := range sent {
		if got, _ := next(t, standby.arrivals).message.(*wire.Mirror); got == nil || got.SentAt != unit.Mono(want) {
			t.Fatalf("frame %d of %d did not come in its turn", want, sent)
		}
	}
}

func TestAWriteThatFailsReportsTheOtherHalfGone(t *testing.T) {
	leader, _ := halves(t)
	l := leader.link(1)
	l.mu.Lock()
	l.conns[0].close() // Its reader hears nothing of that.
	l.mu.Unlock()
	leader.Send(1, mirror(0, 1))
	next(t, leader.hangUps)
}
