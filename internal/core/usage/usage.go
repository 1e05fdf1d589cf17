// Package usage adds up what an edge's reservations take of each link.
//
// The members of a group share one stream. Each link, and each limit on it, is charged the highest rate
// among the members that cross it. No change here takes longer for the number of groups, or of the routes
// that one group takes, and groups hold no pointers for the collector to follow. See journal/groups.md.
package usage

import (
	"math"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// Group stands for a group's name and tenant. At 128 bits, two names are taken never to share one. Zero is no group.
type Group [2]uint64

// class stands for a class's name, which outlasts its place in any plan.
type class uint32

// Span is a list of links and a class.
type Span struct {
	Number uint32 // The table finds the span again by this, for as long as a member has it.
	class  class
	ids    []unit.LinkID
	links  []*Link // The last two, own and Table.anywhere, count only streams.
	own    Link
	plain  unit.Kbps

	parts  [partKinds]*Span // They stand for this one in the table's Part and Long.
	InPart int              // So many members are in the Part.
}

// Load is bandwidth, with what groups take apart from the rest.
type Load struct{ Plain, Streams unit.Kbps }

// Plus returns the sum.
func (l Load) Plus(o Load) Load { return Load{l.Plain + o.Plain, l.Streams + o.Streams} }

// Minus returns the difference.
func (l Load) Minus(o Load) Load { return Load{l.Plain - o.Plain, l.Streams - o.Streams} }

// Within returns as much of each part as another load has.
func (l Load) Within(o Load) Load { return Load{min(l.Plain, o.Plain), min(l.Streams, o.Streams)} }

// UpTo returns as much of the load as a rate holds.
func (l Load) UpTo(rate unit.Kbps) Load {
	plain := min(l.Plain, rate)
	return Load{plain, min(l.Streams, rate-plain)}
}

// Load is what the span's members would take of a link that only they crossed.
func (s *Span) Load() Load { return Load{s.plain, s.own.streams} }

// Member is one reservation.
type Member struct {
	Group Group
	Span  *Span
	Rate  unit.Kbps
	TTL   time.Duration // It is zero if that is not known. Remove does not need it.
}

// Table is the sums.
type Table struct {
	span    func(number uint32) *Span
	classes []string
	ranks   []int // The places of the classes in the plan.
	rankOf  func(class string) int

	links    map[unit.LinkID]*Link
	anywhere Link // Every group crosses it.
	numbered linkNumber

	groups map[Group]group
	flows  map[flow]tree // Only wide groups have flows.
	rates  forest
	stakes stakeLists

	members   int // The groups have so many together.
	crossings int // The wide groups' spans have so many links together.
	held      int // The Holdings take so many bytes.

	Part, Long *Table // See part.go. Either may be nil.
	isPart     bool
	kind       partKind
}

// group is the members of one group. Most groups are uniform, with one span and one rate, and need no more than this.
type group struct {
	rate    unit.Kbps // Zero while the group is mixed.
	span    uint32
	members uint32

	// These are for a mixed group.
	kinds tree // Its members' rates, with the numbers of their spans in the place of classes.
	spans uint32
}

func (g group) uniform() bool { return g.rate != 0 }

// New returns an empty table, which finds its spans and the places of their classes with the given functions.
func New(span func(number uint32) *Span, rankOf func(class string) int) *Table {
	return &Table{span: span, rankOf: rankOf, links: map[unit.LinkID]*Link{}, groups: map[Group]group{}, flows: map[flow]tree{}}
}

// Rerank asks again for the classes' places, after a change of plan.
func (t *Table) Rerank() {
	for c, name := range t.classes {
		t.ranks[c] = t.rankOf(name)
	}
	if t.Part != nil {
		t.Part.Rerank()
	}
	if t.Long != nil {
		t.Long.Rerank()
	}
}

// Link returns a link's sums.
func (t *Table) Link(id unit.LinkID) *Link {
	l := t.links[id]
	if l == nil {
		t.numbered++
		l = &Link{number: t.numbered, shapes: new(shapes)}
		t.links[id] = l
	}
	return l
}

// NewSpan returns a span, which its caller numbers. It keeps the list of links.
func (t *Table) NewSpan(links []unit.LinkID, className string) *Span {
	c := slices.Index(t.classes, className)
	if c < 0 {
		c, t.classes, t.ranks = len(t.classes), append(t.classes, className), append(t.ranks, t.rankOf(className))
	}
	t.numbered++
	s := &Span{class: class(c), ids: links, links: make([]*Link, 0, len(links)+2), own: Link{number: t.numbered}}
	for _, id := range links {
		s.links = append(s.links, t.Link(id))
	}
	s.links = append(s.links, &s.own, &t.anywhere)
	return s
}

// Has reports whether a group has members.
func (t *Table) Has(g Group) bool { return t.groups[g].members > 0 }

// Memory is about how many bytes the groups may come to take, with their room to grow. It counts the most that
// any change of rates could make of them, so only a new member or a change that Widens a group adds to it.
func (t *Table) Memory() int {
	const groupMemory, flowMemory = 96, 64
	return len(t.groups)*groupMemory + len(t.flows)*flowMemory + (t.members+t.crossings)*nodeMemory + t.held
}

// Widens reports whether a member on a span would have its group take memory for each of the span's links.
func (t *Table) Widens(key Group, s *Span) bool {
	g := t.groups[key]
	return !g.uniform() && g.spans >= narrow && !t.among(g.kinds, s)
}

// among reports whether a tree of spans and rates has a span, which may have no number yet.
func (t *Table) among(kinds tree, s *Span) bool {
	return t.rates.top(kinds, class(s.Number), level{}) != 0 && t.span(s.Number) == s
}

// Add counts a reservation.
func (t *Table) Add(m Member) {
	if m.Group == (Group{}) {
		m.Span.addPlain(m.Rate, m.TTL)
		return
	}
	g := t.groups[m.Group]
	switch {
	case g.members == 0:
		g = group{rate: m.Rate, span: m.Span.Number}
		m.Span.addStream(m.Rate, m.TTL)
	case g.rate == m.Rate && g.span == m.Span.Number:
	case g.uniform():
		g = group{members: g.members, spans: 1, kinds: t.rates.plant(level{class(g.span), g.rate}, int32(g.members))}
		fallthrough
	default:
		t.mix(&g, m, 1)
	}
	g.members++
	t.members++
	t.groups[m.Group] = g
}

// Remove undoes Add.
func (t *Table) Remove(m Member) {
	if m.Group == (Group{}) {
		m.Span.addPlain(-m.Rate, 0)
		return
	}
	g := t.groups[m.Group]
	g.members--
	t.members--
	switch {
	case g.members == 0:
		m.Span.addStream(-m.Rate, 0)
		delete(t.groups, m.Group)
		return
	case !g.uniform():
		t.mix(&g, m, -1)
		if only := *t.rates.at(g.kinds); only.members == int32(g.members) {
			t.rates.add(g.kinds, only.level, -only.members)
			g = group{rate: only.rate, span: uint32(only.class), members: g.members}
		}
	}
	t.groups[m.Group] = g
}

// Highest is what a group takes of a link in the classes from a rank on. It leaves out one member,
// if that belongs to the group.
func (t *Table) Highest(key Group, l *Link, fromRank int, without Member) (rate unit.Kbps) {
	g := t.groups[key]
	if g.uniform() {
		span := t.span(g.span)
		alone := without.Group == key && g.members == 1
		if alone || t.ranks[span.class] < fromRank || !slices.Contains(span.links, l) {
			return 0
		}
		return g.rate
	}
	if without.Group != key {
		without = Member{}
	} else if t.isPart {
		without.Span = without.Span.parts[t.kind]
	}
	var buf [8]level
	for _, top := range t.topsWithout(buf[:0], key, g, l, without) {
		if t.ranks[top.class] >= fromRank {
			rate = max(rate, top.rate)
		}
	}
	return rate
}

// Use is what all reservations take of a link in the classes from a rank on.
func (t *Table) Use(l *Link, fromRank int) unit.Kbps { return t.UseBetween(l, fromRank, math.MaxInt) }

// UseBetween is what the classes from one rank on and before another would take of a link, if there were no others.
func (t *Table) UseBetween(l *Link, fromRank, beforeRank int) (sum unit.Kbps) {
	bound := func(c class) bool { return t.ranks[c] >= fromRank && t.ranks[c] < beforeRank }
	for _, own := range l.own {
		if bound(own.class) {
			sum += own.rate
		}
	}
	for _, shared := range l.shared {
		if slices.ContainsFunc(shared.classes, bound) {
			sum += shared.rate
		}
	}
	return sum
}

// Streams is what the groups would take of a link that all of them crossed.
func (t *Table) Streams() unit.Kbps { return t.anywhere.streams }

// NotFlowing is the most that the groups could add to a link, wherever their members moved.
func (t *Table) NotFlowing(l *Link) unit.Kbps { return t.anywhere.streams - l.streams }
