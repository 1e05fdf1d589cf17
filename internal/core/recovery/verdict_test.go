package recovery

import (
	"testing"

	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

func at(pos unit.Position) unit.Mark { return unit.Mark{Incarnation: 1, Run: 7, Pos: pos} }

func logged(stage Stage) *Record {
	return &Record{Format: Format, Lineage: lineage.Lineage{at(10)}, Stage: stage, Sealed: stage == Closed, Born: ancient, Vouched: 7}
}

func TestEachStartHasOneVerdict(t *testing.T) {
	old := &Record{Format: 1, Lineage: lineage.Lineage{at(10)}, Vouched: 7}
	oldRestoring := &Record{Format: 1, Lineage: lineage.Lineage{at(10)}, Lost: true}
	for name, c := range map[string]struct {
		facts Facts
		want  Proof
	}{
		"a crash":                               {Facts{Record: logged(Serving), EdgeLog: Matches}, SameBoot},
		"a crash, and a copy in its place":      {Facts{Record: logged(Serving), EdgeLog: Matches, Copied: true}, NoProof},
		"a crash, and the plan's log is lost":   {Facts{Record: logged(Serving), EdgeLog: Matches, PlanLog: Contradicts}, NoProof},
		"a crash while restoring":               {Facts{Record: logged(Restoring), EdgeLog: Matches, Trusted: true}, NoProof},
		"a clone beside its living original":    {Facts{Record: logged(Serving), Contested: true, Trusted: true}, NoProof},
		"a power loss":                          {Facts{Record: logged(Serving)}, NoProof},
		"a power loss on a trusted disk":        {Facts{Record: logged(Serving), Trusted: true, Tip: at(9)}, TrustedDisk},
		"a trusted disk's tail is zeroed":       {Facts{Record: logged(Serving), Trusted: true, Tip: at(11)}, NoProof},
		"a trusted disk is copied":              {Facts{Record: logged(Serving), Trusted: true, Copied: true}, NoProof},
		"a trusted disk put back in one boot":   {Facts{Record: logged(Serving), Trusted: true, EdgeLog: Contradicts}, NoProof},
		"a clean restart never resumes":         {Facts{Record: logged(Closed), EdgeLog: Matches}, SealedLog},
		"a planned move":                        {Facts{Record: logged(Closed), Copied: true}, SealedLog},
		"a move away and back in one boot":      {Facts{Record: logged(Closed), EdgeLog: Contradicts, Marked: at(5)}, SealedLog},
		"a closed disk put back in one boot":    {Facts{Record: logged(Closed), EdgeLog: Contradicts, Marked: unit.Mark{Incarnation: 1, Run: 9, Pos: 12}}, NoProof},
		"a closed disk declared put back":       {Facts{Record: logged(Closed), PutBack: true}, NoProof},
		"init's folder":                         {Facts{Founder: true}, SealedLog},
		"init's folder put back in one boot":    {Facts{Founder: true, EdgeLog: Contradicts}, NoProof},
		"an empty disk":                         {Facts{Trusted: true}, NoProof},
		"an earlier release's log":              {Facts{Record: old}, SealedLog},
		"a copy of an earlier release's log":    {Facts{Record: old, Copied: true}, NoProof},
		"an earlier release that was restoring": {Facts{Record: oldRestoring, Trusted: true}, NoProof},
	} {
		if got := Judge(c.facts); got.Proof != c.want {
			t.Errorf("%s: the proof is %v (%s); want %v", name, got.Proof, got.Why, c.want)
		}
	}
}

func TestAMarkOfAnIncarnationThatAClosedLogHasReplacedIsNoEvidence(t *testing.T) {
	first, second := lineage.Undated(0), lineage.Dated(origin)
	closed := logged(Closed)
	closed.Lineage = lineage.Lineage{at(10), {Incarnation: second, Run: 8, Pos: 20}, {Incarnation: second, Run: 9, Pos: 30}}
	for marked, believed := range map[unit.Mark]bool{
		{Incarnation: first, Run: 7, Pos: 12}:       true,
		{Incarnation: first, Run: 6, Pos: 12}:       false,
		{Incarnation: second, Run: 8, Pos: 21}:      false,
		{Incarnation: second, Run: 9, Pos: 31}:      false,
		{Incarnation: second + 2, Run: 10, Pos: 31}: false,
	} {
		moved := Judge(Facts{Record: closed, EdgeLog: Contradicts, Marked: marked}).Proof == SealedLog
		m, _ := start(Facts{EdgeLog: Contradicts, Marked: marked}, 1)
		if swapped := m.MayInherit(closed, marked); moved != believed || swapped != believed {
			t.Errorf("beside the mark %+v the folder is believed: %v, and a backup's copy: %v", marked, moved, swapped)
		}
	}
}
