package planted

import "headroom/internal/lab/sim/check"

// aloneBugs each let an edge that has rebooted spend what is no longer its own, or keep it from deciding.
var aloneBugs = []bug{
	{"a return leaves before the log has it", check.UnbackedQuota, "TestAReturnIsInTheLogBeforeItsStewardHearsOfIt",
		"edge/quota/logged.go", "	if !q.logs {\n		return", "	if BUG || !q.logs {\n		return"},
	{"a lease never ends", check.UnbackedQuota, "TestADeadEdgesQuotaIsFreedOnlyAfterItsLease",
		"edge/quota/lease.go", "l.until != 0 && l.clock.Now() < l.until", "l.until != 0 && (BUG || l.clock.Now() < l.until)"},
	{"a lease never ends", check.UnbackedQuota, "TestADeadEdgesQuotaIsFreedOnlyAfterItsLease",
		"edge/quota/lease.go", "if m.Lease > q.clock.Now() {", "if BUG || m.Lease > q.clock.Now() {"},
	{"a dead edge's quota is freed within its lease", check.UnbackedQuota, "TestADeadEdgesQuotaIsFreedOnlyAfterItsLease",
		"steward/departure.go", "old.Allows(l.leased(node)); err != nil", "old.Allows(l.leased(node)); err != nil && !BUG"},
	{"a stalled trusted disk's close reaches the backups", check.UnbackedQuota, "TestAStalledTrustedDisksCloseCountsNowhere",
		"edge/durable/close.go", "case l.Plan.LeaseOf(l.Self) == 0:", "case BUG || l.Plan.LeaseOf(l.Self) == 0:"},
	{"a log ranks by what it has written alone", check.Altered, "TestWhatASnapshotWritesAloneOutranksNoBackup",
		"backup/rank.go", "s.forks[alone.Run] = runs.Numbered()", "if !BUG { s.forks[alone.Run] = runs.Numbered() }"},
	{"a fence ends within its lease", check.UnbackedQuota, "TestAFenceEndIsRefusedWithinTheLeaseAndNotKept",
		"edge/quota/fences.go", "old.Allows(leased); err != nil", "old.Allows(leased); err != nil && !BUG"},
}
