package rig

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/call"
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

// crowd is the sessions on a link, and the room that they have there.
type crowd struct {
	*Cluster
	sessions []*Session
	room     []unit.Kbps // by rank, for that class and all later ones
}

func (c *crowd) rank(s *Session) int {
	place, _ := c.Plan().ClassNamed(s.Class)
	return place
}

func (c *crowd) carriedBy(first, last int) unit.Kbps {
	return c.Carried(slices.DeleteFunc(slices.Clone(c.sessions), func(s *Session) bool { return c.rank(s) < first || c.rank(s) > last }))
}

// spare is the least that would be free of the link and of the limits that bind a class, if all later classes left.
func (c *crowd) spare(rank int) unit.Kbps {
	least := call.MaxRate
	for first := range rank + 1 {
		least = min(least, c.room[first]-c.carriedBy(first, rank))
	}
	return least
}

// ExpectRelief follows the sessions on a link whose capacity or limits have just been lowered. They must fit within two ttls and a margin,
// unless the first of several classes is too much by itself. Only the least important may end, and no more of those than is needed.
func (c *Cluster) ExpectRelief(sessions []*Session, limits []unit.Kbps, capacity unit.Kbps, margin time.Duration) {
	const step = 10 * time.Millisecond
	k := &crowd{c, sessions, slices.Repeat([]unit.Kbps{capacity}, max(len(c.Plan().Classes), 1))}
	last := len(k.room) - 1
	if copy(k.room, limits); last > 0 {
		k.room[0] = max(k.room[0], k.carriedBy(0, 0))
	}
	var mustGive []bool
	for rank := range k.room {
		mustGive = append(mustGive, k.spare(rank) < 0)
	}
	var ttl time.Duration
	largest := map[unit.NodeID]unit.Kbps{}
	for _, s := range sessions {
		ttl, largest[s.Edge] = max(ttl, s.ttl), max(largest[s.Edge], s.Rate)
	}
	var rounding unit.Kbps // Each edge may round its share up to a whole reservation.
	for _, rate := range largest {
		rounding += rate
	}

	overAt := make([]time.Duration, len(k.room)) // The link or a limit was last seen to be exceeded then, or never.
	fits := func() bool {
		for first, room := range k.room {
			if k.carriedBy(first, last) > room {
				overAt[first] = c.Now()
			}
		}
		return k.spare(last) >= 0
	}
	if !c.Await(2*ttl+margin, step, fits) {
		c.Check.Fail(check.WrongWay, "sessions still carry %d kbps too much after two ttls of %v", -k.spare(last), ttl)
	}
	c.Run(ttl + margin)
	for _, s := range sessions {
		switch rank := k.rank(s); {
		case len(s.RefusedAt) == 0 && c.Lives(s):
		case !mustGive[rank]:
			c.Check.Fail(check.WrongWay, "%s on n%d has given way, though its class %q need not", s.ID, s.Edge, s.Class)
		case len(s.ResumedAt) > 0 && slices.Max(overAt[:rank+1]) >= s.ResumedAt[0]:
			c.Check.Fail(check.WrongWay, "%s on n%d was refused at %v and renewed at %v, while the excess lasted", s.ID, s.Edge, s.RefusedAt[0], s.ResumedAt[0])
		case !c.Lives(s) && k.spare(rank) > rounding:
			c.Check.Fail(check.WrongWay, "%s on n%d has given way, and its class has %d kbps to spare", s.ID, s.Edge, k.spare(rank))
		}
	}
}
