package rig

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// Session is a caller that renews one reservation as the Go client does: when a third of its time has gone, and after a refusal ever sooner.
type Session struct {
	Edge unit.NodeID
	call.Reservation
	RefusedAt []time.Duration // Each run of refusals for want of room began then,
	ResumedAt []time.Duration // and was ended by a renewal then.

	ttl    time.Duration
	closed bool
}

func (s *Session) sharesStream(o *Session) bool {
	return s.Group != "" && o.Group == s.Group && o.Edge == s.Edge
}

// OpenSession reserves with a wait, and renews from some moment within the usual time on. It returns nil if the request is refused.
func (c *Cluster) OpenSession(edge unit.NodeID, r call.Request) (s *Session) {
	r.Op, r.ID, r.Wait = call.Reserve, fmt.Sprint("session", c.Rand.Uint64()), time.Second
	answered := false
	c.Ask(edge, r, func(a *call.Answer) {
		if answered = true; a.Outcome == call.OK {
			s = &Session{Edge: edge, Reservation: a.Reservation, ttl: r.TTL}
			c.After(time.Duration(c.Rand.Int64N(int64(r.TTL/3))), func() { c.renew(s) })
		}
	})
	c.Await(2*r.Wait, time.Millisecond, func() bool { return answered })
	return s
}

// Lives reports whether a session's reservation has yet to end.
func (c *Cluster) Lives(s *Session) bool { return !s.closed && s.Expires > c.Time() }

// HangUp releases sessions.
func (c *Cluster) HangUp(sessions ...*Session) {
	for _, s := range sessions {
		s.closed = true
		c.Ask(s.Edge, call.Request{Op: call.Release, ID: s.ID}, nil)
	}
}

func (c *Cluster) renew(s *Session) {
	if !c.Lives(s) {
		return
	}
	jittered := func(d time.Duration) time.Duration { return d - time.Duration(c.Rand.Float64()*float64(d)/5) }
	pause := func() time.Duration {
		return jittered(min(max(s.Expires.Sub(c.Time())/4, 20*time.Millisecond), 2*time.Second))
	}
	settled := false
	next := func(after time.Duration) {
		if !settled {
			settled = true
			c.After(after, func() { c.renew(s) })
		}
	}
	c.After(time.Second, func() { next(0) })
	c.Ask(s.Edge, call.Request{Op: call.Extend, ID: s.ID, TTL: s.ttl}, func(a *call.Answer) {
		switch refused := len(s.RefusedAt) > len(s.ResumedAt); {
		case a.Outcome == call.OK && refused:
			s.ResumedAt = append(s.ResumedAt, c.Now())
		case (a.Reason == call.LinkFull || a.Reason == call.Kept) && !refused:
			s.RefusedAt = append(s.RefusedAt, c.Now())
		}
		if a.Outcome != call.OK {
			next(pause())
			return
		}
		s.Reservation = a.Reservation
		next(jittered(a.Left / 3))
	})
}

// Carried is what the live ones of some sessions take of a link that they all cross.
func (c *Cluster) Carried(sessions []*Session) (sum unit.Kbps) {
	type stream struct {
		edge  unit.NodeID
		group string
	}
	streams := map[stream]unit.Kbps{}
	for _, s := range sessions {
		switch key := (stream{s.Edge, s.Group}); {
		case !c.Lives(s):
		case s.Group == "":
			sum += s.Rate
		case s.Rate > streams[key]:
			sum, streams[key] = sum+s.Rate-streams[key], s.Rate
		}
	}
	return sum
}

// bound is a link's capacity or a limit on it.
type bound struct {
	first  int // It binds the classes from this rank on.
	room   unit.Kbps
	overAt time.Duration // It was last seen to be exceeded then, or never.
}

// crowd is the sessions on a link, and the room that they have there.
type crowd struct {
	*Cluster
	sessions []*Session
	bounds   []bound
}

func (c *crowd) rank(s *Session) int {
	place, _ := c.Plan().ClassNamed(s.Class)
	return place
}

// free is what some sessions would leave of a bound, if all classes after a rank left.
func (c *crowd) free(b bound, sessions []*Session, rank int) unit.Kbps {
	return b.room - c.Carried(slices.DeleteFunc(slices.Clone(sessions), func(s *Session) bool { return c.rank(s) < b.first || c.rank(s) > rank }))
}

// wouldFit reports whether a session could live beside those of its own class and the more important ones.
func (c *crowd) wouldFit(s *Session) bool {
	revived := *s
	revived.Expires = unit.Time(unit.Never)
	without := slices.DeleteFunc(slices.Clone(c.sessions), func(o *Session) bool { return o == s })
	with, rank := append(slices.Clip(without), &revived), c.rank(s)
	return !slices.ContainsFunc(c.bounds, func(b bound) bool { return c.free(b, with, rank) < min(c.free(b, without, rank), c.rounding(rank)) })
}

// hadToGiveWay reports whether a session would not fit. A group gives way as one, with its lesser members.
func (c *crowd) hadToGiveWay(s *Session) bool {
	return slices.ContainsFunc(c.sessions, func(o *Session) bool {
		takesIt := o == s || s.sharesStream(o) && c.rank(o) <= c.rank(s)
		return takesIt && !c.wouldFit(o)
	})
}

