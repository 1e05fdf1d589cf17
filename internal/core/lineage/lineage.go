// Package lineage is the ancestry of an edge's disk: which runs wrote it, and how far each got.
// It is compared with what witnesses remember to tell a current disk from an old one. Length
// alone cannot: an old disk that has run for a while is as long as the one it replaced.
package lineage

import (
	"slices"

	"headroom/internal/core/unit"
)

// maxRuns bounds the ancestry. A witness that remembers an older run ends the epoch, which is safe.
const maxRuns = 1024

// Lineage lists runs by the mark at which each ended. The last is the one now writing.
// Runs of earlier incarnations are there if their records were restored, or a witness named them.
type Lineage []unit.Mark

// An incarnation's name is either a date or a random number, told apart by the lowest bit.
// Logs and ledgers store these names, so the encoding is fixed.
const undatedBit = 1

func dated(incarnation unit.IncarnationID) bool { return incarnation&undatedBit == 0 }

// Undated names an incarnation that has no place in the order: that of a folder that init made,
// or one that no witness has been told of yet.
func Undated(random uint64) unit.IncarnationID { return unit.IncarnationID(random | undatedBit) }

// Dated names an incarnation that follows another. The time must be one at which it truly held
// the edge, so that such names are in the order of the incarnations.
func Dated(t unit.Time) unit.IncarnationID { return unit.IncarnationID(t) &^ undatedBit }

// DatedAfter reports whether an incarnation is known to have held the edge after a time.
func DatedAfter(incarnation unit.IncarnationID, t unit.Time) bool {
	return dated(incarnation) && unit.Time(incarnation) > t
}

// Precedes reports whether one incarnation is known to have begun before another. An undated one
// that follows a dated one learns that it is not the first, and takes a date before it acts.
func Precedes(a, b unit.IncarnationID) bool { return dated(b) && (!dated(a) || a < b) }

// Successor is Dated, but comes after every incarnation in the ancestry, even one that a rival
// process dated a moment ago. Otherwise each of the two would take the other for the earlier.
func (l Lineage) Successor(t unit.Time) unit.IncarnationID {
	incarnation := Dated(t)
	for _, run := range l {
		if dated(run.Incarnation) && run.Incarnation >= incarnation {
			incarnation = run.Incarnation + undatedBit + 1
		}
	}
	return incarnation
}

// Comparison is what a witness's mark says about the disk.
type Comparison uint8

// The comparisons.
const (
	Current Comparison = iota // The disk holds all that the witness heard.
	Former                    // The witness heard from an earlier incarnation.
	Behind                    // The witness heard something that this disk knows nothing of.
)

// Head is the mark of the run now writing. The lineage must not be empty.
func (l Lineage) Head() unit.Mark { return l[len(l)-1] }

// Reach records how far the run now writing has got.
func (l Lineage) Reach(pos unit.Position) { l[len(l)-1].Pos = pos }

// Begin adds a run, which starts at the given mark.
func (l Lineage) Begin(m unit.Mark) Lineage {
	return append(slices.Clone(l[max(0, len(l)-maxRuns+1):]), m)
}

// Judge compares a witness's mark with the ancestry.
func (l Lineage) Judge(m unit.Mark) Comparison {
	switch incarnation := l.Head().Incarnation; {
	case m == unit.Mark{}, m.Incarnation == incarnation && l.Includes(m):
		return Current
	case dated(incarnation) && Precedes(incarnation, m.Incarnation):
		return Behind
	case Precedes(m.Incarnation, incarnation), m.Incarnation != incarnation && slices.ContainsFunc(l, func(r unit.Mark) bool { return r.Incarnation == m.Incarnation }):
		return Former
	}
	return Behind
}

// Includes reports whether everything written up to the mark is reflected on this disk.
func (l Lineage) Includes(m unit.Mark) bool {
	return m.Pos == 0 || slices.ContainsFunc(l, func(r unit.Mark) bool { return r.Run == m.Run && r.Pos >= m.Pos })
}

// Follows is Includes, but also holds for a known run of an earlier incarnation, whose last records the head's has done without.
func (l Lineage) Follows(m unit.Mark) bool {
	return l.Includes(m) || Precedes(m.Incarnation, l.Head().Incarnation) && slices.ContainsFunc(l, func(r unit.Mark) bool { return r.Run == m.Run })
}

// Continues reports whether the ancestry stands at the very position at which a log ended, with none of its records missing.
func (l Lineage) Continues(end unit.Mark) bool { return l.Head().Pos == end.Pos && l.Includes(end) }

// Acknowledge records that the mark's incarnation existed, without claiming any of its records.
func (l Lineage) Acknowledge(m unit.Mark) Lineage {
	return l.Absorb(Lineage{{Incarnation: m.Incarnation, Run: m.Run}})
}

// Absorb adds the runs of another ancestry, whose records have been restored. Each goes before all that are known
// to follow it, since Begin forgets from the front.
func (l Lineage) Absorb(other Lineage) Lineage {
	next := len(l) - 1
	for j, m := range slices.Backward(other) {
		i := slices.IndexFunc(l, func(r unit.Mark) bool { return r.Run == m.Run })
		if i < 0 {
			i = l[:next].placeFor(other[:j+1].lastDated())
			l = slices.Insert(l, i, m)
		} else if m.Incarnation != l.Head().Incarnation {
			l[i].Pos = max(l[i].Pos, m.Pos)
		}
		next = i
	}
	return l
}

// lastDated returns the last incarnation that has a date, or else the head's. A provisional run follows that one, although it has none.
func (l Lineage) lastDated() unit.IncarnationID {
	for _, run := range slices.Backward(l) {
		if dated(run.Incarnation) {
			return run.Incarnation
		}
	}
	return l.Head().Incarnation
}

// placeFor returns the place of the first run of a later incarnation than the given one, or else the length.
func (l Lineage) placeFor(incarnation unit.IncarnationID) int {
	if i := slices.IndexFunc(l, func(r unit.Mark) bool { return Precedes(incarnation, r.Incarnation) }); i >= 0 {
		return i
	}
	return len(l)
}
