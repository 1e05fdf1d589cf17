package policy

import (
	"cmp"
	"math"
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
type Dealer struct {
	seats  []*seat // in order of arrival
	byNode map[unit.NodeID]*seat
	queue  []*seat // heard since the last Deal, or waiting for the pool
	common Sizes
	trip   time.Duration

	// Sums over the seats.
	market   market
	taken    unit.Kbps // used by those who answer, and all the quota of those who do not
	needs    unit.Kbps
	comfort  unit.Kbps
	turnover unit.Kbps
	asked    unit.Kbps
	live     int

	terms     terms
	sweptAt   unit.Mono
	auditedAt unit.Mono
	audit     bool
	lowPool   unit.Kbps // the least since the last sweep
	orders    []Order
	ordered   []*seat
	scratch   []*seat
}

// terms are what the link's state means for every sharer.
type terms struct {
	capacity, free, pool unit.Kbps
	reserve              unit.Kbps // what the pool should hold
	level                level
	full                 bool
	cost                 float64
	toll                 unit.Kbps
}

// Seat notes a sharer that holds quota and has not been heard: one that a new leader finds in the
// ledger, or one that has gone silent. All of its quota counts as used, and it gets no orders.
func (d *Dealer) Seat(node unit.NodeID, quota unit.Kbps) {
	s := d.seat(node)
	d.count(s, -1)
	*s = seat{node: node, quota: quota, used: quota, queued: s.queued}
	d.count(s, 1)
}

// Hear takes an edge's line, also the first one after a check-in. quota is the ledger's figure,
// after this line's return and with every grant ordered so far. If urgent, the next Deal has an
// Order for the edge.
func (d *Dealer) Hear(now unit.Mono, node unit.NodeID, sig Signal, used, quota unit.Kbps, urgent bool) {
	s := d.seat(node)
	d.count(s, -1)
	d.learn(sig.Sizes)
	d.trip = max(refillOf(sig.Refill), d.trip-d.trip/64)
	s.answer = s.answer || urgent || !s.live
	s.live, s.recalled, s.heardAt, s.fade, s.need = true, false, now, 1, 0
	s.quota, s.used, s.signal = quota, min(sane(used), quota), sig
	s.appraise(d.common)
	d.count(s, 1)
	d.enqueue(s)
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
	d.orders = orders
	t := &d.terms
	t.capacity, t.pool, t.free = b.Capacity, max(b.Pool, 0), max(b.Capacity-b.Fenced-d.taken, 0)
	for _, s := range d.queue {
		d.weighNeed(now, s)
	}
	since := now.Sub(d.sweptAt)
	routine := since > 250*time.Millisecond
	if routine {
		d.age(now)
	}
	wasFull := t.full
	d.settle(sharers)
	short := d.serve()

	next := unit.Never
	d.lowPool = min(d.lowPool, t.pool)
	grown := t.pool-d.lowPool > max(t.free/8, d.common.Usual/2) && t.pool > t.reserve
	if routine || short > 0 || t.pool < t.reserve/4 || grown || d.audit || wasFull && !t.full {
		// A sweep looks at every seat, so the more there are, the rarer it must be.
		if gap := time.Duration(len(d.seats)) * 10 * time.Microsecond; since < gap && wasFull == t.full {
			next = d.sweptAt.Add(gap)
		} else {
			d.sweep(now, short)
		}
	}
	for _, s := range d.ordered {
		s.order = 0
	}
	orders, d.orders, d.ordered = d.orders, nil, d.ordered[:0]
	return orders, next
}

// learn keeps up what requests on the link are like, for the edges that have seen few. A peak that
// all of them could not hold at once is left to the edge that saw it.
func (d *Dealer) learn(z Sizes) {
	c := &d.common
	if z.Samples >= min(c.Samples, remembered) {
		c.Samples, c.Mean, c.Usual, c.Large = z.Samples, sane(z.Mean), sane(z.Usual), sane(z.Large)
	}
	if z.Peak >= c.Peak && z.Peak <= d.terms.capacity/4/unit.Kbps(len(d.seats)) {
		c.Peak, c.PeakEvery = z.Peak, min(z.PeakEvery, era)
	}
}

// weighNeed decides how much to fetch for an edge's retries: nothing for a request that would
// not fit anyway, which would only strip the other edges.
func (d *Dealer) weighNeed(now unit.Mono, s *seat) {
	free, least := d.terms.free, sane(s.signal.Least)
	need := min(sane(s.signal.Need), max(least, free/2, s.slack()))
	switch {
	case now >= s.needEnds(d.trip):
		need = 0
	case least > free:
		need = 0
		// Edges keep quiet about what they free within their bands, so there may be room after all.
		d.audit = d.audit || s.answer && least < 3*free && d.terms.toll == 0 && now.Sub(d.auditedAt) > stale
	}
	d.needs += need - s.need
	s.need = need
}

// age discounts what was heard long ago.
func (d *Dealer) age(now unit.Mono) {
	d.common.Peak = 0
	for _, s := range d.seats {
		if s.signal.Sizes.Peak > d.common.Peak {
			d.learn(Sizes{Peak: s.signal.Sizes.Peak, PeakEvery: s.signal.Sizes.PeakEvery})
		}
	}
	for _, s := range d.seats {
		if !s.live {
			continue
		}
		d.weighNeed(now, s)
		fade := s.faded(now)
		if fade < 0.8*s.fade || s.signal.Sizes.Samples < remembered && s.demand.large < float64(d.common.Large) || s.demand.peak < float64(d.common.Peak) {
			d.count(s, -1)
			s.fade = fade
			s.appraise(d.common)
			d.count(s, 1)
		}
	}
}

// settle works out the terms.
func (d *Dealer) settle(sharers int) {
	t := &d.terms
	free, capacity := float64(t.free), float64(max(t.capacity, 1))
	// What is freed before the edges can be told must not take the link below the promised fill.
	soon := float64(d.turnover) * d.trip.Seconds() * 2
	swing := min(float64(sane(d.common.Large))*K.Swing, float64(d.turnover)) + math.Sqrt(soon*float64(sane(d.common.Large)))*K.Swing
	leave := min(0.04*capacity, 0.05*capacity-swing)
	if t.full {
		t.full = free < leave
	} else {
		t.full = free < leave*5/8
	}

	// The toll holds free capacity near the mark. One edge alone needs none, nor does a link on
	// which nothing ends, so either can be filled to the brim.
	mark := min(float64(d.comfort)-K.Comfort*float64(d.common.Large), float64(d.turnover)*K.TollT, K.TollCap/0.04*leave)
	t.toll = 0
	if end := min(2.5*mark, leave); t.full && free < end && d.live > 1 {
		even := min(float64(d.turnover)/float64(d.asked+1), 1)
		odds := even * free / mark
		if free > mark {
			odds = even + (1-even)*math.Pow((free-mark)/(end-mark), K.Pow)
		}
		if odds < 0.99 {
			typical := float64(sane(d.common.Mean)+sane(d.common.Large)) / 2
			t.toll = unit.Kbps(typical/-math.Log(max(odds, 0.01))) + 1
		}
	}

	budget := max(t.free-d.needs, 0)
	if unheard := sharers - len(d.seats); unheard > 0 {
		budget = unit.Kbps(float64(budget) * float64(len(d.seats)) / float64(sharers))
	}
	// The emptier the link, the more stays in the pool, for a surge or a very large request.
	share := K.Tight - (K.Tight-0.4)*min(free/capacity/0.3, 1)
	t.reserve = unit.Kbps(float64(budget) * K.Reserve)
	t.cost = K.Msg * math.Pow(K.FullMsg/K.Msg, min(max((0.045-free/capacity)/0.02, 0), 1))
	t.level = d.market.clear(budget-t.reserve, share, t.cost)
	t.reserve += unit.Kbps(t.level.width * d.market.sway * (1/share - 1))
}

// advise gives a seat's band under the present terms.
func (d *Dealer) advise(s *seat) Advice {
	t := &d.terms
	// A dead edge strands its slack, and one that lost its disk needs some pool to start again.
	limit := max(t.free/2, t.capacity/10, min(unit.Kbps(s.demand.peak), t.free*4/5))
	stock := min(s.ladder.stock(t.level), limit)
	half := min(t.level.width*s.ladder.sway, float64(t.capacity/8), float64(limit-stock))
	// Once a band is wide enough to be quiet, more slack is better spent below it, against a surge.
	below := unit.Kbps(half * half / (half + K.Below*s.demand.large) / 2)
	keep := stock + unit.Kbps(half)
	return Advice{
		Low: stock + below, Keep: keep, High: keep + unit.Kbps(half) - below,
		TooLarge: t.free + 1, Turnover: d.turnover, Full: t.full, Toll: t.toll, Trip: micros(d.trip),
	}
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
	if len(d.queue) > 1 && t.pool > 0 {
		slices.SortStableFunc(d.queue, func(a, b *seat) int {
			return cmp.Compare(b.ladder.gradeAt(b.spare()), a.ladder.gradeAt(a.spare()))
		})
	}
	waiting := d.queue[:0]
	for _, s := range d.queue {
		if s.queued = false; !s.live {
			continue
		}
		a := d.advise(s)
		lack := a.Keep - s.spare()
		switch {
		case s.answer || s.order > 0 || d.starved(s, a) && t.pool >= min(lack, unit.Kbps(s.demand.usual)/2):
			d.tell(s, min(max(lack, 0), t.pool), Quiet)
		case outdated(s.told, a):
			d.tell(s, 0, Quiet)
		}
		if s.spare() < 0 || d.starved(s, a) {
			short += a.Low - s.spare()
			s.queued = true
			waiting = append(waiting, s)
		}
	}
	clear(d.queue[len(waiting):])
	d.queue = waiting
	return short
}

// starved reports whether a seat's slack is so far below its band that a message is worth sending.
func (d *Dealer) starved(s *seat, a Advice) bool {
	spare := s.spare()
	return spare < a.Low && (spare < a.Low/2 && s.ladder.gradeAt(spare) > d.terms.level.grade+8 || s.ladder.risk(spare, a.Low) > K.Push*d.terms.cost*s.demand.requests)
}

// outdated reports whether an edge that has just spoken does so on terms that no longer hold.
func outdated(told, a Advice) bool {
	return a.High-a.Low > 2*(told.High-told.Low)+a.Low/4 || told.Full && !a.Full ||
		told.Toll > 0 && (a.Toll == 0 || a.Toll > told.Toll*3/2)
}

// tell orders a line for a seat, or adds to the one that it has.
func (d *Dealer) tell(s *seat, grant unit.Kbps, send Urgency) {
	if s.order == 0 {
		d.orders, d.ordered = append(d.orders, Order{Node: s.node}), append(d.ordered, s)
		s.order = len(d.orders)
	}
	o := &d.orders[s.order-1]
	s.quota += grant
	d.terms.pool -= grant
	s.told, s.answer = d.advise(s), false
	o.Grant, o.Send, o.Advice = o.Grant+grant, max(o.Send, send), s.told
	s.recalled = s.recalled || send == Urgent
	o.Advice.Trim = s.recalled
}

func (d *Dealer) enqueue(s *seat) {
	if !s.queued {
		s.queued = true
		d.queue = append(d.queue, s)
	}
}

func (d *Dealer) seat(node unit.NodeID) *seat {
	s := d.byNode[node]
	if s == nil {
		if d.byNode == nil {
			d.byNode = map[unit.NodeID]*seat{}
		}
		s = &seat{node: node}
		d.byNode[node] = s
		d.seats = append(d.seats, s)
	}
	return s
}

// count adds a seat to the sums, or takes it out.
func (d *Dealer) count(s *seat, sign unit.Kbps) {
	d.taken += sign * s.used
	if s.live {
		d.live += int(sign)
		d.needs += sign * s.need
		d.comfort += sign * s.comfort()
		d.asked += sign * s.asked()
		d.turnover += sign * s.turnover()
		d.market.add(&s.ladder, sign)
	}
}
