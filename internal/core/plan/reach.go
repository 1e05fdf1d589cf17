package plan

import (
	"time"

	"headroom/internal/core/unit"
)

// EarlierReach is Reach, without the greater limits of earlier versions once those have lapsed.
// The time is the earliest that it may be now, or zero if that is unknown.
func (p *Plan) EarlierReach(earliest unit.Time) time.Duration {
	if p.ReachEnds != 0 && earliest > p.ReachEnds {
		return p.MaxTTL + p.Lease
	}
	return p.Reach
}

// HasUndatedReach reports whether an earlier version had greater limits, and nothing says when those lapse.
func (p *Plan) HasUndatedReach() bool { return p.ReachEnds == 0 && p.Reach > p.MaxTTL+p.Lease }
