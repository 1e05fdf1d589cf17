package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// elect gives the link a new leader, which only the first edge finds.
func (l *link) elect() {
	l.allocator = Allocator{}
	for _, e := range l.edges {
		l.allocator.Await(l.now, e.node, e.ledger)
	}
	l.edges[0].owes = true
}

func TestALinkIsCalledFullOnlyOnceAnUnheardEdgeHasHadItsTime(t *testing.T) {
	l := newLink(t, 10*unit.Gbps, 2)
	e, r := l.edges[0], Request{ID: 1, Rate: l.capacity - unit.Mbps}
	l.run(time.Second)
	l.elect()
	for ends := l.now.Add(reportWait); l.now < ends; l.run(e.RetryAfter()) {
		if v := l.reserve(e, r); v != Short {
			t.Fatalf("verdict %d while the other edge may yet report", v)
		}
	}
	if v := l.reserveTwice(e, r.Rate); v != NoRoom {
		t.Errorf("verdict %d beside a silent edge's quota", v)
	}
}

func TestSharersThatDoNotRunKeepNoRoomFromThoseThatDo(t *testing.T) {
	l := newLink(t, 100*unit.Gbps, 2)
	l.absent = 98
	l.fill(l.edges[1], 92*unit.Gbps)
	first := func(i int) float64 { return map[bool]float64{true: 600}[i == 0] }
	l.offer(5*time.Second, 300*tick, first)
	l.resetCounts()
	if l.offer(20*time.Second, 300*tick, first); l.edges[0].wrongly > 0 {
		t.Errorf("%d false rejects, with %d kbps in the pool", l.edges[0].wrongly, l.pool)
	}
}
