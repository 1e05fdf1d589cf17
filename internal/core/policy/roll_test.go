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
