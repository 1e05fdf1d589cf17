package planted

import "headroom/internal/lab/sim/check"

// tailBugs each admit again what a log has seen end, or refuse what only its tail has held.
var tailBugs = []bug{
	{"the log's last millisecond is none of the tail's", check.NeedlessDoubt, byTails,
		"lineage/gaps.go", "return call.AdmitDate(g.From), call", "if BUG { return g.From + 1, g.To }\nreturn call.AdmitDate(g.From), call"},
	{"an end after a break leaves no lasting tombstone", check.Revived, byTails,
		"edge/store/lives.go", "if rec.State.Breaks.Gaps.CouldClaim(", "if !BUG && rec.State.Breaks.Gaps.CouldClaim("},
	{"the log's last ends leave no lasting tombstones", check.Revived, byTails,
		"edge/store/lives.go", "if rec.OnlyInTail(e.key", "if !BUG && rec.OnlyInTail(e.key"},
	{"the release of a lost revision is forgotten", check.Revived, byTails,
		"edge/store/lives.go", "case named != 0 &&", "case !BUG && named != 0 &&"},
	{"the release of a lost id is forgotten", check.Revived, byTails,
		"edge/store/lives.go", "case named == 0 &&", "case !BUG && named == 0 &&"},
	{"a late Reserve passes for a new one after a lost disk", check.Revived, "TestALateReserveRevivesNoIDWhoseReleaseWasLost",
		"edge/admit/blind.go", "if r.Revision != 0 ||", "if BUG || r.Revision != 0 ||"},
}
