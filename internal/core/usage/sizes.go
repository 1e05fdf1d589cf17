package usage

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file lists the sizes in which a link's use comes, so that no more need give way there than is lacking.
// The list is only advice. It may leave some pieces out, but it counts none that is not there.

// mostShapes bounds a link's list. The smallest shapes are left out.
const mostShapes = 48

// Habit is what is known of how some reservations are kept alive.
type Habit struct {
	TTL          time.Duration // None has been given a shorter one.
	RenewedUntil unit.Time
	JoinedUntil  unit.Time // A new member has asked to share one of the streams until then.
}

// With returns the habit of both sets of reservations together.
func (h Habit) With(o Habit) Habit {
	return Habit{min(cmp.Or(h.TTL, o.TTL), cmp.Or(o.TTL, h.TTL)), max(h.RenewedUntil, o.RenewedUntil), max(h.JoinedUntil, o.JoinedUntil)}
}

// shape is the reservations and streams on a link that have the same highest rate in each class.
type shape struct {
	top   level
	under []level // Only a stream that serves several classes has any.
	count int
	habit Habit
}

// shapes has the smallest first.
type shapes []shape

func (a level) compare(b level) int {
	return cmp.Or(cmp.Compare(a.rate, b.rate), cmp.Compare(a.class, b.class))
}

// find returns where the shape with some sorted levels is, or belongs. It looks first at a likely
// place, which it leaves at any that it finds, since the links of a route tend to have the same list.
func (list shapes) find(tops []level, likely *int) (i int, found bool) {
	under, top := tops[:len(tops)-1], tops[len(tops)-1]
	isAt := func(i int) bool { return list[i].top == top && slices.Equal(list[i].under, under) }
	if *likely < len(list) && isAt(*likely) {
		return *likely, true
	}
	for end := len(list); i < end; {
		if middle := (i + end) / 2; list[middle].top.rate < top.rate {
			i = middle + 1
		} else {
			end = middle
		}
	}
	for ; i < len(list) && list[i].top.rate == top.rate; i++ {
		if isAt(i) {
			*likely = i
			return i, true
		}
	}
	return i, false
}

func (list *shapes) add(tops []level, habit Habit, likely *int) {
	i, found := list.find(tops, likely)
	switch {
	case found:
		sh := &(*list)[i]
		sh.count, sh.habit = sh.count+1, sh.habit.With(habit)
		return
	case len(*list) < mostShapes:
	case i == 0:
		return
	default:
		*list, i = slices.Delete(*list, 0, 1), i-1
	}
	last := len(tops) - 1
	*list = slices.Insert(*list, i, shape{top: tops[last], under: append([]level(nil), tops[:last]...), count: 1, habit: habit})
}

// remove undoes add, and returns the shape's habit.
func (list *shapes) remove(tops []level, likely *int) Habit {
	i, found := list.find(tops, likely)
	if !found {
		return Habit{}
	}
	sh := &(*list)[i]
	habit := sh.habit
	if sh.count--; sh.count == 0 {
		*list = slices.Delete(*list, i, i+1)
	}
	return habit
}

// replace follows a stream's change of levels, which a member with some habit has caused.
func (list *shapes) replace(before, after []level, habit Habit) {
	if len(before) > 0 {
		habit = habit.With(list.remove(before, new(int)))
	}
	if len(after) > 0 {
		list.add(after, habit, new(int))
	}
}

// Renewed notes that a member has been extended by its TTL, until some time.
func (t *Table) Renewed(m Member, until unit.Time) {
	t.noteHabit(m, Habit{TTL: m.TTL, RenewedUntil: until})
}

// Joined notes that a member has asked to share its group's streams until some time, whether or not it was admitted.
func (t *Table) Joined(m Member, until unit.Time) { t.noteHabit(m, Habit{JoinedUntil: until}) }

func (t *Table) noteHabit(m Member, seen Habit) {
	if t.Part != nil && m.Span.parts[coveredPart] != nil {
		t.Part.noteHabit(Member{Group: m.Group, Span: m.Span.parts[coveredPart], Rate: m.Rate}, seen)
	}
	var buf [8]level
	var likely int
	for _, l := range m.Span.crossed() {
		tops := append(buf[:0], level{m.Span.class, m.Rate})
		if m.Group != (Group{}) {
			if tops = t.topsOf(buf[:0], m.Group, l); len(tops) == 0 {
				continue
			}
			slices.SortFunc(tops, level.compare)
		}
		habit := &l.ownOf(m.Span.class).unlisted
		if i, found := l.shapes.find(tops, &likely); found {
			habit = &(*l.shapes)[i].habit
		}
		*habit = habit.With(seen)
	}
}

// Size is the reservations and streams of a class whose ends would each free the same amount of a link.
type Size struct {
	Rate  unit.Kbps
	Count int
	Habit
}

// sizesOf lists the sizes in a Part, the largest first.
func (t *Table) sizesOf(l *Link, rank, fromRank int) (sizes []Size) {
	var buf [8]level
	for _, sh := range *l.shapes {
		rate, _ := t.partOfStream(append(append(buf[:0], sh.under...), sh.top), rank, fromRank)
		switch i, found := slices.BinarySearchFunc(sizes, rate, func(s Size, rate unit.Kbps) int { return cmp.Compare(rate, s.Rate) }); {
		case found:
			sizes[i] = Size{rate, sizes[i].Count + sh.count, sizes[i].With(sh.habit)}
		case rate > 0:
			sizes = slices.Insert(sizes, i, Size{rate, sh.count, sh.habit})
		}
	}
	return sizes
}
