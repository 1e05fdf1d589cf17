package lineage

import (
	"testing"

	"headroom/internal/core/unit"
)

func mark(life unit.LifeID, run unit.RunID, pos unit.Position) unit.Mark {
	return unit.Mark{Life: life, Run: run, Pos: pos}
}

func TestJudge(t *testing.T) {
	l := Lineage{mark(1, 10, 5), mark(2, 20, 50), mark(2, 21, 900)}
	for _, c := range []struct {
		name  string
		heard unit.Mark
		want  Verdict
	}{
		{"nothing", unit.Mark{}, Current},
		{"this run", mark(2, 21, 900), Current},
		{"an earlier run", mark(2, 20, 50), Current},
		{"more of an earlier run, though this disk is longer", mark(2, 20, 51), Behind},
		{"an unknown run", mark(2, 22, 1), Behind},
		{"an earlier life", mark(1, 11, 999), Former},
		{"an unknown life", mark(3, 30, 1), Behind},
	} {
		if got := l.Judge(c.heard); got != c.want {
			t.Errorf("a witness that heard %s: verdict %d, want %d", c.name, got, c.want)
		}
	}
}

func TestAcknowledgingALifeClaimsNoneOfItsRecords(t *testing.T) {
	head, old := mark(2, 20, 3), mark(1, 10, 70)
	l := Lineage{head}.Acknowledge(old)
	if l.Judge(old) != Former || l.Includes(old) || l.Head() != head {
		t.Fatalf("after Acknowledge: %v", l)
	}
	if l = l.Absorb(Lineage{old}); !l.Includes(old) || l.Head() != head {
		t.Fatalf("after Absorb: %v", l)
	}
}
