package lineage

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// Word is what operators have said of an edge's earlier incarnations. It names incarnations and not runs or
// reservations, so it also holds for a copy of the log that nobody had seen when it was given. It only ever grows.
type Word struct {
	// Nothing that some incarnations changed is in use, except what this log holds. They are all
	// those before one, and those that are named.
	Before unit.IncarnationID   `cbor:",omitempty"`
	Named  []unit.IncarnationID `cbor:",omitempty"`

	// Shut is Before for copies alone. No operator has said it: an earlier release forgot what it had released of those incarnations.
	Shut unit.IncarnationID `cbor:",omitempty"`

	Forfeits []Forfeit `cbor:",omitempty"`
}

// Forfeit says that every reservation on a steward's links has ended, if it was last changed before a point.
type Forfeit struct {
	_        struct{} `cbor:",toarray"`
	Steward  unit.StewardID
	Before   unit.Mark
	WholeRun bool // Nobody knows how far that point's run went on, and all that it changed has ended too.
}

// LastRun is the run that an edge's account stood at, as when an operator freed its quota.
type LastRun struct {
	_    struct{} `cbor:",toarray"`
	Node unit.NodeID
	Mark unit.Mark
}

// Latest returns the latest of each edge's runs in some lists, sorted by edge.
func Latest(lists ...[]LastRun) []LastRun {
	all := slices.Concat(lists...)
	slices.SortStableFunc(all, func(a, b LastRun) int { return cmp.Compare(a.Node, b.Node) })
	latest := all[:0]
	for _, run := range all {
		switch last := len(latest) - 1; {
		case last < 0, latest[last].Node != run.Node:
			latest = append(latest, run)
		case Before(latest[last].Mark, run.Mark):
			latest[last] = run
		}
	}
	return latest
}

// Settles reports whether the word covers an incarnation.
func (w Word) Settles(incarnation unit.IncarnationID) bool {
	before := max(w.Before, w.Shut)
	return before != 0 && Precedes(incarnation, before) || slices.Contains(w.Named, incarnation)
}

// Forfeited reports whether a change on a steward's links has been ended by a forfeit.
func (w Word) Forfeited(steward unit.StewardID, change unit.Mark) bool {
	return slices.ContainsFunc(w.Forfeits, func(f Forfeit) bool {
		return f.Steward == steward && (Before(change, f.Before) || f.WholeRun && change.Run == f.Before.Run)
	})
}

// Join returns all that two words say.
func (w Word) Join(other Word) Word {
	both := Word{Before: w.Before, Shut: w.Shut}
	if dated(other.Shut) {
		both.Shut = max(w.Shut, other.Shut)
	}
	if dated(other.Before) {
		both.Before = max(w.Before, other.Before)
	}
	for _, incarnation := range slices.Concat(w.Named, other.Named) {
		if !both.Settles(incarnation) {
			both.Named = append(both.Named, incarnation)
		}
	}
	for _, f := range slices.Concat(w.Forfeits, other.Forfeits) {
		switch i := slices.IndexFunc(both.Forfeits, func(g Forfeit) bool { return g.Steward == f.Steward }); {
		case i < 0:
			both.Forfeits = append(both.Forfeits, f)
		case Before(both.Forfeits[i].Before, f.Before):
			both.Forfeits[i] = f
		}
	}
	return both
}
