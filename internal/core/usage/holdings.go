package usage

import (
	"slices"

	"headroom/internal/core/unit"
)

// Holder stands for somebody who has a limit. Only those of one tenant need be told apart, so 64 bits are enough.
type Holder uint64

// Stake is one reservation as a limit sees it. The zero Stake holds nothing.
type Stake struct {
	Group Group
	Links []unit.LinkID
	Rate  unit.Kbps
}

// Holdings adds up what each of some holders has of each link. A group counts once for
// each holder, at the highest rate among that holder's members.
type Holdings struct {
	table   *Table // Its forest has the streams' rates, and its Memory counts the holdings too.
	sums    map[holding]unit.Kbps
	streams map[heldStream]tree
}

// holding stands for a holder on a link. It is one word, for which maps are quickest, and two share one as rarely as two holders do.
type holding uint64

func (by Holder) on(link unit.LinkID) holding { return holding(by) + holding(link) }

type heldStream struct {
	holding
	group uint64
}

// What an item of either map takes of memory, with its room to grow.
const holdingMemory = 56

// NewHoldings returns empty holdings.
func (t *Table) NewHoldings() Holdings {
	return Holdings{table: t, sums: map[holding]unit.Kbps{}, streams: map[heldStream]tree{}}
}

// Count adds a reservation if one is 1, and takes it away if that is -1.
func (h *Holdings) Count(by Holder, s Stake, one int) {
	items := len(h.sums) + len(h.streams)
	for _, link := range s.Links {
		at, more := by.on(link), s.Rate*unit.Kbps(one)
		if s.Group != (Group{}) {
			more = h.restream(heldStream{at, s.Group[0]}, s.Rate, one)
		}
		switch {
		case more == 0:
		case more < 0 && h.sums[at] == -more:
			delete(h.sums, at)
		default:
			h.sums[at] += more
		}
	}
	h.table.held += (len(h.sums) + len(h.streams) - items) * holdingMemory
}

// restream adds or takes away a member, and returns how much the stream's highest rate has risen.
func (h *Holdings) restream(at heldStream, rate unit.Kbps, one int) unit.Kbps {
	f, rates := &h.table.rates, h.streams[at]
	before := f.top(rates, 0, level{})
	if rates = f.add(rates, level{rate: rate}, int32(one)); rates == empty {
		delete(h.streams, at)
	} else {
		h.streams[at] = rates
	}
	h.table.held += one * nodeMemory
	return f.top(rates, 0, level{}) - before
}

// flowing is the highest rate of a holder's members of a group on a link, without one that has the absent rate.
func (h *Holdings) flowing(at holding, g Group, absent unit.Kbps) unit.Kbps {
	if g == (Group{}) {
		return 0
	}
	return h.table.rates.top(h.streams[heldStream{at, g[0]}], 0, level{rate: absent})
}

// Over finds a link on which a holder would rise above a limit, if one stake took the place of another. It returns
// the link's place in the new stake, or -1. A holder that is above the limit already may keep or lower what it has.
func (h *Holdings) Over(limit unit.Kbps, by Holder, is, was Stake) int {
	return slices.IndexFunc(is.Links, func(link unit.LinkID) bool {
		at := by.on(link)
		var freed, absent unit.Kbps
		if slices.Contains(was.Links, link) {
			freed = max(0, was.Rate-h.flowing(at, was.Group, was.Rate))
			if was.Group == is.Group {
				absent = was.Rate
			}
		}
		more := max(0, is.Rate-h.flowing(at, is.Group, absent)) - freed
		return more > 0 && h.sums[at]+more > limit
	})
}

// Most is the most that any holder has of any link. It looks at them all.
func (h *Holdings) Most() (most unit.Kbps) {
	for _, sum := range h.sums {
		most = max(most, sum)
	}
	return most
}
