// Package lineage is what an edge's log says of its own past: which runs wrote it, and what its breaks have lost.
// The runs are compared with what witnesses remember, to tell a current log from an old one. Length
// alone cannot: an old log that has run for a while is as long as the one that it replaced.
package lineage

import (
	"cmp"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// maxRuns bounds a lineage through any number of reboots.
const maxRuns = 256

// MostAlone bounds the runs in a row that have no number, so that a lineage keeps the last that had one.
const MostAlone = maxRuns / 2

// Lineage lists the latest runs of one incarnation, by the mark at which each ended. The last is the one now writing.
type Lineage []unit.Mark

// Head is the mark of the run now writing, or the zero Mark for an empty log.
func (l Lineage) Head() unit.Mark {
	if len(l) == 0 {
		return unit.Mark{}
	}
	return l[len(l)-1]
}

// Reach records how far the run now writing has got.
func (l Lineage) Reach(pos unit.Position) { l[len(l)-1] = l.Head().At(pos) }

// End is that position.
func (l Lineage) End() unit.Position { return l.Head().In(l.Head().Run) }

// Begin adds a run, which starts at the given mark. A new incarnation forgets all before it.
func (l Lineage) Begin(m unit.Mark) Lineage {
	if m.Incarnation != l.Head().Incarnation {
		return Lineage{m}
	}
	oldest := max(0, len(l)-maxRuns+1)
	for oldest < len(l) && l.wentAlone(oldest) { // Otherwise it would pass for a rival of the forgotten run whose number it has.
		oldest++
	}
	return append(slices.Clone(l[oldest:]), m)
}

func (l Lineage) wentAlone(i int) bool {
	return i > 0 && l[i].Number != 0 && l[i].Number == l[i-1].Number
}

// Alone counts the runs at the end that have gone on without a number of their own. Each has that of the run before it.
func (l Lineage) Alone() (runs int) {
	for i := len(l) - 1; l.wentAlone(i); i-- {
		runs++
	}
	return runs
}

// Numbered is where the last run with a number of its own ended. A log ranks by that, since an old disk can write any length alone.
func (l Lineage) Numbered() unit.Mark { return l[:len(l)-l.Alone()].Head() }

// Before returns the runs before one whose number home has also given to a rival, which has checked in. A log ranks by those.
func (l Lineage) Before(rival unit.Mark) Lineage {
	numbered := l.Numbered()
	if rival.Number == 0 || rival.Number != numbered.Number || rival.Run == numbered.Run {
		return l
	}
	return l[:len(l)-l.Alone()-1]
}

// Number gives the run now writing a number of its own.
func (l Lineage) Number(n unit.RunNumber) { l[len(l)-1].Number = n }

// Lacks reports whether a witness has heard something that should be in the log, and is not.
//
// A run from before the oldest that is listed says nothing. Either a break has done without
// its last records, or so many starts have followed it that it has been forgotten.
func (l Lineage) Lacks(heard unit.Mark) bool {
	holds := func(run unit.Mark) bool { return run.Reaches(heard) }
	if heard == heard.At(0) || slices.ContainsFunc(l, holds) {
		return false
	}
	return len(l) == 0 || heard.CompareRuns(l[0]) >= 0
}

// LastRun is the run that an edge's account stood at, as when an operator freed its quota.
type LastRun struct {
	Node unit.NodeID `pb:"1"`
	Mark unit.Mark   `pb:"2"`

	// Unmet is the generation that freed the quota, if the edge had never checked in with it. The Mark is then an earlier one's, or zero.
	Unmet unit.Generation `pb:"3" since:"7"`
	At    unit.Time       `pb:"4" since:"7"` // The quota was freed then, if that is known.
}

// ForfeitsIn returns the forfeits by one steward that a plan has recorded.
func ForfeitsIn(p *plan.Plan, by unit.StewardID) (list []LastRun) {
	for id := range p.Nodes {
		for _, f := range p.Nodes[id].Forfeits {
			if f.Steward == by {
				list = append(list, LastRun{Node: unit.NodeID(id), Mark: f.Mark, Unmet: f.Unmet, At: f.At})
			}
		}
	}
	return list
}

// ForPlan returns an edge's forfeits among those of one steward, as a plan records them.
func ForPlan(forfeits []LastRun, by unit.StewardID, edge unit.NodeID) (list []plan.Forfeit) {
	for _, f := range forfeits {
		if f.Node == edge {
			list = append(list, plan.Forfeit{Steward: by, Mark: f.Mark, Unmet: f.Unmet, At: f.At})
		}
	}
	return list
}

// Latest returns the latest of each edge's runs in some lists, sorted by edge.
func Latest(lists ...[]LastRun) []LastRun {
	all := slices.Concat(lists...)
	slices.SortStableFunc(all, func(a, b LastRun) int { return cmp.Or(cmp.Compare(a.Node, b.Node), b.Mark.Compare(a.Mark)) })
	return slices.CompactFunc(all, func(a, b LastRun) bool { return a.Node == b.Node })
}
