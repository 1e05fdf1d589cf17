package recovery

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestADeclarationBeginsANewHistoryOfADiskThatIsStillRestoring(t *testing.T) {
	m, _ := start(Facts{Record: logged(Serving)}, 1)
	m.Date(time.Hour)
	m.Disprove(DeclaredPutBack)
	if m.Date(time.Hour); m.Record().Born < origin {
		t.Errorf("the disk was born at %d, so it would found a steward again", m.Record().Born)
	}
}

func TestADeclarationBarsClosedCopiesUntilANewIncarnationIsVouchedFor(t *testing.T) {
	for name, running := range map[string]bool{"before the start": false, "while restoring": true} {
		m, _ := start(Facts{Record: logged(Serving), PutBack: !running}, 1)
		if running {
			m.Disprove(DeclaredPutBack)
		}
		if m, _ = start(Facts{Record: new(m.Record())}, 2); m.MayInherit(logged(Closed), unit.Mark{}) {
			t.Errorf("%s: a closed copy undoes the declaration after a restart", name)
		}
		m.Vouch()
		old := m.Record()
		m.Close()
		m.Seal()
		if next, _ := start(Facts{Record: &old}, 3); !next.MayInherit(new(m.Record()), unit.Mark{}) {
			t.Errorf("%s: the declaration costs a later close its proof", name)
		}
	}
}

func TestACrashDoesNotUndoADeclarationThatCameWhileACopyWasTakenOver(t *testing.T) {
	m, _ := start(Facts{}, 1)
	m.Disprove(DeclaredPutBack)
	m.Inherit(logged(Closed), origin)
	if v := Judge(Facts{Record: new(m.Record()), EdgeLog: Matches}); v.Proof != NoProof {
		t.Errorf("the next start believes the log, since %s", v.Why)
	}
}
