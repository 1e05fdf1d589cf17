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

// Position counts the frames of one log. Two runs may each write their own frame at a position, so that of another log is read from its Mark, by its run.
type Position uint64

// Mark is a point in an edge's history, as a witness remembers it. The zero Mark means
// that the witness has heard nothing.
type Mark struct {
	Incarnation IncarnationID `pb:"1"`
	Number      RunNumber     `pb:"2"`
	Run         RunID         `pb:"3"`
	pos         Position      `pb:"4"`
}

// In returns the position if the mark is of that run, and otherwise zero.
func (m Mark) In(run RunID) Position {
	if m.Run != run {
		return 0
	}
	return m.pos
}

// At returns the mark of another position in the same run.
func (m Mark) At(pos Position) Mark {
	m.pos = pos
	return m
}

// Plus returns the mark so many frames later, or earlier if that is negative.
func (m Mark) Plus(frames int) Mark { return m.At(m.pos + Position(frames)) }

// Heard returns the mark once a run is known to have got so far. Word of any other run changes nothing.
func (m Mark) Heard(run RunID, pos Position) Mark {
	if run != m.Run {
		return m
	}
	return m.At(max(m.pos, pos))
}

// Reaches reports whether a log that ends at this mark has got as far as another in the same run, or that one names no frame.
func (m Mark) Reaches(o Mark) bool { return m.In(o.Run) >= o.pos }

// CompareRuns orders the runs of two marks. Those without numbers are ordered only by their incarnations.
func (m Mark) CompareRuns(o Mark) int {
	return cmp.Or(cmp.Compare(m.Number, o.Number), cmp.Compare(m.Incarnation.Began(), o.Incarnation.Began()))
}

// Compare ranks the logs that end at two marks, by run and then by length. Runs that go on alone share a number, and rank by length.
// A higher log need not have a lower one's frames: only Reaches and a lineage say that.
func (m Mark) Compare(o Mark) int { return cmp.Or(m.CompareRuns(o), cmp.Compare(m.pos, o.pos)) }
