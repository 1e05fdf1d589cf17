package planted

import "headroom/internal/lab/sim/check"

var loanBugs = []bug{
	{"a deputy repays what its edges hold", check.OverGranted, byChaos,
		"ledger/loan.go", "return whole.Pool()", "if BUG && l.Loans.Borrows { whole.Quota = 0 }; return whole.Pool()"},
	{"an edge gives up kept quota that it uses", check.EarlyReclaim, byChaos,
		"edge/quota/dealers.go", "side.own(), s.quota()-s.used);", "side.own(), map[bool]unit.Kbps{true: most, false: s.quota()-s.used}[BUG]);"},
	{"kept quota outlasts its steward's horizon", check.Outlasts, "TestWhatIsKeptFromARootOutOfReachEndsByItsHorizon",
		"edge/quota/dealers.go", "case side.used > 0:", "case side.used > 0 && !BUG:"},
	{"the log does not say who covers what", check.EarlyReclaim, "TestARefoundingInMidMoveFencesNothing",
		"edge/quota/dealers.go", "q.state.SetSplit(split)", "if !BUG { q.state.SetSplit(split) }"},
}
