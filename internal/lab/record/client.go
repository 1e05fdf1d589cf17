package record

import (
	"strconv"
	"time"

	"headroom/internal/core/call"
)

// This file is what real and simulated clients have in common: how a request becomes a call, and
// how answers and events become the record.

// homes is how many owners share the requests that have one.
const homes = 1000

// ownerOf gives an owner to each request that has a class or a group. A plain request stays plain.
func (r *Record) ownerOf(i uint32) string {
	if terms := r.Terms.At(r.Requests[i].Terms); terms.Class == "" && terms.Group == "" {
		return ""
	}
	return "home-" + strconv.Itoa(int(i%homes))
}

// Reserve returns the call for a request's latest try, once Send has noted it.
func (r *Record) Reserve(i uint32, id string) call.Request {
	q := &r.Requests[i]
	terms := r.Terms.At(q.Terms)
	c := call.Request{
		Op: call.Reserve, ID: id, Path: r.Network.Paths[q.Path].Name, Rate: q.Rate, TTL: q.TTL,
		Class: terms.Class, Group: terms.Group, Owner: r.ownerOf(i),
	}
	if len(terms.Fallbacks) > 0 {
		c.Options = append(make([]call.Option, 0, 1+len(terms.Fallbacks)), call.Option{Rate: q.Rate})
	}
	for _, f := range terms.Fallbacks {
		c.Options = append(c.Options, call.Option{Path: f.Path, Rate: f.Rate})
	}
	if r.Adapts(q) {
		c.Op, c.Sequence, c.Options = call.Ensure, 1, []call.Option{{Rate: q.Rate}, {Rate: r.Lowest}}
	}
	switch {
	case q.Standing():
	case q.Retried:
		c.Wait = r.Wait
	case r.TopologyWait > 0:
		c.Wait, c.Selective = r.TopologyWait, true
	}
	return c
}

// RetryDelay is how long a client lets pass before its retry, given what the edge advised.
func (h *Header) RetryDelay(advised time.Duration) time.Duration {
	if h.Wait > 0 {
		return 0
	}
	return advised
}

// Reply reads the answer to a request's Reserve or Extend.
func (h *Header) Reply(q *Request, a *call.Answer) Reply {
	reply := Reply{Outcome: a.Outcome, Link: NoLink}
	switch a.Outcome {
	case call.OK:
		place, ok := h.place(q, &a.Reservation)
		reply.Expires, reply.Placement, reply.Misplaced = a.Reservation.Expires.Sub(h.Start), place, !ok
	case call.Rejected:
		reply.Reason, reply.Link = a.Reason, h.linkNamed(q, a.Link)
	}
	return reply
}

// NoteRead adds the answer to a Get.
func (r *Record) NoteRead(i uint32, sent, answered time.Duration, a *call.Answer) {
	q, found := &r.Requests[i], &a.Reservation
	read := Read{Sent: sent, Answered: answered, Request: i, Outcome: a.Outcome, Unconfirmed: found.Unconfirmed}
	if terms := r.Terms.At(q.Terms); a.Outcome == call.OK {
		read.Altered = !r.mayHold(q, sent, found.Rate) || r.Network.classOf(found.Class) != r.Network.classOf(terms.Class) || found.Group != terms.Group || found.Owner != r.ownerOf(i)
	}
	r.Reads = append(r.Reads, read)
}

// classOf returns the class that a name stands for. A request without one is in the last.
func (n *Network) classOf(name string) string {
	if name == "" && len(n.Classes) > 0 {
		return n.Classes[len(n.Classes)-1]
	}
	return name
}

// Hear notes one of a request's events.
func (r *Record) Hear(i uint32, now time.Duration, ev *call.Event) {
	q := &r.Requests[i]
	place, ok := r.place(q, &ev.Reservation)
	if !ok {
		q.Notes |= Misplaced
	}
	if first := q.Notes&HeardAdmitted == 0; first != (ev.Kind == call.Admitted) || q.Notes&HeardEnded != 0 {
		q.Notes |= HeardOutOfOrder
	}
	switch ev.Kind {
	case call.Admitted:
		q.Notes |= HeardAdmitted
	case call.Released, call.Expired, call.Dropped:
		q.Notes |= HeardEnded
	case call.Moved, call.Stranded:
		r.Moves = append(r.Moves, Move{Stated: ev.At.Sub(r.Start), Heard: now, Request: i, Protected: place.Protected, Stranded: ev.Kind == call.Stranded})
	}
}

// Move is an event that told a client that a reservation had changed its route, or was stranded on it.
type Move struct {
	Stated    time.Duration // by the edge's calendar
	Heard     time.Duration
	Request   uint32
	Protected bool // the route that it is on from then
	Stranded  bool
}
