package usage

import (
	"slices"

	"headroom/internal/core/unit"
)

// A mixed group's members differ in span or rate. Only the highest rate on each span counts on that span's links.
// A group with few spans is looked through, and so takes no memory for its links, whatever its members do.
// A wide one has a flow on each link, which holds those highest rates. See journal/bugs/groups-take-uncounted-memory.md.

// narrow is the most spans that a group without flows has.
const narrow = 8

// flow is a wide group on one link.
type flow struct {
	group Group
	link  linkNumber
}

// stream is the highest rate of a group on one span.
type stream struct {
	span *Span
	rate unit.Kbps
}

func (m Member) kind() level { return level{class(m.Span.Number), m.Rate} }

// mix adds or takes away one member of a mixed group.
func (t *Table) mix(g *group, m Member, one int32) {
	number := m.kind().class
	was := t.rates.top(g.kinds, number, level{})
	g.kinds = t.rates.add(g.kinds, m.kind(), one)
	now := t.rates.top(g.kinds, number, level{})
	wide := g.spans > narrow
	switch {
	case now == was:
		return
	case wide:
		t.restreamWide(m, was, now)
	default:
		t.restreamNarrow(g.kinds, m, was, now)
	}
	switch {
	case was == 0:
		g.spans++
	case now == 0:
		g.spans--
	}
	switch {
	case !wide && g.spans > narrow:
		t.index(m.Group, g.kinds, 1)
	case wide && g.spans <= narrow:
		t.index(m.Group, g.kinds, -1)
	}
}

// restreamNarrow charges the links of a member's span for a change in its highest rate.
func (t *Table) restreamNarrow(kinds tree, m Member, was, now unit.Kbps) {
	s := m.Span
	var all [narrow + 1]stream
	var before, after [8]level
	others := slices.DeleteFunc(t.streams(all[:0], kinds, level{}), func(o stream) bool { return o.span == s })
	for _, l := range s.links {
		tops := topsOn(before[:0], others, l)
		newTops := raise(append(after[:0], tops...), level{s.class, now})
		l.restream(raise(tops, level{s.class, was}), newTops, m.TTL)
	}
}

// restreamWide is restreamNarrow for a group with flows.
func (t *Table) restreamWide(m Member, was, now unit.Kbps) {
	key, s := m.Group, m.Span
	var before, after [8]level
	for _, l := range s.links {
		f := flow{key, l.number}
		tops := t.rates.tops(before[:0], t.flows[f], level{})
		t.addToFlow(f, level{s.class, now}, 1)
		t.addToFlow(f, level{s.class, was}, -1)
		l.restream(tops, t.rates.tops(after[:0], t.flows[f], level{}), m.TTL)
	}
}

// index gives a group its flows, or takes them away.
func (t *Table) index(key Group, kinds tree, one int32) {
	var all [narrow + 1]stream
	for _, s := range t.streams(all[:0], kinds, level{}) {
		for _, l := range s.span.links {
			t.addToFlow(flow{key, l.number}, level{s.span.class, s.rate}, one)
		}
	}
}

func (t *Table) addToFlow(f flow, at level, one int32) {
	if at.rate == 0 {
		return
	}
	t.crossings += int(one)
	if now := t.rates.add(t.flows[f], at, one); now == empty {
		delete(t.flows, f)
	} else {
		t.flows[f] = now
	}
}

// streams appends those of a group with few spans, as if one member of the absent kind were not there.
func (t *Table) streams(list []stream, kinds tree, absent level) []stream {
	var buf [narrow + 1]level
	for _, top := range t.rates.tops(buf[:0], kinds, absent) {
		list = append(list, stream{t.span(uint32(top.class)), top.rate})
	}
	return list
}

// topsWithout appends a mixed group's highest rate in each class on a link. It leaves out a member, unless that is zero.
func (t *Table) topsWithout(list []level, key Group, g group, l *Link, without Member) []level {
	var absent level
	if without.Span != nil && slices.Contains(without.Span.links, l) {
		absent = without.kind()
	}
	if g.spans <= narrow {
		var all [narrow]stream
		return topsOn(list, t.streams(all[:0], g.kinds, absent), l)
	}
	rates := t.flows[flow{key, l.number}]
	if absent == (level{}) {
		return t.rates.tops(list, rates, absent)
	}
	whole, rest := t.rates.top(g.kinds, absent.class, level{}), t.rates.top(g.kinds, absent.class, absent)
	return raise(t.rates.tops(list, rates, level{without.Span.class, whole}), level{without.Span.class, rest})
}

// topsOn appends the highest rate in each class among the streams that cross a link.
func topsOn(tops []level, streams []stream, l *Link) []level {
	for _, s := range streams {
		if slices.Contains(s.span.links, l) {
			tops = raise(tops, level{s.span.class, s.rate})
		}
	}
	return tops
}

// raise takes one more level into the highest rates of the classes.
func raise(tops []level, to level) []level {
	i := slices.IndexFunc(tops, func(top level) bool { return top.class == to.class })
	switch {
	case i >= 0:
		tops[i].rate = max(tops[i].rate, to.rate)
	case to.rate > 0:
		tops = append(tops, to)
	}
	return tops
}
