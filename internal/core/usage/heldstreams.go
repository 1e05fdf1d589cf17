package usage

import "headroom/internal/core/unit"

// heldStreams is the groups of the holders that are summed. A stream on a few spans is looked through.
// A wide one also has a tree on each link, with the highest rate of each span that crosses it.
type heldStreams struct {
	table   *Table
	members map[heldGroup]heldMembers
	onLinks map[heldFlow]tree
}

type heldGroup struct {
	by    Holder
	group uint64
}

type heldFlow struct {
	holding
	group uint64
}

type heldMembers struct {
	kinds tree // Their rates, with the numbers of their spans in the place of classes.
	spans uint32
}

// A move can have a stream on twice its spans for a while.
const narrowHeld = 2 * narrow

func (m heldMembers) wide() bool { return m.spans > narrowHeld }

func newHeldStreams(t *Table) heldStreams {
	return heldStreams{table: t, members: map[heldGroup]heldMembers{}, onLinks: map[heldFlow]tree{}}
}

// count is as in Holdings. It ignores a stake that has no group.
func (h *heldStreams) count(by Holder, s Stake, one int) {
	if s.Group == (Group{}) {
		return
	}
	f, key, span, items := &h.table.rates, heldGroup{by, s.Group[0]}, class(s.Span.Number), len(h.members)+len(h.onLinks)
	m := h.members[key]
	wasWide, before := m.wide(), f.top(m.kinds, span, level{})
	m.kinds = f.add(m.kinds, level{span, s.Rate}, int32(one))
	after := f.top(m.kinds, span, level{})
	if before == 0 || after == 0 {
		m.spans = uint32(int(m.spans) + one)
	}
	if wasWide && before != after {
		h.cross(key, s.Span, after, 1)
		h.cross(key, s.Span, before, -1)
	}
	if m.wide() != wasWide {
		for _, top := range f.tops(nil, m.kinds, level{}) {
			h.cross(key, h.table.span(uint32(top.class)), top.rate, one)
		}
	}
	if h.members[key] = m; m.spans == 0 {
		delete(h.members, key)
	}
	h.table.held += one*nodeMemory + (len(h.members)+len(h.onLinks)-items)*holdingMemory
}

// cross adds a span's highest rate to the trees of its links, or takes it away.
func (h *heldStreams) cross(key heldGroup, s *Span, rate unit.Kbps, one int) {
	if rate == 0 {
		return
	}
	for _, link := range s.ids {
		at := heldFlow{key.by.on(link), key.group}
		if h.onLinks[at] = h.table.rates.add(h.onLinks[at], level{rate: rate}, int32(one)); h.onLinks[at] == empty {
			delete(h.onLinks, at)
		}
	}
	h.table.held += one * len(s.ids) * nodeMemory
}

// flowing is Holdings.Flowing.
func (h *heldStreams) flowing(by Holder, g Group, link unit.LinkID, without Stake) (rate unit.Kbps) {
	if g == (Group{}) {
		return 0
	}
	f, m := &h.table.rates, h.members[heldGroup{by, g[0]}]
	var absent level
	if without.Group == g && without.Span.crosses(link) {
		absent = level{class(without.Span.Number), without.Rate}
	}
	if m.wide() {
		var spans level
		if absent.rate != 0 {
			spans.rate, rate = f.top(m.kinds, absent.class, level{}), f.top(m.kinds, absent.class, absent)
		}
		return max(rate, f.top(h.onLinks[heldFlow{by.on(link), g[0]}], 0, spans))
	}
	var buf [narrowHeld]level
	for _, top := range f.tops(buf[:0], m.kinds, absent) {
		if top.rate > rate && h.table.span(uint32(top.class)).crosses(link) {
			rate = top.rate
		}
	}
	return rate
}

// widens is Holdings.Widens.
func (h *heldStreams) widens(by Holder, s Stake) bool {
	m := h.members[heldGroup{by, s.Group[0]}]
	return m.spans >= narrowHeld && !h.table.among(m.kinds, s.Span)
}
