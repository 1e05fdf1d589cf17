package policy

import (
	"math/bits"
	"time"

	"headroom/internal/core/unit"
)

// comebacks remembers between which levels demand has come back within steadyGap of leaving. A fall through those
// is a pause in steady demand. A fall through others is the end of a peak, whatever was drawn before it.
type comebacks struct {
	level unit.Kbps // Demand is this far above where it began.
	rise  periods   // This is the comeback that is under way.
	spans []span    // for each power of two in size, so that churn does not displace a feed
}

// span has the levels between which such comebacks have lain, and the size of the latest.
type span struct{ foot, top, size unit.Kbps }

// ask notes a first try, made when demand had lately fallen by vacated.
func (c *comebacks) ask(now unit.Mono, rate, vacated unit.Kbps, window time.Duration) {
	for i := range c.spans { // What has stayed away for too long is not steady any more.
		c.spans[i].top = min(c.spans[i].top, c.level+vacated)
	}
	c.rise.age(now, window)
	if back := min(rate, vacated); back > 0 {
		c.rise.newer += back
		size := bits.Len64(uint64(c.rise.sum()))
		for len(c.spans) <= size {
			c.spans = append(c.spans, span{})
		}
		next := span{foot: c.level + back - c.rise.sum(), top: c.level + back, size: c.rise.sum()}
		if was := c.spans[size]; was.top > was.foot {
			next.foot, next.top = min(next.foot, was.foot), max(next.top, was.top)
		}
		c.spans[size] = next
	}
	c.level += rate
}

func (c *comebacks) end(rate unit.Kbps) {
	c.level -= rate
	c.rise.take(rate)
}

// within is the most of any one comeback that a fall to the present level has undone.
func (c *comebacks) within(fall unit.Kbps) (most unit.Kbps) {
	for _, s := range c.spans {
		most = max(most, min(min(s.top, c.level+fall)-max(s.foot, c.level), s.size))
	}
	return most
}