// rides reports whether a session shares its stream with a more important class.
func (c *crowd) rides(s *Session) bool {
	return slices.ContainsFunc(c.sessions, func(o *Session) bool { return s.sharesStream(o) && c.rank(o) < c.rank(s) })
}

// rounding is how much of a class may give way in vain. That is nothing if the steward knows what the end of each session would free,
// and otherwise one session of each edge. It does not know if that depends on another class.
func (c *crowd) rounding(rank int) (sum unit.Kbps) {
	depends := slices.ContainsFunc(c.sessions, func(s *Session) bool { return s.Group != "" && c.rank(s) == rank && c.rides(s) })
	if !depends {
		return 0
	}
	largest := map[unit.NodeID]unit.Kbps{}
	for _, s := range c.sessions {
		more := max(s.Rate-largest[s.Edge], 0)
		sum, largest[s.Edge] = sum+more, largest[s.Edge]+more
	}
	return sum
}

// refusedAt reports whether a session's last answer by some moment was a refusal.
func (s *Session) refusedAt(at time.Duration) bool {
	by := func(times []time.Duration) int { n, _ := slices.BinarySearch(times, at+1); return n }
	return by(s.RefusedAt) > by(s.ResumedAt)
}

// stayingAt returns live copies of the sessions that stood unrefused at some moment. A group's refusal takes its lesser members too.
func (c *crowd) stayingAt(at time.Duration) (staying []*Session) {
	for _, s := range c.sessions {
		takesIt := func(o *Session) bool {
			return (o == s || s.sharesStream(o) && c.rank(o) <= c.rank(s)) && o.refusedAt(at)
		}
		if len(s.RefusedAt) == 0 || !slices.ContainsFunc(c.sessions, takesIt) {
			revived := *s
			revived.Expires = unit.Time(unit.Never)
			staying = append(staying, &revived)
		}
	}
	return staying
}

// hasSurplusFor reports whether a session that was renewed at some moment could be pardoned, and fitted a bound beside all that stayed.
func (c *crowd) hasSurplusFor(s *Session, b bound, at time.Duration) bool {
	return s.Group == "" && c.Plan().Allows(plan.MendedFeatures) && c.free(b, c.stayingAt(at), plan.MaxClasses) >= 0
}

// fits reports whether the sessions are within every bound, and notes which they exceed.
func (c *crowd) fits() bool {
	fits := true
	for i, b := range c.bounds {
		if c.free(b, c.sessions, plan.MaxClasses) < 0 {
			c.bounds[i].overAt, fits = c.Now(), false
		}
	}
	return fits
}

// ExpectRelief follows the sessions on a link whose capacity or limits have just been lowered. They must fit within two ttls and a margin,
// unless the first of several classes is too much by itself. None may end that would fit if the lesser classes left,
// and one that was refused may be renewed while an excess lasts only if all that are not refused then fit that bound.
func (c *Cluster) ExpectRelief(sessions []*Session, limits []unit.Kbps, capacity unit.Kbps, margin time.Duration) {
	const step = 10 * time.Millisecond
	k := &crowd{Cluster: c, sessions: sessions, bounds: []bound{{room: capacity}}}
	for rank, limit := range limits {
		if limit < k.bounds[len(k.bounds)-1].room {
			k.bounds = append(k.bounds, bound{first: rank, room: limit})
		}
	}
	several := len(c.Plan().Classes) > 1
	for i, b := range k.bounds {
		if several {
			k.bounds[i].room -= min(k.free(b, sessions, 0), 0)
		}
	}
	var mustGive [plan.MaxClasses]bool
	for rank := range mustGive {
		mustGive[rank] = slices.ContainsFunc(k.bounds, func(b bound) bool { return k.free(b, sessions, rank) < 0 })
	}
	var ttl time.Duration
	for _, s := range sessions {
		ttl = max(ttl, s.ttl)
	}
	if !c.Await(2*ttl+margin, step, k.fits) {
		c.Check.Fail(check.WrongWay, "sessions still carry too much after two ttls of %v", ttl)
	}
	c.Run(ttl + margin)
	for _, s := range sessions {
		resumedEarly := func(b bound) bool {
			crowds := func(at time.Duration) bool { return b.overAt >= at && !k.hasSurplusFor(s, b, at) }
			return b.first <= k.rank(s) && slices.ContainsFunc(s.ResumedAt, crowds)
		}
		switch {
		case len(s.RefusedAt) == 0 && c.Lives(s):
		case !mustGive[k.rank(s)]:
			c.Check.Fail(check.WrongWay, "%s on n%d has given way, though its class %q need not", s.ID, s.Edge, s.Class)
		case slices.ContainsFunc(k.bounds, resumedEarly):
			c.Check.Fail(check.WrongWay, "%s on n%d was refused at %v and renewed at %v, while the excess lasted and with no surplus for it", s.ID, s.Edge, s.RefusedAt, s.ResumedAt)
		case !k.hadToGiveWay(s):
			c.Check.Fail(check.WrongWay, "%s on n%d was refused, though its %d kbps fit beside its class %q and those before it", s.ID, s.Edge, s.Rate, s.Class)
		}
	}
}
