package planted

import "headroom/internal/lab/sim/check"

// These break only the first of two guards. A story that tests the rule itself catches each, by the name of the harm that it prevents.
var firstGuardBugs = []bug{
	{"a pair removes a voter", check.LedgersDiffer, "TestAPairNeverHasOneVoter",
		"replica/repair.go", "len(g.roster.Voters) > 2 ||", "BUG || len(g.roster.Voters) > 2 ||"},
	{"an edge claims without the time", check.EarlyReclaim, "TestAnEdgeWithoutTheTimeWaitsToClaimWhatMayHaveExpired",
		"edge/quota/checkin.go", "!q.edge.CaughtUpOnExpiry():", "!BUG && !q.edge.CaughtUpOnExpiry():"},
	{"a retired node trusts its clock alone", check.Revived, "TestARetiredEdgeDoesNotTakeItselfForAClusterOfOne",
		"node/plans.go", "self.State != plan.Retired {", "BUG || self.State != plan.Retired {"},
}
