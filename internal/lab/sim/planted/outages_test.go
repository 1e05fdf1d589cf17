package planted

import "headroom/internal/lab/sim/check"

var outageBugs = []bug{
	{"a lesser class takes its turn whatever the steward says", check.WrongWay, "TestClassesMoveInTurnThoughOneEdgeIsSlow",
		"edge/quota/outlook.go", "case a.outlook.others.Lets(rank):", "case BUG || a.outlook.others.Lets(rank):"},
	{"an edge counts only its own reservations past a planned start", check.WrongWay, "TestRoomIsKeptOnlyFromWhatOutlastsThePlannedStart",
		"edge/quota/outlook.go", "case own+f.others.At(besideUpTo) <= f.Capacity:", "case own+f.others.At(besideUpTo) <= f.Capacity, BUG && own <= f.Capacity:"},
	{"a planned outage keeps room that nobody needs", check.WrongWay, "TestAPlannedOutageStrandsNothingAndWastesNoRoom",
		"steward/outlook.go", "= sums[rank] - own.UpTo.At(rank)\n", "= sums[rank] - own.UpTo.At(rank)\n				if BUG { others[i].UpTo[rank] = sums[rank] }\n"},
	{"a steward takes every edge to have heard of a link's state", check.Overbooked, "TestAProtectListKeepsRoomForAnEdgeThatHasNotHeardOfALinksState",
		"steward/linkstate.go", "; recent && (s == nil", "; !BUG && recent && (s == nil"},
	{"a silent edge is taken to go by the state before a link's latest", check.Overbooked, "TestAProtectListKeepsRoomWhateverElseASilentEdgeHasMissed",
		"../config/placement/protection.go", "if unheard(l) {\n			return", "if unheard(l) {\n			if BUG { return !down(l) }\n			return"},
	{"a small change of the room ahead is never told", check.WrongWay, "TestALargeRequestIsHeldToWhatIsPromisedPastAPlannedStart",
		"edge/quota/outlook.go", "case sums.Drifted(f.told, f.Capacity, tellers):", "case !BUG && sums.Drifted(f.told, f.Capacity, tellers):"},
	{"an edge takes no notice of an outage on its path", check.AdmittedOnCut, byChaos,
		"edge/quota/adopt.go", "c.planned.Reuses, c.planned.Out //", "c.planned.Reuses, !BUG && c.planned.Out //"},
	{"no room is kept for a silent edge's detour", check.Overbooked, "TestASilentEdgesTrafficIsCountedOnItsNewLinksUntilItIsBack",
		"plan/detour.go", "if !d.Since.After(follows) {", "if BUG || !d.Since.After(follows) {"},
	{"an edge takes a plan without the states in it", check.Overbooked, "TestAnEdgeThatHasThePlanHasHeardOfALinkDown",
		"edge/plan.go", "s.At != 0 && !forged {", "!BUG && s.At != 0 && !forged {"},
	{"an apply copies only one route of a protected path", check.Overbooked, "TestRoomIsKeptWhereAnApplyAndALinkDownTogetherMoveASilentEdge",
		"../config/placement/detours.go", "; isProtected(was) {", "; !BUG && isProtected(was) {"},
	{"a detour leaves idle edges their slack", check.Overbooked, "TestADetourTakesBackAnIdleEdgesSlack",
		"steward/deal.go", "-link.Pool(), 0)\n", "-link.Pool(), 0)\n	if BUG { books.Owed = 0 }\n"},
	{"what is released beside a detour is booked again", check.Overbooked, "TestWhatIsReleasedOnALinkThatADetourOverfillsIsNotBookedAgain",
		"edge/quota/share.go", "s.draining || s.overfull }", "s.draining || !BUG && s.overfull }"},
	{"a detour takes nothing of a class limit", check.Overbooked, "TestADetourCountsAgainstClassLimits",
		"steward/detours.go", "{ return d.byLink[link.Of] }", "{ if BUG { return d.byLink[link.ID] }; return d.byLink[link.Of] }"},
}
