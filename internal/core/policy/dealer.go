package policy

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// Dealer shares out one link's free capacity. The zero Dealer is ready to use; a new leader
// starts with one.
//
// Tell it of every sharer that holds quota, then call Deal before the next message could leave.
// Call Deal too when the Books change, and at the time it last named. It counts its own grants
// into each sharer's quota; call Seat if quota changes in any way that it was not told of.
//
// A Deal looks only at the sharers that are waiting, and at all of them only in a sweep.
type Dealer struct {
	seats  []*seat // in order of arrival
	byNode map[unit.NodeID]*seat
	queue  []*seat // heard since the last Deal, or waiting for the pool
	common Sizes   // what requests on this link are like
	census census
	trip   time.Duration
	sums

	terms   terms
	stirred bool // there is more to deal with than routine reports
	sweeping

	orders  []Order
	ordered []*seat
}

// Seat notes a sharer that holds quota and has not been heard: one that a new leader finds in the
// ledger, or one that has gone silent. All of its quota counts as used, and it gets no orders.
func (d *Dealer) Seat(node unit.NodeID, quota unit.Kbps) {
	s := d.seat(node)
	d.count(s, -1)
	*s = seat{node: node, quota: quota, used: quota, queued: s.queued}
	d.count(s, 1)
	d.stirred = true
}

// Hear takes an edge's line, also the first one after a check-in. quota is the ledger's figure,
// after this line's return and with every grant ordered so far. If urgent, the next Deal has an
// Order for the edge.
func (d *Dealer) Hear(now unit.Mono, node unit.NodeID, sig Signal, used, quota unit.Kbps, urgent bool) {
	s := d.seat(node)
	d.count(s, -1)
	d.learn(sig.Sizes)
	d.census.take(&s.sizes, sane(sig.Sizes.Sample))
	d.learnTrip(refillOf(sig.Refill))
	s.answer = s.answer || urgent || !s.live
	d.stirred = d.stirred || s.answer || s.recalled
	s.live, s.recalled, s.heardAt, s.fade, s.need = true, false, now, 1, 0
	s.quota, s.used, s.signal = quota, min(sane(used), quota), sig
	s.ladder, s.limit = ladder{}, 0 // it is appraised in the Deal, once the Books are known
	d.count(s, 1)
	if !s.queued {
		s.queued, d.queue = true, append(d.queue, s)
	}
}

// Leave forgets a sharer whose quota has gone: reclaimed, fenced or retired.
func (d *Dealer) Leave(node unit.NodeID) {
	d.Seat(node, 0)
	d.seats = slices.DeleteFunc(d.seats, func(s *seat) bool { return s.node == node })
	delete(d.byNode, node)
}

// Deal appends what to send to orders, at most one for each edge, and says when to call it again
// if nothing happens. sharers is how many edges have a path over the link, heard or not.
// The grants add up to no more than the pool.
func (d *Dealer) Deal(now unit.Mono, b Books, sharers int, orders []Order) ([]Order, unit.Mono) {
	t := &d.terms
	wasFull := t.full
	d.stirred = d.stirred || max(b.Pool, 0) != t.pool || b.Capacity != t.capacity
	t.capacity, t.pool, t.free = b.Capacity, max(b.Pool, 0), max(b.Capacity-b.Fenced-d.taken, 0)
	for _, s := range d.queue {
		if s.live && s.limit == 0 {
			d.reappraise(s, s.fade)
		}
		d.weighNeed(now, s)
	}
	routine := now.Sub(d.sweptAt) > sweepPeriod
	if routine {
		d.age(now)
	}
	d.settle(sharers)
	eased := wasFull && !t.full
	if !d.stirred && !eased {
		return orders, unit.Never // so an idle link stays silent
	}

	d.orders = orders
	short := d.serve()
	next := d.sweepIfDue(now, short, routine || eased)
	d.stirred = next != unit.Never
	for _, s := range d.ordered {
		s.order = 0
	}
	orders, d.orders, d.ordered = d.orders, nil, d.ordered[:0]
	return orders, next
}

// learn keeps up what requests on the link are like, for the edges that have seen few.
func (d *Dealer) learn(z Sizes) {
	if c := &d.common; z.Samples >= min(c.Samples, remembered) {
		c.Samples, c.Mean, c.Large = z.Samples, sane(z.Mean), sane(z.Large)
	}
	d.learnPeak(z)
}

// learnTrip leans toward the slower edges, but one that has stalled must not delay every retry.
func (d *Dealer) learnTrip(refill time.Duration) {
	switch {
	case d.trip == 0:
		d.trip = refill
	case refill > d.trip:
		d.trip += (min(refill, 3*d.trip) - d.trip) / 4
	default:
		d.trip += (refill - d.trip) / 8
	}
}

