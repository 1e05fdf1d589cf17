package lineage

import (
	"math"
	"slices"

	"headroom/internal/core/unit"
)

// Stamp is the point in an edge's history at which a reservation was last changed: a run and a position.
// Every reservation has one, so it is packed into a word, and names the run by a tag. Logs store stamps.
type Stamp uint64

const tagBits = 22

// tag is short for a run. Two runs of one ancestry never share one, and two of rival ancestries do so
// once in four million times. A reservation may then read as lost, and its bandwidth is still fenced.
type tag uint32

func tagOf(run unit.RunID) tag { return tag(run >> 1 & (1<<tagBits - 1)) } // The lowest bit of a run is always set.

// StampAt returns the stamp of a mark.
func StampAt(m unit.Mark) Stamp { return Stamp(m.Pos)<<tagBits | Stamp(tagOf(m.Run)) }

func (s Stamp) tag() tag           { return tag(s & (1<<tagBits - 1)) }
func (s Stamp) pos() unit.Position { return unit.Position(s >> tagBits) }

// Run is the stamp less its position, which is the same for all changes that one run made.
func (s Stamp) Run() Stamp { return Stamp(s.tag()) }

// Of reports whether a run made the change.
func (s Stamp) Of(run unit.RunID) bool { return s.tag() == tagOf(run) }

// Next is the stamp of a change in the frame that is being filled.
func (l Lineage) Next() Stamp {
	head := l.Head()
	head.Pos++
	return StampAt(head)
}

// IncarnationOf returns the incarnation that made a change, unless its run has been forgotten.
func (l Lineage) IncarnationOf(change Stamp) (_ unit.IncarnationID, known bool) {
	for _, run := range slices.Backward(l) {
		if change.Of(run.Run) {
			return run.Incarnation, true
		}
	}
	return 0, false
}

// NewRun draws the id of a run that is to join the ancestry.
func (l Lineage) NewRun(random func() uint64) unit.RunID {
	for {
		run := unit.RunID(random() | 1)
		if !slices.ContainsFunc(l, func(r unit.Mark) bool { return tagOf(r.Run) == tagOf(run) }) {
			return run
		}
	}
}

// Settle takes an operator's word that the earlier incarnations have left nothing in use but what this log
// holds. The log then counts as having all their records, so no old disk or copy can bring one back.
func (l Lineage) Settle() {
	for i := range l {
		if l[i].Incarnation != l.Head().Incarnation {
			l[i].Pos = math.MaxInt64
		}
	}
}

// Unread returns the same runs, without claiming any of their records.
func (l Lineage) Unread() Lineage {
	runs := slices.Clone(l)
	for i := range runs {
		runs[i].Pos = 0
	}
	return runs
}

// Index is an ancestry in which stamps can be looked up quickly.
type Index map[tag]unit.Mark

// Index returns the ancestry as it is now.
func (l Lineage) Index() Index {
	x := make(Index, len(l))
	for _, run := range l {
		x[tagOf(run.Run)] = run
	}
	return x
}

// Reflects reports whether the log has taken a change into account. If it lacks the reservation
// all the same, then it has seen that end.
func (x Index) Reflects(s Stamp) bool {
	run, known := x[s.tag()]
	return known && run.Pos >= s.pos()
}

// Mark unpacks a stamp. One whose run has been forgotten gives the zero Mark, which comes before all others.
func (x Index) Mark(s Stamp) unit.Mark {
	run, known := x[s.tag()]
	if known {
		run.Pos = s.pos()
	}
	return run
}

// Before orders two points of an edge's histories, by incarnation and then by position.
func Before(a, b unit.Mark) bool {
	if a.Incarnation == b.Incarnation || a.Run == 0 || b.Run == 0 {
		return a.Pos < b.Pos
	}
	return Precedes(a.Incarnation, b.Incarnation)
}
