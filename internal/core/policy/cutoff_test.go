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

func TestACutOffEdgeOfATightLinkLosesOnlyAFewReleasesOfItsFirstSecond(t *testing.T) {
	const size = 10 * unit.Mbps
	for quiet, want := range map[time.Duration]unit.Kbps{100 * tick: 4 * size, time.Second: 0} {
		var e Estimator
		now, used := unit.Mono(time.Hour), 100*size
		e.Admitted(now, Request{Rate: size})
		e.Signal(now, used)
		e.Advised(now, Advice{TooLarge: unit.Gbps, Scarce: true}, 2*hop)
		e.Review(now, used, 0)
		now = now.Add(quiet)
		var slack, lost unit.Kbps
		for ; used > 0; used -= size {
			e.Freed(now, size)
			back := e.Review(now, used-size, slack+size).Return
			slack, lost = slack+size-back, lost+back
		}
		if lost != want {
			t.Errorf("%v into the cut, it handed back %d kbps; want %d", quiet, lost, want)
		}
	}
}