// learnPeak leaves a peak that the edges could not all hold at once to the one that saw it.
func (d *Dealer) learnPeak(z Sizes) {
	if c := &d.common; z.Peak > c.Peak && z.Peak <= d.terms.capacity/4/unit.Kbps(len(d.seats)) {
		c.Peak, c.PeakEvery = z.Peak, min(z.PeakEvery, era)
	}
}

// weighNeed decides how much to fetch for an edge's retries: nothing for a request that would
// not fit anyway, which would only strip the other edges.
func (d *Dealer) weighNeed(now unit.Mono, s *seat) {
	if now.Sub(s.heardAt) > 2*retryAfter(d.trip, d.trip)+longestGrace {
		s.signal.Need, s.signal.Least = 0, 0
	}
	free, least := d.terms.free, sane(s.signal.Least)
	need := min(sane(s.signal.Need), max(least, free/2, s.slack()))
	if least > free {
		need = 0
		// Edges keep quiet about what they free within their bands, so there may be room after all.
		d.audit = d.audit || s.answer && d.terms.toll == 0 && now.Sub(d.auditedAt) > stale
	}
	if s.signal.WantLeast <= free {
		need = min(need+sane(s.signal.Want), free)
	}
	d.needs += need - s.need
	s.need = need
}

// age discounts what was heard long ago.
func (d *Dealer) age(now unit.Mono) {
	d.common.Peak = 0
	for _, s := range d.seats {
		d.learnPeak(s.signal.Sizes)
	}
	for _, s := range d.seats {
		if !s.live {
			continue
		}
		d.weighNeed(now, s)
		if fade := s.faded(now); fade < 0.8*s.fade || s.outdated(d.common, &d.terms) {
			d.reappraise(s, fade)
		}
	}
}

func (d *Dealer) reappraise(s *seat, fade float64) {
	d.count(s, -1)
	s.fade = fade
	s.appraise(d.common, &d.census, &d.terms)
	d.count(s, 1)
}

// serve answers the queue from the pool: retries first, then whoever has most use for more.
// It returns how much the pool lacked.
func (d *Dealer) serve() (short unit.Kbps) {
	t := &d.terms
	for _, s := range d.queue {
		if lack := -s.spare(); lack > 0 && t.pool > 0 {
			d.tell(s, min(lack, t.pool), Quiet)
		}
	}
	if t.pool > 0 {
		slices.SortStableFunc(d.queue, neediestFirst)
	}
	waiting := d.queue[:0]
	for _, s := range d.queue {
		if s.queued = false; !s.live {
			continue
		}
		a := d.advise(s)
		lack := max(a.Keep-s.spare(), 0)
		switch {
		case s.answer || s.order > 0 || d.starved(s, a) && t.pool >= min(lack, kbps(s.demand.mean/2)):
			d.tell(s, min(lack, t.pool), Quiet)
		case s.misled(a):
			d.tell(s, 0, Quiet)
		}
		wanting := s.spare() < 0 || d.starved(s, a)
		if wanting {
			short += a.Low - s.spare()
		}
		if wanting || max(s.signal.Least, s.signal.WantLeast) > t.free { // room may yet turn up for its retry
			s.queued, waiting = true, append(waiting, s)
		}
	}
	clear(d.queue[len(waiting):])
	d.queue = waiting
	return short
}

func neediestFirst(a, b *seat) int {
	return cmp.Compare(b.ladder.gradeAt(b.spare()), a.ladder.gradeAt(a.spare()))
}

// starved reports whether a seat's slack is so far below its band that it should get more unasked.
func (d *Dealer) starved(s *seat, a Advice) bool {
	spare := s.spare()
	if spare >= a.Low {
		return false
	}
	farAbove := int(s.ladder.gradeAt(spare)) > int(d.terms.level.grade)+2*gradesPerE
	return farAbove && spare < a.Low/2 || d.terms.worthSending(s, spare, a.Low)
}

// tell orders a line for a seat, or adds to the one that it has.
func (d *Dealer) tell(s *seat, grant unit.Kbps, send Urgency) {
	if s.order == 0 {
		d.orders, d.ordered = append(d.orders, Order{Node: s.node}), append(d.ordered, s)
		s.order = len(d.orders)
	}
	s.quota += grant
	d.terms.pool -= grant
	s.told, s.answer, s.recalled = d.advise(s), false, s.recalled || send == Urgent
	o := &d.orders[s.order-1]
	o.Grant, o.Send, o.Advice = o.Grant+grant, max(o.Send, send), s.told
	o.Advice.Trim = s.recalled // this line may overtake the recall, or replace it
}

func (d *Dealer) seat(node unit.NodeID) *seat {
	s := d.byNode[node]
	if s == nil {
		if d.byNode == nil {
			d.byNode = map[unit.NodeID]*seat{}
		}
		s = &seat{node: node}
		d.byNode[node], d.seats = s, append(d.seats, s)
	}
	return s
}
