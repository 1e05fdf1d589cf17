package planted

import "headroom/internal/lab/sim/check"

// These break the rules that chaos holds the copies of a log, and late copies of a request, to.
var copyBugs = []bug{
	{"a receipt does not wait for the disk", check.FalseCopy, byChaos,
		"backup/keeper.go", "a wire.Attempt) *wire.Receipt {", "a wire.Attempt) *wire.Receipt {\nif BUG { s.synced = s.extent }"},
	{"a copy with a gap is whole", check.FalseCopy, byChaos,
		"backup/keeper.go", "s.whole && !m.Gap", "s.whole && (BUG || !m.Gap)"},
	{"a copy is written over unread", check.CopyErased, byChaos,
		"recovery/machine.go", "Wants(end unit.Mark) bool {", "Wants(end unit.Mark) bool {\nif BUG { return false }"},
	{"a former backup erases its copy at once", check.CopyErased, byChaos,
		"backup/keeper.go", "k.plan.Nodes[owner].State == plan.Retired {", "BUG || k.plan.Nodes[owner].State == plan.Retired {"},
	{"a failed read erases a copy", check.CopyErased, byChaos,
		"backup/loan.go", "s.waiting, s.failing = nil, c.Unread", "c.Unread = c.Unread && !BUG; s.waiting, s.failing = nil, c.Unread"},
	{"a Modify applies at any revision", check.Undone, byChaos,
		"edge/revision.go", "stale := namesAnother(r, &old)", "stale := !BUG && namesAnother(r, &old)"},
	{"a power loss costs the dead minute", check.NeedlessMinute, byChaos,
		"recovery/blind.go", "return f.Record == nil ||", "return BUG || f.Record == nil ||"},
	{"a clean stop costs the dead minute", check.NeedlessMinute, byChaos,
		"recovery/machine.go", "m.stage, m.save = m.record.Stage, save", "if m.stage, m.save = m.record.Stage, save; BUG && f.Record != nil && m.verdict.Proof == SealedLog { m.record.Blinded = true }"},
}
