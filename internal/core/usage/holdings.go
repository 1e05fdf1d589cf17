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
	Span  *Span
	Rate  unit.Kbps
}

func (s *Span) crosses(link unit.LinkID) bool { return s != nil && slices.Contains(s.ids, link) }

// Holdings adds up what each of some holders has of each link. A group counts once for
// each holder, at the highest rate among that holder's members.
//
// A full edge must still follow its paths, so the memory does not depend on how long those are, except as Spreads and Widens say.
type Holdings struct {
	table   *Table // It has the lists and the trees, and its Memory counts the holdings too.
	holders map[Holder]estate
	sums    map[holding]unit.Kbps
	streams heldStreams
}

// estate is what one holder has. A few stakes are listed, and looked through. Past that they are summed for each link, until all have ended.
type estate struct {
	total  unit.Kbps // It is the sum of all the rates.
	list   stakeList // It is empty if they are summed.
	pieces uint32    // It counts the list's stakes, or else the sums.
}

func (e estate) summed() bool { return e.pieces > 0 && e.list == noStakes }

const (
	mostListed = 32
	paidSums   = 64 // A holder that is summed pays for so many links at least: those of the longest path and of its protection.

	holdingMemory = 56 // An item of a map takes this much, with its room to grow.
)

func (e estate) memory() int {
	if e.summed() {
		return holdingMemory * (1 + max(int(e.pieces), paidSums))
	}
	return holdingMemory*min(int(e.pieces), 1) + listedMemory*int(e.pieces)
}

// holding stands for a holder on a link. It is one word, for which maps are quickest, and two share one as rarely as two holders do.
type holding uint64

func (by Holder) on(link unit.LinkID) holding { return holding(by) + holding(link) }

// NewHoldings returns empty holdings.
func (t *Table) NewHoldings() Holdings {
	return Holdings{table: t, holders: map[Holder]estate{}, sums: map[holding]unit.Kbps{}, streams: newHeldStreams(t)}
}

// Count adds a reservation if one is 1, and takes it away if that is -1. Its span must have its number.
func (h *Holdings) Count(by Holder, s Stake, one int) {
	e, lists := h.holders[by], &h.table.stakes
	h.table.held -= e.memory()
	if one > 0 && !e.summed() && e.pieces == mostListed {
		for e.pieces = 0; e.list != noStakes; {
			first := lists.at(e.list).listed
			e.list = lists.remove(e.list, first)
			h.sum(by, &e, Stake{Group{first.group}, h.table.span(first.span), first.rate}, 1)
		}
	}
	switch {
	case e.summed():
		h.sum(by, &e, s, one)
	case one > 0:
		e.list, e.pieces = lists.insert(e.list, s.listed()), e.pieces+1
	default:
		e.list, e.pieces = lists.remove(e.list, s.listed()), e.pieces-1
	}
	h.table.held += e.memory()
	if e.total += s.Rate * unit.Kbps(one); e.total == 0 {
		delete(h.holders, by)
	} else {
		h.holders[by] = e
	}
}

// sum is Count for a holder that is summed.
func (h *Holdings) sum(by Holder, e *estate, s Stake, one int) {
	if one < 0 {
		h.streams.count(by, s, one)
	}
	for _, link := range s.Span.ids {
		at, more := by.on(link), max(s.Rate-h.streams.flowing(by, s.Group, link, Stake{}), 0)*unit.Kbps(one)
		switch had := h.sums[at]; {
		case more == 0:
		case had == -more:
			delete(h.sums, at)
			e.pieces--
		case had == 0:
			h.sums[at] = more
			e.pieces++
		default:
			h.sums[at] = had + more
		}
	}
	if one > 0 {
		h.streams.count(by, s, one)
	}
}

// Has is what a holder has of a link.
func (h *Holdings) Has(by Holder, link unit.LinkID) (sum unit.Kbps) {
	e := h.holders[by]
	if e.summed() {
		return h.sums[by.on(link)]
	}
	var top listed
	for s := range h.table.stakes.all(e.list) {
		if s.group == 0 || s.group != top.group {
			top = listed{group: s.group}
		}
		if s.rate > top.rate && h.table.span(s.span).crosses(link) {
			sum, top = sum+s.rate-top.rate, s
		}
	}
	return sum
}

// Total is the sum of all of a holder's rates, and so the most that it could have of a link wherever they moved.
func (h *Holdings) Total(by Holder) unit.Kbps { return h.holders[by].total }

// Flowing is the highest rate of a holder's members of a group on a link, without one stake if that is among them.
func (h *Holdings) Flowing(by Holder, g Group, link unit.LinkID, without Stake) (rate unit.Kbps) {
	if g == (Group{}) {
		return 0
	}
	e, absent := h.holders[by], without.listed()
	if e.summed() {
		return h.streams.flowing(by, g, link, without)
	}
	for s := range h.table.stakes.all(e.list) {
		switch {
		case s == absent:
			absent = listed{}
		case s.group == g[0] && s.rate > rate && h.table.span(s.span).crosses(link):
			rate = s.rate
		}
	}
	return rate
}

// Over finds a link on which a holder would rise above a limit, if one stake took the place of another. It returns
// the link's place in the new stake, or -1. A holder that is above the limit already may keep or lower what it has.
func (h *Holdings) Over(limit unit.Kbps, by Holder, is, was Stake) int {
	if h.Total(by)-was.Rate+is.Rate <= limit {
		return -1
	}
	return slices.IndexFunc(is.Span.ids, func(link unit.LinkID) bool {
		more := max(0, is.Rate-h.Flowing(by, is.Group, link, was))
		if was.Span.crosses(link) {
			more -= max(0, was.Rate-h.Flowing(by, was.Group, link, was))
		}
		return more > 0 && h.Has(by, link)+more > limit
	})
}

// Spreads reports whether one more stake might put a holder on more links than it has paid memory for.
func (h *Holdings) Spreads(by Holder, s Stake) bool {
	e := h.holders[by]
	if !e.summed() {
		return false
	}
	pieces := e.pieces
	for _, link := range s.Span.ids {
		if h.sums[by.on(link)] == 0 {
			pieces++
		}
	}
	return pieces > max(e.pieces, paidSums)
}

// Widens reports whether one more stake would have a holder's stream take memory for each of the stake's links.
func (h *Holdings) Widens(by Holder, s Stake) bool { return h.streams.widens(by, s) }

// Most is the most that any holder has of any link. It looks at them all.
func (h *Holdings) Most() (most unit.Kbps) {
	for _, sum := range h.sums {
		most = max(most, sum)
	}
	for by, e := range h.holders {
		var links []unit.LinkID
		for s := range h.table.stakes.all(e.list) {
			links = append(links, h.table.span(s.span).ids...)
		}
		slices.Sort(links)
		for _, link := range slices.Compact(links) {
			most = max(most, h.Has(by, link))
		}
	}
	return most
}
