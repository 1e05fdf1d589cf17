package check_test

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestOnlyAReusedIDBeginsFarFromZeroAndOnlyBeforeItsBreaks(t *testing.T) {
	const successor = 1
	h := newHistory()
	h.plan.Nodes[0].Name, h.plan.Nodes[successor].Name = "edge", "other"
	founded := uint64(unit.IncarnationAt(h.Time()))
	if h.checker.MayBeginAt(successor, founded) {
		t.Error("an edge with an id of its own may begin at the time of its first start")
	}

	h.plan.Nodes[successor].Name = "edge"
	h.Run(time.Second)
	broke := unit.IncarnationAt(h.Time())
	h.checker.Excuse(successor)
	h.edge.Verdict, h.edge.Written = view.Broke, unit.Mark{Incarnation: broke}
	h.beginRun()
	h.checker.Stepped(h.Machines[successor], h)
	if !h.checker.MayBeginAt(successor, founded) {
		t.Error("an edge with a reused id may not begin at the time of its first start")
	}
	if h.checker.MayBeginAt(successor, uint64(broke)) {
		t.Error("an edge with a reused id may begin at a break, and tell of no gap")
	}
}
