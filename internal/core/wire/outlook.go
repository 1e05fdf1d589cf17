package wire

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// Outlook is what an edge has yet to bring onto a steward's links, now or at a planned change of routes. The steward answers with that of
// all its edges but this one. It is soft state, and can only delay a move or refuse a request. See journal/outlooks.md.
//
// A message has one if it has changed, and a full message whenever it is not zero. Classes are named by rank, with the most important at 0.
type Outlook struct {
	Holds int     `pb:"1" since:"8"` // If it is not zero, the moves of the classes from this rank on should wait.
	Ask   TurnAsk `pb:"2" since:"8"` // Some of the edge's own moves wait. The steward repeats it.

	Moving []Amount `pb:"5" since:"8"` // While some wait, the edge's moves need this much.

	Ahead    []Foreseen `pb:"3" since:"8"`
	Counting bool       `pb:"4" since:"8"` // The edge has yet to work Ahead out, so its last word stands.
}

// TurnAsk numbers an edge's questions for its turn. Zero is none.
type TurnAsk uint32

// TurnSilence is how long an edge or a steward that says nothing holds up the lesser classes' moves.
const TurnSilence = 400 * time.Millisecond

// IsZero reports whether the outlook says nothing.
func (o *Outlook) IsZero() bool {
	return o.Holds == 0 && o.Ask == 0 && len(o.Ahead) == 0 && !o.Counting
}

// Lets reports whether the class with a rank may move.
func (o *Outlook) Lets(rank int) bool { return o.Holds == 0 || rank < o.Holds }

// Foreseen is what will lie on a link, or under a limit, once the routes have changed at some time.
type Foreseen struct {
	Link unit.LinkID `pb:"1" since:"8"`
	At   unit.Time   `pb:"2" since:"8"`
	UpTo ClassSums   `pb:"3" since:"8"`
}

// ClassSums has, for each rank, what that class and those before it take together.
type ClassSums []unit.Kbps

// At takes a list that ends early for one whose later classes add nothing.
func (s ClassSums) At(rank int) unit.Kbps {
	if len(s) == 0 {
		return 0
	}
	return s[min(rank, len(s)-1)]
}

// Outdates reports whether some sums are so far from those that were last told that a request might be decided otherwise. The rest is what all
// others will have. Of so many tellers together, the untold part stays within half of the distance to the capacity. A fall is let
// pass until it is worth a two-hundredth of that, or every release on a full link would cost a message to each of its edges.
// One request can ask for all of the room, so a hundredth of the capacity is always told.
func (s ClassSums) Outdates(told, rest ClassSums, capacity unit.Kbps, tellers int) bool {
	if slices.Equal(s, told) {
		return false
	}
	for rank, is := range s {
		room, rise := capacity-rest.At(rank)-is, is-told.At(rank)
		margin := max(room, -room) / 2
		if rise*unit.Kbps(tellers) > margin || -rise*unit.Kbps(tellers) > max(margin, capacity/200) {
			return true
		}
	}
	return s.Drifted(told, capacity, 1)
}

// Drifted reports whether so many tellers together would be a hundredth of the capacity off, if each were as far from what it last told.
func (s ClassSums) Drifted(told ClassSums, capacity unit.Kbps, tellers int) bool {
	for rank, is := range s {
		if rise := is - told.At(rank); max(rise, -rise)*unit.Kbps(tellers) > capacity/100 {
			return true
		}
	}
	return false
}

// OutlookGap is the least time between two pieces of news of what lies ahead, among so many edges.
func OutlookGap(edges int) time.Duration {
	return max(time.Millisecond, time.Duration(edges)*200*time.Microsecond)
}
