package planted

import "headroom/internal/lab/sim/check"

// These break the rules that let a small steward survive one member being cloned or put back.
var memberBugs = []bug{
	{"an edge joins under an old plan", check.Stuck, "TestAnEdgeJoinsNoStewardBeforeItHasThePlanThatLetsIt",
		"replica/slot.go", "|| h.mayHaveToDrop(m.Plan)", "|| !BUG && h.mayHaveToDrop(m.Plan)"},
	{"a pair shrinks to one voter", check.Outlasts, "TestAPairDoesNotShrinkToAMemberThatCanBeCloned",
		"replica/repair.go", "case f.gone && (learner ||", "case f.gone && (BUG || learner ||"},
	{"a pair shrinks to one voter", "", "",
		"replica/leader.go", "(isMember(m.Settled.Roster, f.id) ||", "(BUG || isMember(m.Settled.Roster, f.id) ||"},
	{"a pair shrinks to one voter", "", "",
		"replica/witnesses.go", "testify(known wire.Settled) wire.Settled {", "testify(known wire.Settled) wire.Settled {\nif BUG { return known }"},
	{"a pair shrinks to one voter", "", "",
		"steward/memory.go", "if promise <= l.ahead", "if BUG || promise <= l.ahead"},
	{"one of a pair gives up a replica that was put back", check.Stuck, "TestEitherOfTwoEdgesMayBePutBackOrClonedWithNoCommand",
		"replica/group.go", "if m.Pair {", "if !BUG && m.Pair {"},
	{"two contradicted replicas recover from each other", check.LedgersDiffer, "TestTwoEdgesPutBackWithinOneBootDoNotVouchForEachOther",
		"replica/origin.go", "contradicted() bool { return ", "contradicted() bool { return !BUG && "},
	{"two contradicted replicas recover from each other", "", "",
		"replica/witnesses.go", "testify(known wire.Settled) wire.Settled {", "testify(known wire.Settled) wire.Settled {\nif BUG { return known }"},
	{"a removal does not wait for those who stay", check.LedgersDiffer, "TestARemovalLeavesNoCommitOnOneDiskAlone",
		"replica/repair.go", "if r.l.announced && !r.changing {", "if BUG || r.l.announced && !r.changing {"},
	{"a removal does not wait for those who stay", "", "",
		"replica/witnesses.go", "testify(known wire.Settled) wire.Settled {", "testify(known wire.Settled) wire.Settled {\nif BUG { return known }"},
	{"a removal does not wait for those who stay", "", "",
		"steward/memory.go", "promise, tag := remembered(m)", "if BUG { return true }\npromise, tag := remembered(m)"},
	{"an old roster is believed without a canvass", check.LedgersDiffer, "TestASnapshotFromBeforeTheSecondMemberJoinedDoesNotLeadAlone",
		"replica/canvass.go", "!count.allAnswered || count.blocking {", "BUG || !count.allAnswered || count.blocking {"},
}
