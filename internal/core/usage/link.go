package usage

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// Link is the use of one link, kept by class so that the use of a new limit follows from it at once,
// without a look at any reservation.
//
// A stream that serves several classes counts in layers. With calls at 8 Mbps and television at 25, 8 are
// shared by the two and 17 are television's own. A limit counts each layer that has a class which it binds.
type Link struct {
	number  linkNumber
	own     []owned
	shared  []layer
	streams unit.Kbps // The groups take this much of the whole.
}

type linkNumber uint64

// level is a rate in a class.
type level struct {
	class class
	rate  unit.Kbps
}

// owned is what one class takes by itself.
type owned struct {
	level
	pieces int
}

type layer struct {
	classes []class // Sorted.
	rate    unit.Kbps
}

func (s *Span) addPlain(rate unit.Kbps) {
	s.plain += rate
	for _, l := range s.links[:len(s.links)-2] {
		l.addOwn(s.class, rate)
	}
}

func (s *Span) addStream(rate unit.Kbps) {
	for _, l := range s.links {
		l.addOwn(s.class, rate)
		l.streams += rate
	}
}

func (l *Link) addOwn(c class, rate unit.Kbps) {
	for i := range l.own {
		if l.own[i].class == c {
			l.own[i].rate += rate
			l.own[i].pieces += cmp.Compare(rate, 0)
			return
		}
	}
	l.own = append(l.own, owned{level{c, rate}, 1})
}

// restream replaces a stream, given its highest rates in each class before and after.
func (l *Link) restream(before, after []level) {
	if !slices.Equal(before, after) {
		l.addStream(before, -1)
		l.addStream(after, 1)
	}
}

// addStream adds or takes away a stream, given its highest rate in each class. It reorders those.
func (l *Link) addStream(tops []level, sign unit.Kbps) {
	slices.SortFunc(tops, func(a, b level) int { return cmp.Compare(a.rate, b.rate) })
	var below unit.Kbps
	for i, top := range tops {
		switch thickness := sign * (top.rate - below); {
		case thickness == 0:
		case i == len(tops)-1:
			l.addOwn(top.class, thickness)
		default:
			l.addShared(tops[i:], thickness)
		}
		below = top.rate
	}
	l.streams += sign * below
}

func (l *Link) addShared(among []level, rate unit.Kbps) {
	classes := make([]class, 0, 8)
	for _, top := range among {
		classes = append(classes, top.class)
	}
	slices.Sort(classes)
	i := slices.IndexFunc(l.shared, func(s layer) bool { return slices.Equal(s.classes, classes) })
	switch {
	case i < 0:
		l.shared = append(l.shared, layer{slices.Clone(classes), rate})
	case l.shared[i].rate+rate == 0:
		l.shared = slices.Delete(l.shared, i, i+1)
	default:
		l.shared[i].rate += rate
	}
}
