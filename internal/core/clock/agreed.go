package clock

import "headroom/internal/core/unit"

// AgreedAt returns when a peer last confirmed the time. A freeze since then would not have been noticed.
func (c *Clock) AgreedAt() unit.Mono { return c.agreed.at }

// Passed is the latest time that both of the machine's clocks have reached. It trails Now once that has followed the wall
// clock well ahead of the monotonic one since a peer last confirmed it, as either may be the one that runs true.
func (c *Clock) Passed() unit.Time {
	if c.agreed.origin == 0 {
		return c.now
	}
	return c.now.Add(-max(0, c.origin.Sub(c.agreed.origin)-jump))
}
