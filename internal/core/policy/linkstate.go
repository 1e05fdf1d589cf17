package policy

import (
	"math"

	"headroom/internal/core/unit"
)

// Shares of a link's capacity that are free.
const (
	promised = 0.05  // with more than this free, a reject is a false one
	passed   = 0.047 // with less, the link is not about to fall back under the promised fill
	settled  = 0.045 // with less, it will not do so while a grant waits
	fullEnds = 0.04  // the steward's figures lag, so it keeps a margin
	fullFrom = 0.025
	roomy    = 0.3
)

// How many rejects it is worth risking to save one message. They cost little on a full link,
// where some request is going to be turned away in any case.
const (
	messageCost     = 1e-3
	fullMessageCost = 1
)

// roomySurges is stakes.surges on a roomy link. It falls to nothing at the promised fill, since
// a surge that passes that fill is not rejected falsely.
const roomySurges = 5e-4

// Slack is scarce while the free capacity would not leave so many large requests with each sharer.
const scarceRequests = 8

// linkState is what a link's figures mean for every edge.
type linkState struct {
	capacity, free, pool unit.Kbps
	sharers              int
	reserve              unit.Kbps // what the pool should hold
	floor                unit.Kbps // the slack that every edge gets, however quiet
	price                price
	cost                 float64 // of a message
	squeezed             bool    // a recall is taking back the segments at the margin
	full                 bool
	shed                 unit.Kbps
}

// between is how far x is along the way from one figure to another, from 0 to 1.
func between(x, from, to float64) float64 { return min(max((x-from)/(to-from), 0), 1) }

func (l *linkState) freeShare() float64 { return float64(l.free) / float64(max(l.capacity, 1)) }

// setFloor gives every edge the link's largest request while half of the free capacity covers
// that, as it does up to the promised fill on a link that is not thin. With more room, the floor
// rises to the largest request for which the link would not be thin, whether or not one has come.
func (l *linkState) setFloor(common Sizes) {
	half := l.free / 2 / unit.Kbps(l.sharers)
	notThin := kbps(promised*float64(l.capacity)) / 2 / unit.Kbps(l.sharers)
	l.floor = min(notThin, max(half-notThin, 0)/2)
	for _, size := range []unit.Kbps{common.Large, common.Peak} {
		if size <= half && l.freeShare() > fullEnds {
			l.floor = max(l.floor, size)
		}
	}
}

// settle works out the price. The part of the sharers that have not been heard stays in the pool.
func (a *Allocator) settle() {
	l := &a.link
	a.settleFull()

	budget := kbps(float64(l.free-a.needs-a.boosts) * float64(len(a.edges)) / float64(l.sharers))
	free := l.freeShare()
	l.cost = messageCost * math.Pow(fullMessageCost/messageCost, between(free, (promised+fullEnds)/2, fullFrom))
	// On a tight link, capacity in the pool admits nobody. On a roomy one it serves a surge or a
	// very large request without a recall, but is of no use to an edge that is cut off.
	share := 0.9 - 0.2*between(free, 0, roomy)
	room := between(free, promised, roomy)
	l.price = a.market.clear(budget, stakes{l.cost, roomySurges * room * room, share})
	l.reserve = kbps(l.price.spread * (1/share - 1))
	if l.sharers == 1 {
		l.reserve = 0 // the edge offers its pool unasked
	}
}

