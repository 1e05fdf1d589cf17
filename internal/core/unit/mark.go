package unit

import "cmp"

// IncarnationID names an unbroken history of one edge. It is never zero. An edge's first is random and odd,
// and each later one is even, and is the time of the break that began it.
type IncarnationID uint64

// FirstIncarnation names the history of a folder that has never been started.
func FirstIncarnation(random uint64) IncarnationID { return IncarnationID(random | 1) }

// IncarnationAt names the history that a break begins.
func IncarnationAt(t Time) IncarnationID { return IncarnationID(t) &^ 1 }

// Began is the time of the break that began an incarnation, or zero for an edge's first.
func (i IncarnationID) Began() Time {
	if i&1 != 0 {
		return 0
	}
	return Time(i)
}

// RunID names one run of an edge: a start, and the processes that resume it after crashes in the same boot.
// It is random and never zero.
type RunID uint64

// RunNumber orders an edge's runs. It is the generation of the edge's home, and then a count from 1.
// A run that no home has numbered has zero.
type RunNumber uint64

// FirstRun is the first number that a generation of a home gives an edge.
func FirstRun(g Generation) RunNumber { return RunNumber(g)<<32 | 1 }

// Generation is that of the home which gave the number.
func (n RunNumber) Generation() Generation { return Generation(n >> 32) }

// Position counts the frames of an edge's log.
type Position uint64

// Mark is a point in an edge's history, as a witness remembers it. The zero Mark means
// that the witness has heard nothing.
type Mark struct {
	Incarnation IncarnationID `pb:"1"`
	Number      RunNumber     `pb:"2"`
	Run         RunID         `pb:"3"`
	Pos         Position      `pb:"4"`
}

// CompareRuns orders the runs of two marks. Those without numbers are ordered only by their incarnations.
func (m Mark) CompareRuns(o Mark) int {
	return cmp.Or(cmp.Compare(m.Number, o.Number), cmp.Compare(m.Incarnation.Began(), o.Incarnation.Began()))
}

// Compare ranks the logs that end at two marks, by run and then by position.
func (m Mark) Compare(o Mark) int { return cmp.Or(m.CompareRuns(o), cmp.Compare(m.Pos, o.Pos)) }
