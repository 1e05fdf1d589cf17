package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestACutOffEdgeWhoseSessionsComeAndGoKeepsWhatIsReleased(t *testing.T) {
	const size = 10 * unit.Mbps
	for _, quiet := range []time.Duration{0, 2 * time.Second} {
		l := newLink(t, 10*unit.Gbps, 5)
		for _, other := range l.edges[1:] {
			l.fill(other, 1250*unit.Mbps)
		}
		e := l.edges[0]
		for e.used < 3*unit.Gbps {
			for range 3 {
				l.reserveTwice(e, size)
			}
			l.release(e, size)
			l.release(e, size)
			l.run(40 * tick)
		}
		l.run(2 * hop)
		e.cut = true
		l.run(quiet)
		before := e.quota
		for e.used > 0 {
			l.release(e, size)
			l.run(2 * tick)
		}
		if e.quota != before {
			t.Errorf("%v into the cut, its quota went from %d to %d kbps", quiet, before, e.quota)
		}
	}
}
