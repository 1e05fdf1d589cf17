package clock

import "headroom/internal/core/unit"

// NotBefore takes the news that another process of this edge has already acted on a time. Now
// stands still at that time until the clock has caught up.
func (c *Clock) NotBefore(t unit.Time) { c.now = max(c.now, t) }
