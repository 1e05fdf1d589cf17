package clock

import "headroom/internal/core/unit"

// AgreedAt returns when a peer last confirmed the time. A freeze since then would not have been noticed.
func (c *Clock) AgreedAt() unit.Mono { return c.agreed.at }
