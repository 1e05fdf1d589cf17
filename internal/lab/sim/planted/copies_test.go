package planted

import "headroom/internal/lab/sim/check"

// These break the rules that chaos holds the copies of a log, and late copies of a request, to.
var copyBugs = []bug{
	{"a receipt does not wait for the disk", check.FalseCopy, byChaos,
		"backup/keeper.go", "a wire.Attempt) *wire.Receipt {", "a wire.Attempt) *wire.Receipt {\nif BUG { c.front.synced = c.front.extent }"},
	{"a partial copy is stored as whole", check.FalseCopy, byChaos,
		"backup/slot.go", "whole: x.whole ||", "whole: BUG || x.whole ||"},
	{"a copy with a gap is whole", check.FalseCopy, byChaos,
		"backup/keeper.go", "if m.Gap && len(m.Parts) > 0 {", "if !BUG && m.Gap && len(m.Parts) > 0 {"},
	{"a former backup erases its copy at once", check.CopyErased, byChaos,
		"backup/former.go", "!k.mayAdmit(owner) {", "BUG || !k.mayAdmit(owner) {"},
	{"an unreadable copy is taken for none", check.WorseLog, byChaos,
		"backup/keeper.go", "s.unread = found.Unread", "s.unread = !BUG && found.Unread"},
	{"a Modify applies at any revision", check.Undone, byChaos,
		"edge/admit/revision.go", "stale := namesAnother(r, &old)", "stale := !BUG && namesAnother(r, &old)"},
}
