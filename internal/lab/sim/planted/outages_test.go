package planted

import "headroom/internal/lab/sim/check"

var outageBugs = []bug{
	{"an edge takes no notice of an outage on its path", check.AdmittedOnCut, byChaos,
		"edge/quota/adopt.go", "c.planned.Reuses, c.planned.Out //", "c.planned.Reuses, !BUG && c.planned.Out //"},
	{"no room is kept for a silent edge's detour", check.Overbooked, "TestASilentEdgesTrafficIsCountedOnItsNewLinksUntilItIsBack",
		"steward/detours.go", "if !d.Since.After(follows) ||", "if BUG || !d.Since.After(follows) ||"},
	{"a detour leaves idle edges their slack", check.Overbooked, "TestADetourTakesBackAnIdleEdgesSlack",
		"steward/deal.go", "	withheld := l.keepTurns(", "if BUG { books.Owed = 0 }\n	withheld := l.keepTurns("},
	{"a detour's room outlasts its horizon", check.Stuck, "TestADeadEdgesDetourEndsWithItsQuota",
		"steward/detours.go", "|| l.site.Clock.Trusted() &&", "|| !BUG && l.site.Clock.Trusted() &&"},
}
