package policy

import (
	"math"

	"headroom/internal/core/unit"
)

// Shares of a link's capacity that are free.
const (
	promised = 0.05 // with more than this free, a reject is a false one
	fullEnds = 0.04 // the steward's figures lag, so it keeps a margin
	fullFrom = 0.025
	roomy    = 0.3
)

// How many rejects it is worth risking to save one message. They cost little on a full link,
// where some request is going to be turned away in any case.
const (
	messageCost     = 5e-4
	fullMessageCost = 1
)

// roomySurges is stakes.surges on a roomy link. It falls to nothing at the promised fill, since
// a surge that passes that fill is not rejected falsely.
const roomySurges = 5e-4

// terms are what the link's state means for every sharer.
type terms struct {
	capacity, free, pool unit.Kbps
	reserve              unit.Kbps // what the pool should hold
	level                level
	cost                 float64 // of a message
	full                 bool
	toll                 unit.Kbps
}

// between is how far x is along the way from one figure to another, from 0 to 1.
func between(x, from, to float64) float64 { return min(max((x-from)/(to-from), 0), 1) }

// settle works out the terms. sharers counts those not yet heard too, and their part stays in the pool.
func (d *Dealer) settle(sharers int) {
	t := &d.terms
	d.settleFull()

	budget := max(t.free-d.needs, 0)
	if sharers > len(d.seats) {
		budget = kbps(float64(budget) * float64(len(d.seats)) / float64(sharers))
	}
	free := float64(t.free) / float64(max(t.capacity, 1))
	t.cost = messageCost * math.Pow(fullMessageCost/messageCost, between(free, (promised+fullEnds)/2, fullFrom))
	// On a tight link, capacity in the pool admits nobody. On a roomy one it serves a surge or a
	// very large request without a recall.
	share := 0.9 - 0.5*between(free, 0, roomy)
	room := between(free, promised, roomy)
	t.level = d.market.clear(budget, stakes{t.cost, roomySurges * room * room, share})
	t.reserve = kbps(t.level.spread * (1/share - 1))
}

// settleFull decides whether the link is full, and its toll.
//
// Left alone, the edges of a full link would each keep what their own clients free, and the
// busiest would win whatever came loose. Under one central counter, every request has the same
// odds for its size, and they fall exponentially with size. The toll gives those odds, set so
// that the edges together admit what they free. That keeps a little capacity free, so the bands
// stay wide enough to be quiet.
func (d *Dealer) settleFull() {
	t := &d.terms
	free, capacity := float64(t.free), float64(t.capacity)
	large, turnover := float64(d.common.Large), float64(d.turnover)

	// What is freed before the edges can be told must not take the link below the promised fill.
	// A link too small or too lively for that is never called full.
	soon := turnover * d.trip.Seconds()
	ends := min(fullEnds*capacity, promised*capacity-min(large, turnover)-soon-math.Sqrt(2*soon*large))
	from := ends * fullFrom / fullEnds
	t.full, t.toll = free < from || t.full && free < ends, 0

	// The toll holds free capacity near the mark. One edge alone needs none, nor does a link on
	// which little ends, so either can be filled to the brim.
	mark := min(float64(d.comfort)-comfortRequests*large, turnover-8*large, from)
	ends = min(2.5*mark, ends)
	if !t.full || free >= ends || d.live < 2 {
		return
	}
	even := min(turnover/float64(d.asked+1), 1)
	past := between(free, mark, ends)
	if odds := even*min(free/mark, 1) + (1-even)*past*past; odds < 0.99 {
		typical := (float64(d.common.Mean) + large) / 2 // weighted by bandwidth
		t.toll = kbps(typical/-math.Log(max(odds, 0.01))) + 1
	}
}

// limit is the most slack that an edge is given, retries aside. A dead edge strands its slack, and
// one that has lost its disk needs some pool to start again.
func (t *terms) limit(d *demand) unit.Kbps {
	return max(t.free/2, t.capacity/10, min(kbps(d.peak), t.free*4/5))
}

// advise gives a seat's band under the present terms.
func (d *Dealer) advise(s *seat) Advice {
	t := &d.terms
	limit := t.limit(&s.demand)
	stock := min(s.ladder.stock(t.level), limit)
	room := float64(min(t.capacity/8, limit-stock))
	half := min(t.level.half(&s.ladder), room)
	// An idle edge may wake, so it is covered as if it were a little busy, at the pool's expense.
	requests := max(s.ladder.requests, d.market.requests/float64(d.live)/3)
	cover := min(t.level.cover*requests, room-half)
	// Keep is half and cover above the stock. What lies below Low serves a surge, and what lies
	// within the band saves messages, which is worth less the wider the band is.
	below := half*half/(half+12*s.demand.large)/2 + 0.75*cover
	low, keep := stock+kbps(below), stock+kbps(half+cover)
	return Advice{
		Low: low, Keep: keep, High: 2*keep - low,
		TooLarge: t.free + 1, Turnover: d.turnover, Trip: micros(d.trip), Full: t.full, Toll: t.toll,
	}
}

// worthSending reports whether raising a seat's slack between two figures prevents enough rejects
// to be worth a message.
func (t *terms) worthSending(s *seat, from, to unit.Kbps) bool {
	return s.ladder.risk(from, to) > t.cost*s.demand.requests
}
