package policy

import (
	"math"

	"headroom/internal/core/unit"
)

// linkState is what a link's figures mean for every edge.
type linkState struct {
	capacity, free, pool unit.Kbps
	unfenced             unit.Kbps // the capacity less the fences
	lendable             unit.Kbps // as in MayLend
	hoped                unit.Kbps // so much more may turn out to be free
	audited              bool      // the edges have lately been asked for their figures
	sharers              int
	reserve              unit.Kbps // what the pool should hold
	floor                unit.Kbps // the slack that every edge gets, however quiet
	ready                readiness
	lean                 unit.Kbps // the most slack that its edges should hold together
	price                price
	cost                 float64 // of a message
	fullness
}

// between is how far x is along the way from one figure to another, from 0 to 1.
func between(x, from, to float64) float64 { return min(max((x-from)/(to-from), 0), 1) }

func (l *linkState) freeShare() float64 { return float64(l.free) / float64(max(l.capacity, 1)) }

// shortOfPromise goes from 0 on a link that is about to pass the promised fill to 1 on one that is not.
func (l *linkState) shortOfPromise() float64 {
	return between(l.freeShare(), nearPromise, farFromPromise)
}

// setFloor gives every edge the link's largest request while half of the free capacity covers
// that, as it does up to the promised fill on a link that is not thin. With more room, the floor
// rises to the largest request for which the link would not be thin, whether or not one has come.
func (l *linkState) setFloor(common Sizes) {
	half := l.free / 2 / unit.Kbps(l.sharers)
	notThin := kbps(promised*float64(l.capacity)) / 2 / unit.Kbps(l.sharers)
	l.floor = min(notThin, max(half-notThin, 0)/2)
	for _, size := range []unit.Kbps{common.Large, common.Peak} {
		if size <= half && l.freeShare() > sheddingEnds {
			l.floor = max(l.floor, size)
		}
	}
}

// settle works out the price.
func (a *Allocator) settle() {
	l := &a.link
	a.settleFull()

	budget := kbps(float64(l.free-a.needs-a.hints.total-a.boosts-max(a.loanable()-l.lendable, 0)) * a.dealtShare())
	free := l.freeShare()
	l.cost = messageCost * math.Pow(fullMessageCost/messageCost, between(free, fullEnds, sheddingBegins))
	// On a tight link, capacity in the pool admits nobody. On a roomy one it serves a surge or a
	// very large request without a recall, but is of no use to an edge that is cut off.
	share := 1 - tightPool - (roomyPool-tightPool)*between(free, 0, roomy)
	room := between(free, promised, roomy)
	st := stakes{l.cost, roomySurges * room * room, share}
	l.price, l.lean = a.market.clear(budget, st), a.leanSlack()
	if lean := kbps(float64(l.lean) * a.dealtShare()); lean < budget {
		a.trimToLean(lean, st)
	}
	l.reserve = kbps(l.price.spread * (1/share - 1))
	if l.sharers == 1 {
		l.reserve = 0 // the edge offers its pool unasked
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
		Boost: a.boostFor(s), Linger: micros(s.boost.linger), Retain: micros(s.retain),
		Declined: s.need < sane(s.signal.Need)+sane(s.signal.Want), Served: s.need, Hints: s.hintCut,
		TooLarge: min(a.roomFor(s), l.free) + a.hopeFor(s) + 1, Promised: l.free + l.hoped + a.cushions - kbps(passed*float64(l.capacity)), Turnover: a.turnover, Trip: micros(a.trip),
		Scarce:  !l.brimming && l.sharers > 1 && float64(l.free) < scarceRequests*s.demand.large*float64(l.sharers),
		Refused: s.refused, Full: l.full, Rationed: l.rationed, Shed: l.toll,
	}
	if l.sharers == 1 {
		advice.Low, advice.Keep, advice.High = l.soleBand(s)
		a.lend(s, &advice)
		advice.Boost, advice.Floor = 0, s.used+advice.Keep // That band is worked out for this quota.
	} else {
		advice.Low, advice.Keep, advice.High = a.sharedBand(s)
		a.lend(s, &advice)
	}
	s.bound(&advice)
	return advice
}

func (a *Allocator) sharedBand(s *edgeState) (low, keep, high unit.Kbps) {
	l, at := &a.link, a.priceIn(s.region)
	limit := l.limit(&s.demand)
	stock := min(s.curve.stock(at), limit)
	room := float64(min(max(l.capacity/8-s.floor, 0), limit-stock))
	half := min(at.half(&s.curve), room)
	buffer := min(at.buffer*max(s.curve.requests, a.leastRequests()), room-half)
	// Keep is half and the buffer above the stock. What lies below Low serves a surge, and what lies
	// within the band saves messages, which is worth less the wider the band is.
	below := half*half/(half+12*s.demand.large)/2 + 0.75*buffer
	low, keep = stock+kbps(below), stock+kbps(half+buffer)
	return low, keep, 2*keep - low
}

// leastRequests is the rate by which an idle edge gets its buffer, at the pool's expense, since it may wake.
func (a *Allocator) leastRequests() float64 { return a.market.requests / float64(a.live) / 3 }

// worthSending reports whether raising an edge's slack between two figures prevents enough rejects,
// before its next request would bring that anyway, to be worth a message.
func (l *linkState) worthSending(s *edgeState, from, to unit.Kbps) bool {
	return s.curve.risk(from, to) > l.cost*s.demand.requests
}
