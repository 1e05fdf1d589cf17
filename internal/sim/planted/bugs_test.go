package planted

import "headroom/internal/sim/check"

// bug is one rule, broken. In its edits, BUG stands for a condition that is true when it is planted.
type bug struct {
	name  string
	want  check.Name
	edits []edit
}

// edit replaces the one place where a file under internal/core has some text.
type edit struct{ file, old, with string }

var bugs = []bug{
	{"answer before sync", check.Lost, []edit{
		{"edge/commit.go", "case l.saved >= l.needed:", "case BUG || l.saved >= l.needed:"},
	}},
	{"grant before commit", check.UnbackedQuota, []edit{
		{"steward/leader.go", "if s.gate <= l.done {", "if BUG || s.gate <= l.done {"},
	}},
	{"return before sync", check.UnbackedQuota, []edit{
		{"edge/commit.go", "lastFree() unit.Position {", "lastFree() unit.Position {\nif BUG { return 0 }"},
	}},
	{"reclaim before the horizon", check.EarlyReclaim, []edit{
		{"ledger/ledger.go", "stopwatch time.Duration) time.Duration {", "stopwatch time.Duration) time.Duration {\nif BUG { return d.Horizon.Sub(now) - Allowance }"},
	}},
	{"no horizon check", check.EarlyReclaim, []edit{
		{"edge/share.go", "case entry.Expires > s.account.horizon:", "case !BUG && entry.Expires > s.account.horizon:"},
	}},
	{"no fence", check.EarlyReclaim, []edit{
		{"ledger/apply.go", "fence(a *Account) {", "fence(a *Account) {\nif BUG { l.endEpoch(a); return }"},
	}},
	{"no fence on refounding", check.EarlyReclaim, []edit{
		{"ledger/adopt.go", "if len(link.Awaited) > 0 {", "if !BUG && len(link.Awaited) > 0 {"},
	}},
	{"no epoch or run check at the edge", check.UnbackedQuota, []edit{
		{"edge/account.go", "m.Run != e.state.Lineage.Head().Run || m.Epoch < a.epoch", "!BUG && (m.Run != e.state.Lineage.Head().Run || m.Epoch < a.epoch)"},
	}},
	{"no epoch or run check in the ledger", check.EarlyReclaim, []edit{
		{"ledger/apply.go", "a.Epoch != c.Epoch || a.Mark.Run != c.Run", "!BUG && (a.Epoch != c.Epoch || a.Mark.Run != c.Run)"},
	}},
	{"totals outlive their epoch", check.UnbackedQuota, []edit{
		{"edge/account.go", "enter(epoch unit.Epoch) {", "enter(epoch unit.Epoch) {\nif BUG && epoch > 1 { a.epoch, a.checkedIn = epoch, false; return }"},
	}},
	{"no survey before voting", check.LedgersDiffer, []edit{
		{"replica/slot.go", "g.beginSurvey(0)", "if g.beginSurvey(0); BUG { g.endSurvey(&caveat{}) }"},
	}},
	{"witnesses ignored", check.UnbackedQuota, []edit{
		{"lineage/lineage.go", "Judge(m unit.Mark) Verdict {", "Judge(m unit.Mark) Verdict {\nif BUG && m.Life == l.Head().Life { return Current }"},
	}},
	{"not found after a lost disk", check.Lost, []edit{
		{"edge/read.go", "return maybeLost", "if !BUG { return maybeLost }"},
	}},
	{"no tombstone", check.Revived, []edit{
		{"edge/request.go", "case state == book.Dead, e.lapsed(k):", "case !BUG && state == book.Dead, e.lapsed(k):"},
	}},
	{"the wall clock is believed", check.UnbackedQuota, []edit{
		{"clock/clock.go", "func (c *Clock) tick() {", "func (c *Clock) tick() {\nif BUG { c.origin = c.wall };"},
	}},
	{"a ttl is cut to fit", check.Shortened, []edit{
		{"edge/request.go", "Expires: e.clock.Now().Add(r.TTL), Terms: terms}", "Expires: e.clock.Now().Add(r.TTL), Terms: terms}\nif BUG { entry.Expires = min(entry.Expires, e.clock.Now().Add(e.plan.Lease)) }"},
	}},
	{"expiry frees nothing", check.Leaked, []edit{
		{"edge/expiry.go", "e.free(entry)", "if !BUG || entry.Restored { e.free(entry) }"},
	}},
}
