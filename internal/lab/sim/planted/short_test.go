package planted

import "headroom/internal/lab/sim/check"

var shortBugs = []bug{
	{"what is long needs no allowance", check.Outlasts, byChaos,
		"edge/quota/allowance.go", "return q.LongUse(s)+more <= s.long", "return BUG || q.LongUse(s)+more <= s.long"},
	{"a long member of a group counts only for the use that it adds", check.Outlasts, "TestALongMemberOfAShortGroupNeedsAllowance",
		"edge/charge/long.go", "if !s.Sorted() {", "if BUG || !s.Sorted() {"},
	{"a raise of an allowance is spent before the steward has stated it", check.Outlasts, "TestASessionIsNotRenewedIntoAFilmWithoutAllowance",
		"edge/quota/allowance.go", "l.asked = l.wanted().Raised + use + band.high - has\n", "l.asked = l.wanted().Raised + use + band.high - has\nif BUG { l.totals.Raised = l.asked }\n"},
	{"an allowance is lowered below the long use", check.Outlasts, byChaos,
		"edge/quota/allowance.go", "l.totals.Lowered += has - use - held - band.low\n", "l.totals.Lowered += has - use - held - band.low\nif BUG { l.totals.Lowered += use }\n"},
	{"a fence keeps no allowance", check.Outlasts, "TestALostDisksFenceShrinks",
		"ledger/short.go", "wire.AllowanceOf(of.Lasting(t.Link))\n", "wire.AllowanceOf(of.Lasting(t.Link))\nif BUG { f.Totals[i].Long = wire.AllowanceOf(0) }\n"},
	{"an edge declares the slack that its short deadline has freed", check.Unbalanced, "TestAnEdgePastItsShortHorizonDeclaresNoSlackToARefoundedSteward",
		"edge/quota/allowance.go", "if a.soon.at == 0 {\n\t\treturn a.horizon", "if BUG || a.soon.at == 0 {\n\t\treturn a.horizon"},
	{"an edge that hears of its short deadline puts its short horizon off", check.UnbackedQuota, "TestAnEdgeThatOnlyHearsItsStewardGoesOnRenewingItsFilms",
		"edge/quota/checkin.go", "a.rejoins, a.checkedIn, a.lease = true, false, lease{}\n", "a.rejoins, a.checkedIn, a.lease = true, false, lease{}\nif BUG { a.soon.at = q.clock.Now().Add(q.plan.Lease) }\n"},
	{"a short deadline frees nothing", check.Leaked, byChaos,
		"steward/short.go", "if !a.Open || !a.Shrinks()", "if BUG || !a.Open || !a.Shrinks()"},
}
