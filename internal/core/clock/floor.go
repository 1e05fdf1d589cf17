package clock

import "headroom/internal/core/unit"

// NotBefore takes the news that another process of this edge has already acted on a time. Now
// stands still at that time until the clock has caught up. One that is far behind may have been frozen.
func (c *Clock) NotBefore(t unit.Time) {
	if c.now = max(c.now, t); !c.plausible(c.origin) {
		c.trusted = false
		c.askAfresh()
		c.decide()
		c.tick()
	}
}
