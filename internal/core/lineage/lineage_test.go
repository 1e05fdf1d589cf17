package lineage

import (
	"testing"

	"headroom/internal/core/unit"
)

func mark(incarnation unit.IncarnationID, run unit.RunID, pos unit.Position) unit.Mark {
	return unit.Mark{Incarnation: incarnation, Run: run, Pos: pos}
}

func TestJudge(t *testing.T) {
	l := Lineage{mark(1, 10, 5), mark(3, 20, 50), mark(3, 21, 900)}
	for _, c := range []struct {
		name  string
		heard unit.Mark
		want  Comparison
	}{
		{"nothing", unit.Mark{}, Current},
		{"this run", mark(3, 21, 900), Current},
		{"an earlier run", mark(3, 20, 50), Current},
		{"more of an earlier run, though this disk is longer", mark(3, 20, 51), Behind},
		{"an unknown run", mark(3, 22, 1), Behind},
		{"an earlier incarnation", mark(1, 11, 999), Former},
		{"an unknown incarnation", mark(5, 30, 1), Behind},
	} {
		if got := l.Judge(c.heard); got != c.want {
			t.Errorf("a witness that heard %s: verdict %d, want %d", c.name, got, c.want)
		}
	}
}

func TestLivesThatTheDiskNeverHeardOfAreJudgedByTheirDates(t *testing.T) {
	const noon unit.Time = 1.8e18
	for _, c := range []struct {
		name        string
		own, others unit.IncarnationID
		want        Comparison
	}{
		{"an earlier date", Dated(noon), Dated(noon - 2), Former},
		{"a later date", Dated(noon), Dated(noon + 2), Behind},
		{"no date, on a dated disk", Dated(noon), Undated(1 << 63), Former},
		{"a date, on an undated disk", Undated(1 << 63), Dated(noon), Behind},
		{"no dates", Undated(100), Undated(50), Behind},
	} {
		if got := (Lineage{mark(c.own, 10, 5)}).Judge(mark(c.others, 20, 1)); got != c.want {
			t.Errorf("%s: verdict %d, want %d", c.name, got, c.want)
		}
	}
}

func TestAcknowledgingALifeClaimsNoneOfItsRecords(t *testing.T) {
	head, old := mark(3, 20, 3), mark(1, 10, 70)
	l := Lineage{head}.Acknowledge(old)
	if l.Judge(old) != Former || l.Includes(old) || l.Head() != head {
		t.Fatalf("after Acknowledge: %v", l)
	}
	if l = l.Absorb(Lineage{old}); !l.Includes(old) || l.Head() != head {
		t.Fatalf("after Absorb: %v", l)
	}
}

func TestALaterIncarnationIsNeverAFormerOne(t *testing.T) {
	rival := unit.Mark{Incarnation: Dated(200), Run: 3, Pos: 5}
	mine := Lineage{{Incarnation: Dated(100), Run: 1, Pos: 9}}.Absorb(Lineage{rival})
	if got := mine.Judge(rival); got != Behind {
		t.Errorf("a rival whose copy was restored is judged %d", got)
	}
}

func TestAFullAncestryForgetsItsOldestRunsHoweverItLearntOfThem(t *testing.T) {
	var copied Lineage
	for run := range unit.RunID(maxRuns) {
		copied = copied.Begin(mark(Undated(0), run+1, unit.Position(run+1)))
	}
	last, restart := copied.Head(), mark(Dated(100), 5002, 9)
	own := Lineage{mark(Dated(100), 5000, 3), mark(Dated(100), 5001, 6)}

	if l := (Lineage{own[0]}).Acknowledge(last).Absorb(copied).Begin(restart); !l.Includes(last) || l.Includes(copied[0]) {
		t.Error("the run that a witness named first is forgotten before older ones")
	}
	if l := (Lineage{own[0], own[1]}).Absorb(copied).Begin(restart); !l.Includes(own[0]) || !l.Includes(last) {
		t.Error("a late copy's runs displace later ones")
	}
}

func TestAProvisionalRunTakesNoRecentRunToTheFront(t *testing.T) {
	var stale Lineage
	for run := range unit.RunID(maxRuns - 1) {
		stale = stale.Begin(mark(Dated(100), run+1, unit.Position(run+1)))
	}
	recent := mark(Dated(100), 5000, 5000)
	late := stale.Begin(recent).Begin(mark(Undated(7), 5001, 1)).Begin(mark(Dated(200), 5002, 9))

	l := stale.Begin(mark(Dated(300), 5003, 3)).Absorb(late).Begin(mark(Dated(300), 5004, 6))
	if !l.Includes(recent) || l.Includes(stale[0]) {
		t.Error("the run before a provisional one is forgotten before older ones")
	}
}
