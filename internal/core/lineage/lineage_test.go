package lineage_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

func mark(incarnation unit.IncarnationID, number unit.RunNumber, pos unit.Position) unit.Mark {
	return unit.Mark{Incarnation: incarnation, Number: number, Run: unit.RunID(1000 + number)}.At(pos)
}

func TestWhatAWitnessSaysOfALog(t *testing.T) {
	log := lineage.Lineage{mark(1, 2, 50)}.Begin(mark(100, 4, 60)).Begin(mark(100, 6, 70))
	for name, c := range map[string]struct {
		heard unit.Mark
		lacks bool
	}{
		"nothing":                      {unit.Mark{}, false},
		"its end":                      {mark(100, 6, 70), false},
		"a later frame":                {mark(100, 6, 71), true},
		"more of an earlier run":       {mark(100, 4, 61), true},
		"a rival run that is shorter":  {mark(100, 5, 61), true},
		"the tail that its break lost": {mark(1, 3, 900), false},
		"a run of the old incarnation from after the break": {mark(1, 5, 51), true},
	} {
		if log.Lacks(c.heard) != c.lacks {
			t.Errorf("%s: it lacks that: %t", name, !c.lacks)
		}
	}
}

func TestNoNumberOfRebootsMakesAWitnessObject(t *testing.T) {
	var log lineage.Lineage
	for n := range unit.RunNumber(2000) {
		log = log.Begin(mark(1, n+1, unit.Position(n+1)))
	}
	if log.Lacks(mark(1, 1, 1)) || len(log) > 1000 {
		t.Errorf("a log that lists %d runs lacks its first", len(log))
	}
}

func TestAGapTellsItsRevisionsFromThoseAroundIt(t *testing.T) {
	at := func(d time.Duration) unit.Time { return unit.Time(1_800_000_000 * time.Second).Add(d) }
	gaps := lineage.Gaps{{From: at(time.Second), To: at(3 * time.Second)}}
	before, within := call.FirstRevision(at(0)), call.FirstRevision(at(2*time.Second))
	lost, after := before.Next(at(2*time.Second)), before.Next(gaps.After(at(2900*time.Millisecond)))
	if gaps.Made(before) || !gaps.Made(lost) || gaps.Made(after) {
		t.Error("a change is put on the wrong side of the gap")
	}
	if gaps.Admitted(lost) || !gaps.Admitted(within) || gaps.Precede(after) || !gaps.Precede(call.FirstRevision(gaps.After(at(0)))) {
		t.Error("an admit is put on the wrong side of the gap")
	}
	if gaps.Precede(within) || !gaps.Precede(within.Next(gaps.After(at(0)))) {
		t.Error("a lost admit is not told from its repeat")
	}
	if !gaps.Hide(lost, before) || !gaps.Hide(lost, after) || gaps.Hide(before, after) || gaps.Hide(lost, lost) {
		t.Error("a live reservation's revisions are misjudged")
	}
}

// It tries every admit and change around both ends of a gap, in quarters of a millisecond, and again a period of the lives earlier.
func TestATailClaimsAllOfItsAdmitsAndNoneThatItCannotWarnOf(t *testing.T) {
	const (
		noon   unit.Time = 1.8e18
		step             = call.AdmitGrain / 4
		period           = call.AdmitGrain << 23
	)
	around := func(middles ...unit.Time) (times []unit.Time) {
		for _, middle := range middles {
			for d := -20 * step; d <= 20*step; d += step {
				times = append(times, middle.Add(d))
			}
		}
		return times
	}
	for _, from := range around(noon) {
		gap := lineage.Gap{From: from, To: from.Add(time.Second)}
		gaps := lineage.Gaps{gap}
		for _, admit := range around(gap.From.Add(-period), gap.From, gap.To) {
			for _, change := range around(admit, gap.From, gap.To) {
				first := call.FirstRevision(admit)
				if admit > gap.To {
					first = call.FirstRevision(gaps.After(admit))
				}
				claimed := gaps.Admitted(first.Next(max(admit, change)))
				if inTail := gap.From <= admit && admit <= gap.To; inTail && !claimed {
					t.Fatalf("%+v does not claim an admit at %d", gap, admit)
				}
				if claimed && !gaps.CouldClaim(first, admit) {
					t.Fatalf("%+v claims an admit at %d, whose end would leave no trace", gap, admit)
				}
			}
		}
	}
}

func TestAForgottenRunSaysNothingThoughOneWentOnAloneUnderItsNumber(t *testing.T) {
	first := unit.Mark{Incarnation: 1, Number: 1, Run: 1}.At(1)
	l := lineage.Lineage{first}.Begin(unit.Mark{Incarnation: 1, Number: 1, Run: 2}.At(2))
	for n := range unit.RunNumber(3 * lineage.MostAlone) {
		if l = l.Begin(unit.Mark{Incarnation: 1, Number: 2 + n, Run: unit.RunID(3 + n)}.At(unit.Position(3 + n))); l.Lacks(first) {
			t.Fatalf("%d runs later, the log lacks what its first wrote", n+1)
		}
	}
}
