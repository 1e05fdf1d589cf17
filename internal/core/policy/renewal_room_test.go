package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// A break fences all of an edge's quota, and its sessions must fit beside that up to a fill of 45%.
func TestASoleSharerLeavesRoomToRenewAtEveryFillUnderTheBound(t *testing.T) {
	l := newLink(t, 100*unit.Gbps, 1)
	e := l.edges[0]
	expectRoom := func() {
		t.Helper()
		l.run(time.Second)
		if quota := e.used + e.slack(); e.used < l.capacity*45/100 && quota > l.capacity*55/100 || e.wrongly > 0 {
			t.Errorf("it holds %d kbps and uses %d, after %d false rejects", quota, e.used, e.wrongly)
		}
	}
	for range 60 {
		l.fill(e, unit.Gbps)
		expectRoom()
	}
	for used := 59 * unit.Gbps; used > 0; used -= unit.Gbps {
		l.drain(e, used, tick)
		expectRoom()
	}
}
