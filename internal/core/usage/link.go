package usage

import (
	"cmp"
	"slices"
	"time"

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
	shapes  *shapes   // Nil if only streams are counted here.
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
	pieces   int
	unlisted Habit // This is of the class's reservations that are in none of the link's shapes.
}

type layer struct {
	classes []class // Sorted.
	rate    unit.Kbps
}

// crossed returns the span's real links.
func (s *Span) crossed() []*Link { return s.links[:len(s.links)-2] }

func (s *Span) addPlain(rate unit.Kbps, ttl time.Duration) {
	var likely int
	s.plain += rate
	for _, l := range s.crossed() {
		l.addPiece(s.class, rate, ttl, &likely)
	}
}

func (s *Span) addStream(rate unit.Kbps, ttl time.Duration) {
	var likely int
	for _, l := range s.links {
		l.addPiece(s.class, rate, ttl, &likely)
		l.streams += rate
	}
}

// addPiece adds a reservation or a stream of one class, or takes it away if the rate is below zero.
func (l *Link) addPiece(c class, rate unit.Kbps, ttl time.Duration, likely *int) {
	l.addOwn(c, rate)
	switch {
	case l.shapes == nil:
	case rate > 0:
		l.shapes.add([]level{{c, rate}}, Habit{TTL: ttl}, likely)
	default:
		l.shapes.remove([]level{{c, -rate}}, likely)
	}
}

func (l *Link) addOwn(c class, rate unit.Kbps) {
	own := l.ownOf(c)
	own.rate, own.pieces = own.rate+rate, own.pieces+cmp.Compare(rate, 0)
}

func (l *Link) ownOf(c class) *owned {
	for i := range l.own {
		if l.own[i].class == c {
			return &l.own[i]
		}
	}
	l.own = append(l.own, owned{level: level{class: c}})
	return &l.own[len(l.own)-1]
}

// restream replaces a stream, given its highest rates in each class before and after.
func (l *Link) restream(before, after []level, ttl time.Duration) {
	if slices.Equal(before, after) {
		return
	}
	l.addStream(before, -1)
	l.addStream(after, 1)
	if l.shapes != nil {
		l.shapes.replace(before, after, Habit{TTL: ttl})
	}
}

// addStream adds or takes away a stream, given its highest rate in each class. It sorts those.
func (l *Link) addStream(tops []level, sign unit.Kbps) {
	slices.SortFunc(tops, level.compare)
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
