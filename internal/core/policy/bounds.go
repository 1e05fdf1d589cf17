package policy

import "headroom/internal/core/unit"

// This file bounds slack by what it costs the other edges when its holder goes dark. It is then frozen until its horizon.

// Bounds is what a steward knows of an edge beside its demand. The zero Bounds limits nothing.
type Bounds struct {
	// Region names the edges that may go dark with this one. It is empty if that is all of the link's sharers.
	Region string
	// Spendable is the most of the link that the other links of its paths let it use, or zero if they let it use all.
	Spendable unit.Kbps
	// Overdrawn says that it uses more than its quota, so that a grant of less than its want would admit nobody.
	Overdrawn bool
	// Unrenewed is the use that a break has restored, and that has no quota yet.
	Unrenewed unit.Kbps
	// Cushion is the part of what it reports as used that is only kept for the more important classes.
	Cushion unit.Kbps
}

// region is the sum of the curves of the edges that may go dark together.
type region struct {
	edges, sway, requests float64
	spread                unit.Kbps // They were last told to keep this much above their stock.
}

// Bound sets an edge's bounds. Call it before each Hear.
func (a *Allocator) Bound(node unit.NodeID, b Bounds) {
	s := a.edge(node)
	if b.Region != s.bounds.Region {
		a.count(s, -1)
		s.region = a.region(b.Region)
		a.count(s, 1)
	}
	if s.live {
		a.cushions += b.Cushion - s.bounds.Cushion
	}
	s.bounds = b
}

func (a *Allocator) region(name string) *region {
	if name != "" && a.regions[name] == nil {
		if a.regions == nil {
			a.regions = map[string]*region{}
		}
		a.regions[name] = new(region)
	}
	return a.regions[name]
}

// add counts an edge, or with a sign of -1 takes it out.
func (r *region) add(s *edgeState, sign unit.Kbps) {
	if times := float64(sign); r != nil {
		r.edges, r.spread = r.edges+times, r.spread+sign*s.spread
		r.sway, r.requests = max(r.sway+times*s.curve.sway, 0), max(r.requests+times*s.curve.requests, 0)
	}
}

// priceIn narrows a region's bands and buffers in proportion, until they take no more than their part of the link.
// The stock below them stays, since it prevents false rejects under steady demand.
func (a *Allocator) priceIn(r *region) price {
	at := a.link.price
	if r == nil {
		return at
	}
	spread := at.width*r.sway + at.buffer*(r.requests+r.edges*a.leastRequests())
	if most := regionSpread * float64(a.link.capacity); spread > most {
		at.width, at.buffer = at.width*most/spread, at.buffer*most/spread
	}
	return at
}

func (a *Allocator) spreadOf(s *edgeState, advice Advice) unit.Kbps {
	return max(advice.Keep-s.curve.stock(a.link.price), 0)
}

// noteSpread counts what an edge has just been told against its region.
func (a *Allocator) noteSpread(s *edgeState) {
	if r := s.region; r != nil {
		spread := a.spreadOf(s, s.told)
		r.spread, s.spread = r.spread+spread-s.spread, spread
		a.glutted = a.glutted || a.holdsTooMuch(r)
	}
}

func (a *Allocator) holdsTooMuch(r *region) bool {
	return r != nil && float64(r.spread) > redrawAt*regionSpread*float64(a.link.capacity)
}

// trimRegions recalls the bands that were dealt before other edges of their region got busy. A quiet edge never asks for a new one.
func (a *Allocator) trimRegions() {
	for _, s := range a.edges {
		if s.live && a.holdsTooMuch(s.region) && float64(s.spread) > redrawAt*float64(a.spreadOf(s, a.advise(s))) {
			a.volunteer(s, 0, Urgent)
		}
	}
	a.glutted = a.unasked > mostUnasked
}

// bound lowers an edge's band to what it could spend.
func (s *edgeState) bound(advice *Advice) {
	spendable := s.bounds.Spendable
	switch {
	case s.insolvent():
		advice.Low, advice.Keep, advice.Boost = 0, 0, 0
	case spendable == 0, s.signal.OffPath:
	case s.used > spendable: // Its reservations have yet to follow their paths.
	case s.used+s.need+advice.Keep < spendable:
		advice.High = min(advice.High, spendable)
	default:
		advice.Keep, advice.Boost = max(spendable-s.used-s.need, 0), 0
		advice.Low, advice.High = min(advice.Low, advice.Keep), min(advice.High, spendable)
		if s.quota >= spendable { // It has nothing more to ask for.
			advice.Low = 0
		}
	}
	advice.Floor = min(advice.Floor, s.used+advice.Keep)
}

// insolvent reports whether the edge is overdrawn by more than the link has free.
func (s *edgeState) insolvent() bool { return s.bounds.Overdrawn && s.wanted == 0 }

// trimToLean raises the price until the slack fits a lean budget, but leaves the stock that ordinary requests need.
func (a *Allocator) trimToLean(budget unit.Kbps, st stakes) {
	l := &a.link
	a.weighReadiness()
	at := a.market.clear(budget, st)
	if g := max(l.ready.grade, l.price.grade); at.grade > g {
		l.lean += a.market.above(g) - a.market.above(at.grade)
		at.grade, at.part = g, 0
	}
	l.price = at
}

// leanSlack is the most slack that a shared link's edges should hold together. A power cut fences the slack of those with untrusted
// disks as well as their use, and their sessions must then renew out of the rest. Well past the fill at which all could, it bounds nothing.
// See journal/room-after-a-break.md.
func (a *Allocator) leanSlack() unit.Kbps {
	l := &a.link
	if a.untrusted == 0 || l.sharers == 1 {
		return most
	}
	spare := l.free - a.untrusted
	return l.besideFences(max(kbps(leanShare*float64(spare)), -leanEnds*spare, kbps(leanest*float64(l.capacity))), a.untrusted)
}

// besideFences lowers idle slack to about the use while a fence stands. Each further break would fence it too, and leave less for the next.
func (l *linkState) besideFences(slack, used unit.Kbps) unit.Kbps {
	if l.unfenced == l.capacity {
		return slack
	}
	return min(slack, max(used, kbps(leanStep*float64(l.unfenced))))
}
