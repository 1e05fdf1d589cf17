package intake

import (
	"testing"
	"time"
)

func TestAStrangerMakesWayWhateverItIsDoing(t *testing.T) {
	for _, tenants := range []int{0, 2} {
		l, dial := listenAmong(t, 3, tenants)
		var conns [3]*Conn
		for i := range conns {
			dial()
			conns[i] = must(l.Accept())
			t.Cleanup(func() { _ = conns[i].Close() })
		}
		conns[0].Join(partyAmong(tenants))
		conns[1].BeginWork()
		conns[2].BeginWork()
		if l.leastNeeded(sinceStart()+time.Minute) != conns[1] {
			t.Errorf("among %d tenants, the oldest stranger does not make way", tenants)
		}
	}
}
