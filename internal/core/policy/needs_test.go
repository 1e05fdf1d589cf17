package policy

import (
	"testing"

	"headroom/internal/core/unit"
)

// The small request is held up by another link of its path.
func TestAPleaBesideASmallRetryKeepsNoSlack(t *testing.T) {
	l := newLink(t, 10*unit.Gbps, 3)
	pestered, other := l.edges[0], l.edges[1]
	l.fill(other, 2*unit.Gbps)
	l.fill(pestered, 7*unit.Gbps)
	large := Request{ID: 1, Rate: 7 * unit.Gbps}
	for try := range unit.Kbps(100) {
		l.reserve(pestered, Request{ID: l.rand.Uint64(), Rate: 9*unit.Gbps + try})
		pestered.Rejected(l.now, Request{ID: 2, Rate: unit.Mbps}, Fits, Short, 20*tick)
		if try == 50 {
			l.release(pestered, pestered.used)
		}
		if try > 50 && l.reserve(other, large) == Fits {
			return
		}
		l.run(20 * tick)
	}
	t.Errorf("the edge that is refused holds %d kbps", pestered.slack())
}
