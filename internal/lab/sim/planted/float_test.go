package planted

import "headroom/internal/lab/sim/check"

const (
	leaderCannotCommit = "TestALeaderThatCannotCommitFloatsOnlyWhatTheBooksBound"
	edgeIsDark         = "TestADarkEdgeKeepsALostGrantAndFreezesLittleElse"
	edgeBreaks         = "TestALostGrantIsCoveredThroughABreakAndTheEndOfItsFence"
	grantIsLate        = "TestALateGrantOfADeposedLeaderIsIgnoredEvenAfterACrash"
)

// These break the rules by which an edge may hear of a grant before it is committed.
var floatBugs = []bug{
	{"an uncommitted return floats", check.UnbackedQuota, byChaos,
		"ledger/float.go", "drawn <= link.Pool()", "(BUG || drawn <= link.Pool())"},
	{"a link's float has no cap", check.UnbackedQuota, byChaos,
		"ledger/float.go", "drawn+link.Withheld.Kbps <= link.Float()", "(BUG || drawn+link.Withheld.Kbps <= link.Float())"},
	{"an edge's float has no cap", check.UnbackedQuota, leaderCannotCommit,
		"ledger/float.go", "t.Total-a.Totals[i].Granted <= link.EdgeFloat()", "(BUG || t.Total-a.Totals[i].Granted <= link.EdgeFloat())"},
	{"a new leader withholds nothing", check.UnbackedQuota, byChaos,
		"ledger/float.go", "w.Each = max(w.Each, link.EdgeFloat())", "if !BUG { w.Each = max(w.Each, link.EdgeFloat()) }"},
	{"a lost grant is not recovered", check.UnbackedQuota, byChaos,
		"steward/float.go", "return g.Kbps <= ", "return BUG || g.Kbps <= "},
	{"a continued run does not state its use", check.UnbackedQuota, "TestAnEdgeThatRebootsWithALostGrantStillVouchesForAll",
		"ledger/float.go", "l.recoverGrants(a, use.Amounts, Total.Quota)", "if BUG { use = &wire.Use{} }; l.recoverGrants(a, use.Amounts, Total.Quota)"},
	{"a fence leaves out a lost grant", check.UnbackedQuota, edgeBreaks,
		"ledger/fence.go", "l.passMooring(of, &f.Charge)", "if !BUG { l.passMooring(of, &f.Charge) }"},
	{"the end of a fence frees a lost grant", check.UnbackedQuota, edgeBreaks,
		"ledger/fence.go", "l.passMooring(&f.Charge, &a.Charge)", "if !BUG { l.passMooring(&f.Charge, &a.Charge) }"},
	{"a crash forgets the term", check.UnbackedQuota, grantIsLate,
		"edge/quota/mark.go", "q.welcome(a)", "if BUG { a.Term = 0 }; q.welcome(a)"},
	{"a new limit leaves out a lost grant", check.UnbackedQuota, "TestANewLimitCountsALostGrant",
		"ledger/adopt.go", "l.covers(c, limit)", "map[bool]unit.Kbps{false: l.covers(c, limit), true: c.Total(limit.Of).Quota()}[BUG]"},
	{"a horizon floats", check.Outlasts, "TestAnEdgeHearsOfNoHorizonBeforeItsCommit",
		"steward/renewal.go", "r != nil && r.number", "!BUG && r != nil && r.number"},
	{"a floated grant counts as a promise", check.Stuck, edgeIsDark,
		"steward/memory.go", "w.Promise = min(w.Promise, wire.Promise(l.done))", "if !BUG { w.Promise = min(w.Promise, wire.Promise(l.done)) }"},
}
