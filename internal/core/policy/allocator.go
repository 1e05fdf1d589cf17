package policy

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// Allocator shares out one link's free capacity. The zero Allocator is ready to use; a new leader
// starts with one.
//
// Tell it of every edge that holds quota, then call Allocate before the next message could leave.
// Call Allocate too when the Books change, and at the time it last named. It counts its own grants
// into each edge's quota; call Assume if quota changes in any way that it was not told of.
//
// Allocate looks only at the edges that are waiting, and at all of them only in a rebalance pass.
type Allocator struct {
	edges   []*edgeState
	byNode  map[unit.NodeID]*edgeState
	regions map[string]*region
	queue   []*edgeState // heard since the last Allocate, or waiting for the pool
	senior  *edgeState   // its retry is served first; nil unless one has waited too long
	traffic
	sums

	link    linkState
	stirred bool // there is more to see to than routine reports
	passes
	roll

	orders  []Order
	ordered []*edgeState
}

// Assume notes an edge whose quota no other can have, such as one that has gone silent.
// All of its quota counts as used, and it gets no orders.
func (a *Allocator) Assume(node unit.NodeID, quota unit.Kbps) {
	s := a.edge(node)
	a.count(s, -1)
	*s = edgeState{node: node, index: s.index, quota: quota, used: quota, queued: s.queued}
	a.count(s, 1)
	if s == a.senior {
		a.senior = nil
	}
	a.stirred = true
}

// Hear takes an edge's line, also the first one after a check-in. quota is the ledger's figure,
// after this line's return and with every grant ordered so far. If urgent, the next Allocate has an
// Order for the edge.
func (a *Allocator) Hear(now unit.Mono, node unit.NodeID, sig Signal, used, quota unit.Kbps, urgent bool) {
	s := a.edge(node)
	a.bias.learn(now, sig.Timing.AfterRequest.Count, a.claimed)
	a.count(s, -1)
	a.learn(now, &sig)
	s.answer = s.answer || urgent || !s.live
	a.stirred = a.stirred || s.answer || s.recalled
	s.live, s.recalled, s.polled, s.heardAt, s.fade = true, false, false, now, 1
	s.need, s.wanted, s.boosted, s.unheard = 0, 0, 0, 0
	s.hinted, s.hintCut, sig.Hints = 0, HintCut{}, saneHints(sig.Hints)
	s.quota, s.used, s.signal = quota, min(sane(used), quota), sig
	if unrenewed := max(sane(s.bounds.Unrenewed)-sane(sig.Want), 0); unrenewed != s.unrenewed {
		s.unrenewed, a.stirred = unrenewed, true
	}
	s.curve.reset()
	s.appraised = false // that waits until the Books are known
	a.count(s, 1)
	if !s.queued {
		s.queued, a.queue = true, append(a.queue, s)
	}
}

// Remove forgets an edge whose quota has gone: reclaimed, fenced or retired.
func (a *Allocator) Remove(node unit.NodeID) {
	a.Assume(node, 0)
	at, last := a.byNode[node].index, a.edges[len(a.edges)-1]
	a.edges[at], last.index = last, at
	a.edges = slices.Delete(a.edges, len(a.edges)-1, len(a.edges))
	delete(a.byNode, node)
}

// Allocate appends what to send to orders, at most one for each edge, and says when to call it
// again if nothing happens. sharers is how many edges have a path over the link, heard or not.
// The grants add up to no more than the pool.
func (a *Allocator) Allocate(now unit.Mono, b Books, sharers int, orders []Order) ([]Order, unit.Mono) {
	l := &a.link
	wasFull := l.full
	b.Pool += l.lendable
	a.stirred = a.stirred || max(b.Pool, 0) != l.pool || b.Capacity != l.capacity || b.Owed > 0
	l.capacity, l.pool, l.free = b.Capacity, max(b.Pool, 0), a.Free(b)
	l.unfenced = max(b.Capacity-b.Fenced, 0)
	l.sharers = max(sharers, len(a.edges), 1)
	rollAt := a.callRoll(now)
	l.hoped = max(l.unfenced-a.taken+a.unheard, 0) - l.free
	l.audited = now.Sub(a.auditedAt) <= stale
	l.setFloor(a.common)
	a.weighReadiness()
	a.bias.prompt = l.free < promptRequests*a.common.Large*unit.Kbps(l.sharers)
	for _, s := range a.queue {
		a.weighWant(s)
	}
	if a.senior != nil {
		a.weighNeed(now, a.senior)
	}
	for _, s := range a.queue {
		if !s.live {
			continue
		}
		if !s.appraised {
			a.reappraise(s, s.fade)
		}
		a.weighNeed(now, s)
	}
	for _, s := range a.queue {
		a.weighHints(now, s)
	}
	a.refreshIfDue(now)
	a.settle()
	eased := wasFull && !l.full
	if !a.stirred && !eased {
		return orders, rollAt // so an idle link stays silent
	}

	a.orders = orders
	next := a.rebalanceIfDue(now, a.serve()+b.Owed, eased)
	a.stirred = next != unit.Never
	for _, s := range a.ordered {
		s.ordered = false
	}
	orders, a.orders, a.ordered = a.orders, nil, a.ordered[:0]
	return orders, min(next, rollAt)
}