// settleFull decides whether the link is full, and how it sheds.
//
// Left alone, the edges of a full link would each keep what their own clients free, and the
// busiest would win whatever came loose. Under one central counter, every request has the same
// odds for its size, and they fall exponentially with size. Shedding gives those odds, set so
// that the edges together admit what they free. That keeps a little capacity free, so the bands
// stay wide enough to be quiet.
func (a *Allocator) settleFull() {
	l := &a.link
	free, capacity := float64(l.free), float64(l.capacity)
	large, turnover := float64(a.common.Large), float64(a.turnover)

	// What is freed before the edges can be told must not take the link below the promised fill.
	// A link too small or too lively for that is never called full.
	soon := turnover * a.trip.Seconds()
	ends := min(fullEnds*capacity, promised*capacity-min(large, turnover)-soon-math.Sqrt(2*soon*large))
	from := ends * fullFrom / fullEnds
	l.full, l.shed = free < from || l.full && free < ends, 0

	// Shedding holds free capacity near the mark. One edge alone needs none, nor does a link on
	// which little ends, so either can be filled to the brim.
	mark := min(float64(a.comfort)-comfortRequests*large, turnover-8*large, from)
	ends = min(2.5*mark, ends)
	if !l.full || free >= ends || a.live < 2 {
		return
	}
	even := min(turnover/float64(a.asked+1), 1)
	past := between(free, mark, ends)
	if odds := even*min(free/mark, 1) + (1-even)*past*past; odds < 0.99 {
		typical := (float64(a.common.Mean) + large) / 2 // weighted by bandwidth
		l.shed = kbps(typical/-math.Log(max(odds, 0.01))) + 1
	}
}

// limit is the most slack that an edge is given, retries aside. A dead edge strands its slack, and
// one that has lost its disk needs some pool to start again.
func (l *linkState) limit(d *demand) unit.Kbps {
	if l.sharers == 1 {
		return l.free
	}
	return max(l.free/2, l.capacity/10, min(kbps(d.peak), l.free*4/5))
}

// advise gives an edge's band at the present price.
func (a *Allocator) advise(s *edgeState) Advice {
	l := &a.link
	advice := Advice{
		Boost: s.boost.size, Linger: micros(s.boost.linger), Retain: micros(s.retain),
		TooLarge: min(a.roomFor(s), l.free) + 1, Promised: l.free - kbps(passed*float64(l.capacity)), Turnover: a.turnover, Trip: micros(a.trip),
		Scarce:  !l.full && l.sharers > 1 && float64(l.free) < scarceRequests*s.demand.large*float64(l.sharers),
		Refused: s.refused, Full: l.full, Shed: l.shed,
	}
	if l.sharers == 1 {
		advice.Low, advice.Keep, advice.High = l.soleBand(s)
		advice.Boost, advice.AskFirst = 0, true
		return advice
	}
	limit := l.limit(&s.demand)
	var reach unit.Kbps
	if !l.squeezed {
		spared := l.pool - l.reserve
		if !s.answer {
			spared -= l.free / 32 // this much is soon taken by answers, which cost no further message
		}
		reach = s.spare() + max(spared, 0)
	}
	stock := min(s.curve.stock(l.price, reach), limit)
	room := float64(min(max(l.capacity/8-s.floor, 0), limit-stock))
	half := min(l.price.half(&s.curve), room)
	// An idle edge may wake, so its buffer is that of one a little busy, at the pool's expense.
	requests := max(s.curve.requests, a.market.requests/float64(a.live)/3)
	buffer := min(l.price.buffer*requests, room-half)
	// Keep is half and the buffer above the stock. What lies below Low serves a surge, and what lies
	// within the band saves messages, which is worth less the wider the band is.
	below := half*half/(half+12*s.demand.large)/2 + 0.75*buffer
	advice.Low, advice.Keep = stock+kbps(below), stock+kbps(half+buffer)
	advice.High = 2*advice.Keep - advice.Low
	return advice
}

// soleBand is the band of a link's only sharer, whose slack no other edge could use. The pool keeps
// a quarter of what is free, with which the edge starts again if a lost disk fences the rest. It
// gives that up too when the edge's requests are so large that they could need it.
func (l *linkState) soleBand(s *edgeState) (low, keep, high unit.Kbps) {
	free, peak := max(l.free-s.need, 0), kbps(s.demand.peak)
	if keep = free - free/4; 2*peak > keep {
		return 0, free, free + l.capacity/16
	}
	return max(free/2, peak), keep, free + max(free/2, l.capacity/16)
}

// worthSending reports whether raising an edge's slack between two figures prevents enough rejects,
// before its next request would bring that anyway, to be worth a message.
func (l *linkState) worthSending(s *edgeState, from, to unit.Kbps) bool {
	return s.curve.risk(from, to) > l.cost*s.demand.requests
}
