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

// ExpectRelief follows the sessions on a link whose capacity or limit has just been lowered, and that carries nothing else.
// They must fit within two ttls and a margin, unless the first of several classes is too much by itself. Only the least important may end, and no more of those than is needed.
func (c *Cluster) ExpectRelief(sessions []*Session, limits []unit.Kbps, capacity unit.Kbps, margin time.Duration) {
	rank := func(s *Session) int {
		place, _ := c.Plan().ClassNamed(s.Class)
		return place
	}
	those := func(are func(*Session) bool) []*Session {
		return slices.DeleteFunc(slices.Clone(sessions), func(s *Session) bool { return !are(s) })
	}
	exempt := func(s *Session) bool { return len(c.Plan().Classes) > 1 && rank(s) == 0 }
	var largest unit.Kbps
	var ttl time.Duration
	edges := map[unit.NodeID]bool{}
	for _, s := range sessions {
		largest, ttl, edges[s.Edge] = max(largest, s.Rate), max(ttl, s.ttl), true
	}
	from := make([][]*Session, max(len(c.Plan().Classes), 1)) // The sessions of each class and all later ones.
	room := make([]unit.Kbps, len(from))
	for r := range from {
		from[r], room[r] = those(func(s *Session) bool { return rank(s) >= r }), capacity
	}
	copy(room, limits)
	room[0] = max(room[0], c.Carried(those(exempt)))
	// spare is the least that is free of the link and of the limits that bind a class.
	spare := func(rank int) unit.Kbps {
		least := call.MaxRate
		for r := range rank + 1 {
			least = min(least, room[r]-c.Carried(from[r]))
		}
		return least
	}
	if !c.Await(2*ttl+margin, 10*time.Millisecond, func() bool { return spare(len(from)-1) >= 0 }) {
		c.Check.Fail(check.WrongWay, "sessions still carry %d kbps too much after two ttls of %v", -spare(len(from)-1), ttl)
	}
	fitAt := c.Now() - 10*time.Millisecond
	c.Run(ttl + margin)

	for _, s := range those(func(s *Session) bool { return len(s.RefusedAt) > 0 || !c.Lives(s) }) {
		sparedAndLesser := func(other *Session) bool {
			return other.Group == "" && c.Lives(other) && len(other.RefusedAt) == 0 && rank(other) > rank(s)
		}
		switch {
		case exempt(s):
			c.Check.Fail(check.WrongWay, "%s on n%d is of the first class, and has given way", s.ID, s.Edge)
		case len(s.ResumedAt) > 0 && s.ResumedAt[0] < fitAt:
			c.Check.Fail(check.WrongWay, "%s on n%d was refused at %v and renewed at %v, before the link fitted at %v", s.ID, s.Edge, s.RefusedAt[0], s.ResumedAt[0], fitAt)
		case !c.Lives(s) && spare(rank(s)) > unit.Kbps(len(edges))*largest: // Each edge may round its share up to a whole reservation.
			c.Check.Fail(check.WrongWay, "%s on n%d has given way, and its class has %d kbps to spare", s.ID, s.Edge, spare(rank(s)))
		case slices.ContainsFunc(sessions, sparedAndLesser):
			c.Check.Fail(check.WrongWay, "%s on n%d is of class %s, and has given way before a lesser class", s.ID, s.Edge, s.Class)
		}
	}
}
