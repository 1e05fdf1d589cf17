package rx

import (
	"cmp"
	"math"
	"slices"
)

// breakdown is what one reservation's rate is made of. An update names only what changes, so whichever gateway
// gets it must know the rest. group.go keeps that in the reservation itself.
type breakdown struct {
	stamp  string
	forked bool // The call rings in several places, and these are the most that any of them has asked for.
	shares []share
}

// share is what one component takes of one direction.
type share struct {
	number             uint32
	rate               kbps // This is for a new flow of media that states none.
	senders, receivers kbps
	flows              []flowShare
}

type flowShare struct {
	number uint32
	use    use
	rate   kbps
}

// total counts a flow of media and one of RTCP even if the peer has described none.
func (s *share) total() kbps {
	var media, rtcp kbps
	described := false
	for _, f := range s.flows {
		switch f.use {
		case forRTCP:
			rtcp += max(f.rate, s.senders+s.receivers)
		case forNothing:
			described = true
		default:
			media, described = media+f.rate, true
		}
	}
	if !described {
		media = s.rate
	}
	return media + max(rtcp, s.senders+s.receivers)
}

// apply follows TS 29.214, 5.3.16 and 5.3.18: what is left out stays, and a component's new rate replaces those of its flows.
// With keepsHigher, as while the call is forked, no rate falls.
func (s *share) apply(c component, d direction, keepsHigher bool) {
	next := func(old, stated kbps) kbps {
		if keepsHigher {
			return max(old, stated.or(old))
		}
		return stated.or(old)
	}
	s.rate, s.senders, s.receivers = next(s.rate, c.rate[d]), next(s.senders, c.senders), next(s.receivers, c.receivers)
	for _, said := range c.flows {
		switch {
		case !said.removed:
			s.describe(said)
		case !keepsHigher:
			s.remove(said)
		}
	}
	for i := range s.flows {
		f := &s.flows[i]
		said, _ := c.flow(f.number)
		switch f.use {
		case forRTCP:
			f.rate = next(f.rate, said.rate[d])
		case forNothing:
			f.rate = 0
		default:
			f.rate = next(f.rate, said.rate[d].or(c.rate[d]))
		}
	}
}

func (s *share) find(flow uint32) int {
	return slices.IndexFunc(s.flows, func(f flowShare) bool { return f.number == flow })
}

// describe takes a flow that was removed for a new one.
func (s *share) describe(said flow) {
	use := cmp.Or(said.use, forMedia)
	switch i, fresh := s.find(said.number), (flowShare{said.number, use, use.usualRate(s.rate)}); {
	case i < 0:
		s.flows = append(s.flows, fresh)
	case s.flows[i].use == forNothing:
		s.flows[i] = fresh
	case said.use == forMedia && s.flows[i].use == forRTCP:
		s.flows[i].use, s.flows[i].rate = forMedia, max(s.flows[i].rate, s.rate)
	default:
		s.flows[i].use = cmp.Or(said.use, s.flows[i].use)
	}
}

// remove leaves a trace only of a flow of media. Of those that were never described, only the first is surely one (TS 29.214, B.1).
func (s *share) remove(said flow) {
	const firstFlow = 1
	switch i, trace := s.find(said.number), (flowShare{number: said.number, use: forNothing}); {
	case i >= 0 && s.flows[i].use == forRTCP:
		s.flows[i].rate = 0
	case i >= 0:
		s.flows[i] = trace
	case said.number == firstFlow && said.use != forRTCP:
		s.flows = append(s.flows, trace)
	}
}

func (u use) usualRate(ofComponent kbps) kbps {
	if u == forMedia {
		return ofComponent
	}
	return 0
}

// total is never zero. A direction that carries nothing keeps its reservation, since a released id could not come back.
func (b *breakdown) total() (sum kbps) {
	for _, s := range b.shares {
		sum += s.total()
	}
	return max(sum, 1)
}

func (b *breakdown) find(number uint32) (int, bool) {
	return slices.BinarySearchFunc(b.shares, number, func(s share, number uint32) int { return cmp.Compare(s.number, number) })
}

func (b *breakdown) apply(w *wish, d direction) *result {
	if b.forked && !w.forked && len(w.components) > 0 {
		b.settle(w.components)
	}
	b.forked = b.forked || w.forked
	for _, c := range w.components {
		switch i, known := b.find(c.number); {
		case c.removed && known && !w.forked:
			b.shares = slices.Delete(b.shares, i, i+1)
		case c.removed:
		case known:
			b.shares[i].apply(c, d, w.forked || w.atLeast)
		case c.needsRate && !c.statesRate():
			return refusal(invalidServiceInformation, "media component %d has no Max-Requested-Bandwidth", c.number)
		default:
			b.shares = slices.Insert(b.shares, i, share{number: c.number})
			b.shares[i].apply(c, d, w.forked)
		}
	}
	return nil
}

// settle ends a fork. The peer describes the phone that has answered in full, so the rest was for the others (TS 29.214, A.3).
func (b *breakdown) settle(answered []component) {
	var kept []share
	for _, s := range b.shares {
		i := slices.IndexFunc(answered, func(c component) bool { return c.number == s.number })
		if i < 0 {
			continue
		}
		s.flows = slices.DeleteFunc(s.flows, func(f flowShare) bool {
			_, described := answered[i].flow(f.number)
			return !described && len(answered[i].flows) > 0
		})
		kept = append(kept, s)
	}
	b.forked, b.shares = false, kept
}

// terms are the rates and groups of a session's reservations.
type terms [directions]struct {
	Kbps  uint32
	Group string
}

// after returns the terms that a wish leads to. Those of a new session are zero.
func (t terms) after(w *wish) (terms, *result) {
	for d := range directions {
		b := breakdownIn(t[d].Group)
		if refused := b.apply(w, d); refused != nil {
			return t, refused
		}
		t[d].Kbps, t[d].Group = uint32(b.total()), b.group()
		switch {
		case b.total() > math.MaxUint32:
			return t, refusal(invalidServiceInformation, "a session may have %d kbps in each direction", uint32(math.MaxUint32))
		case len(t[d].Group)-len(b.stamp) > longestText-shortestStamp:
			return t, refusal(invalidServiceInformation, "%d media components are too many for one session, or have too many flows", len(b.shares))
		}
	}
	return t, nil
}

// covers reports whether these terms hold enough for each part of the others. The totals would not do,
// since a later update builds on the parts, and on whether the call is forked.
func (t terms) covers(others terms) bool {
	for d := range directions {
		held, other := breakdownIn(t[d].Group), breakdownIn(others[d].Group)
		if held.forked != other.forked {
			return false
		}
		for _, s := range other.shares {
			if i, known := held.find(s.number); !known || !held.shares[i].covers(s) {
				return false
			}
		}
	}
	return true
}

func (s *share) covers(other share) bool {
	for _, f := range other.flows {
		held := slices.ContainsFunc(s.flows, func(h flowShare) bool { return h.number == f.number && h.use == f.use && h.rate >= f.rate })
		if !held && f.use != forNothing {
			return false
		}
	}
	return s.rate >= other.rate && s.senders >= other.senders && s.receivers >= other.receivers && s.total() >= other.total()
}