func (a *Allocator) reappraise(s *edgeState, fade float64) {
	a.count(s, -1)
	s.fade, s.boost, s.retain = fade, boost{}, 0
	s.appraise(&a.traffic, &a.link)
	a.count(s, 1)
	if l := &a.link; !l.brimming && l.price.grade > 0 {
		// A boost costs an ask and a return. Keeping what is freed saves a return, an ask and its answer.
		s.retain = a.clumps.bestRetention(&s.curve, &s.demand, l.price, 3*l.cost)
		b := a.clumps.bestBoost(&s.curve, s.demand.refill, s.signal.Timing.Burst, l.price, 2*l.cost)
		if b.size > 0 && s.curve.stock(l.price)+b.size > a.advise(s).Keep {
			s.boost = b
		}
	}
}

// serve answers the queue from the pool: retries first, then hints, then whoever has most use for more.
// It returns how much the pool lacked.
func (a *Allocator) serve() (short unit.Kbps) {
	l := &a.link
	for _, s := range a.queue {
		if s.lacks() > 0 && l.pool > 0 {
			a.tell(s, min(s.lacks(), l.pool), Quiet)
		}
	}
	for _, s := range a.queue {
		if s.hinted > 0 && s.lacksForHints() > 0 && l.pool > 0 {
			a.tell(s, min(s.lacksForHints(), l.pool), Quiet)
		}
	}
	if l.pool > 0 {
		slices.SortStableFunc(a.queue, neediestFirst)
	}
	waiting := a.queue[:0]
	for _, s := range a.queue {
		s.queued = false
		if !s.live {
			continue
		}
		advice := a.advise(s)
		lack := max(advice.Keep-s.spare(), 0)
		if !advice.Scarce && !l.brimming && s.spare() >= advice.Low && lack < min(advice.Keep/16, kbps(sliver*s.demand.mean)) {
			lack = 0 // A band drifts as rates fade, and such a crumb is not worth a commit. Where slack is scarce, it may complete a request's.
		}
		switch {
		case s.answer || s.ordered || a.starved(s, advice) && l.pool >= min(lack, kbps(s.demand.mean/2)):
			a.tell(s, min(lack, l.pool), Quiet)
		case s.misled(advice), s.underratesRoom(advice), l.sharers == 1 && s.spare() > advice.High: // Nobody else would recall it.
			a.tell(s, 0, Quiet)
		}
		wanting := s.lacksForHints() > 0 || a.starved(s, advice)
		if wanting {
			short += advice.Low - s.spare()
		}
		if wanting || s.signal.Least > s.need-s.wanted || s.signal.Want > 0 || s.unrenewed > 0 || s.hintCut.Class > 0 { // room may yet turn up
			s.queued, waiting = true, append(waiting, s)
		}
	}
	clear(a.queue[len(waiting):])
	a.queue = waiting
	return short
}

func neediestFirst(x, y *edgeState) int {
	return cmp.Compare(y.curve.gradeAt(y.spare()), x.curve.gradeAt(x.spare()))
}

// starved reports whether an edge's slack is so far below its band that it should get more unasked.
func (a *Allocator) starved(s *edgeState, advice Advice) bool {
	spare := s.spare()
	if spare >= advice.Low {
		return false
	}
	farAbove := int(s.curve.gradeAt(spare)) > int(a.link.price.grade)+2*gradesPerE
	return farAbove && spare < advice.Low/2 || spare < a.loanTo(s) || a.link.worthSending(s, spare, advice.Low)
}

// tell orders a line for an edge, or adds to the one that it has.
func (a *Allocator) tell(s *edgeState, grant unit.Kbps, send Urgency) {
	if !s.ordered {
		s.ordered, s.order = true, len(a.orders)
		a.orders, a.ordered = append(a.orders, Order{Node: s.node}), append(a.ordered, s)
	}
	a.countUnsaid(s, -1)
	s.quota += grant
	a.link.pool -= grant
	s.told = Advice{} // So nothing of its own is unsaid, as the sums now have it.
	s.told, s.answer, s.recalled = a.advise(s), false, s.recalled || send == Urgent
	a.countUnsaid(s, 1)
	a.noteSpread(s)
	o := &a.orders[s.order]
	o.Grant, o.Send, o.Advice = o.Grant+grant, max(o.Send, send), s.told
	o.Advice.Trim = s.recalled // this line may overtake the recall, or replace it
}

func (a *Allocator) edge(node unit.NodeID) *edgeState {
	s := a.byNode[node]
	if s == nil {
		if a.byNode == nil {
			a.byNode = map[unit.NodeID]*edgeState{}
		}
		s = &edgeState{node: node, index: int32(len(a.edges))}
		a.byNode[node], a.edges = s, append(a.edges, s)
	}
	return s
}
