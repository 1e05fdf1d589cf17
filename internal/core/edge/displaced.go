package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
)

// Two histories may have different reservations live under one id, and a merge keeps only one. The log then covers the other's admit
// and lacks it, which must not pass for its end. See journal/bug-a-late-copy-ended-a-hidden-successor.md.

// displacedIDOf is for an ending that ends nothing. It holds the stamp with which a reservation lost a merge to another.
// It is void once it is confirmed, or the id has ended since.
func displacedIDOf(k book.Key, r call.Revision) endedID { return endedID(k[0] + k[1] + r.Life()) }

// noteDisplaced marks the loser of a merge if the winner's history, which has some runs, knew of no end of it.
func (m *merger) noteDisplaced(k book.Key, loser *version, winner *book.Entry, history *image, runs lineage.Index) {
	switch {
	case loser.Revised().SameLife(winner.Revised()), runs.Reflects(loser.Stamp), m.hasEnded(history, k, &loser.Entry):
	case m.e.recovery.Record().Word.Settles(m.both.Mark(loser.Stamp).Incarnation), m.forfeited(loser.route, loser.Stamp):
	default:
		m.takeEnding(ending{displacedIDOf(k, loser.Revised()), loser.Stamp}, endedSurely)
	}
}

// takeDisplacedOfLive takes the copy's mark of a reservation that the book has live, and so has not seen end.
func (m *merger) takeDisplacedOfLive(k book.Key, ours *book.Entry) {
	if mark, found := m.theirs.endings.get(displacedIDOf(k, ours.Revised())); found {
		m.takeEnding(mark, endedSurely)
	}
}

// displaced reports whether the book lacks a reservation only because another with its id won a merge.
func (e *Edge) displaced(k book.Key, r call.Revision) bool {
	mark, found := e.endings.get(displacedIDOf(k, r))
	return found && !mark.confirmed() && !e.endedSince(endedIDOf(k), mark.stamp())
}
