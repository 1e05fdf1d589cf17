package clock

import (
	"cmp"
	"math/rand/v2"
	"time"

	"headroom/internal/core/unit"
)

// memoPeriod is how old a Memo may grow. An older one would only make Lead a little longer.
const memoPeriod = time.Second

// Memo is what a trusted clock leaves for the next process of the same boot, so that a node which
// restarts while it is cut off still knows the time. The zero Memo says nothing.
type Memo struct {
	At           unit.Mono `pb:"1"`
	Origin       unit.Time `pb:"2"`
	Wall         unit.Time `pb:"3"`
	Lowest       unit.Time `pb:"4"`
	AgreedAt     unit.Mono `pb:"5"`
	AgreedOrigin unit.Time `pb:"6"`
	Rate         Rate      `pb:"7"`
}

// Memo changes when Trusted does or either clock is set, and otherwise once in a memoPeriod.
func (c *Clock) Memo() Memo { return c.memo }

func (c *Clock) updateMemo() {
	switch {
	case !c.vouches():
		c.memo = Memo{}
	case c.memo.Origin == 0, c.mono.Sub(c.memo.At) >= memoPeriod, c.origin.Sub(c.memo.Origin).Abs() > creep, c.memo.Lowest.Sub(c.lowest) > creep:
		c.memo = Memo{At: c.mono, Origin: c.origin, Wall: c.wall, Lowest: c.lowest, AgreedAt: c.agreed.at, AgreedOrigin: c.agreed.origin, Rate: c.meter.rate}
	}
}

// Resume is New for a process that follows another in the same boot. The clock goes on from the
// other's last Memo, as if that process had only been paused.
func Resume(now unit.Instant, floor unit.Time, m Memo, rng *rand.Rand) *Clock {
	c := New(now, floor, rng)
	if m == (Memo{}) || m.At > now.Mono {
		return c
	}
	// An earlier release noted no agreement in a cluster of one, whose drift then counts from the boot.
	c.agreed, c.adopted, c.trusted = agreement{m.AgreedAt, cmp.Or(m.AgreedOrigin, m.Origin)}, true, c.plausible(m.Origin)
	c.mono, c.origin, c.settled, c.lowest = m.At, m.Origin, m.Wall, m.Lowest
	c.meter.rate = m.Rate
	c.Advance(now)
	return c
}
