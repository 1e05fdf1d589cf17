package quota

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// Streams is a set of groups, each with its highest rate. It must not change once it is in a Stake.
type Streams struct{ rates map[usage.Group]unit.Kbps }

// Add returns how much a member adds to the sum of the rates.
func (s *Streams) Add(group usage.Group, rate unit.Kbps) (more unit.Kbps) {
	if s.rates == nil {
		s.rates = map[usage.Group]unit.Kbps{}
	}
	more = max(rate-s.rates[group], 0)
	s.rates[group] += more
	return more
}

// overlay is the streams of several moves onto one link, which needs each of them only once.
type overlay struct {
	sets map[*Streams]struct{}
	sum  unit.Kbps // Zero until it has been worked out.
}

func (o *overlay) replace(was, is *Streams) {
	if was == is {
		return
	}
	delete(o.sets, was)
	if o.sum = 0; is == nil {
		return
	}
	if o.sets == nil {
		o.sets = map[*Streams]struct{}{}
	}
	o.sets[is] = struct{}{}
}

// once limits the sum of the moves' loads to what they need together.
func (o *overlay) once(l usage.Load) usage.Load {
	if len(o.sets) < 2 {
		return l
	}
	if o.sum == 0 {
		var all Streams
		for set := range o.sets {
			for group, rate := range set.rates {
				o.sum += all.Add(group, rate)
			}
		}
	}
	return usage.Load{Plain: l.Plain, Streams: min(l.Streams, o.sum)}
}
