package planted

import "headroom/internal/lab/sim/check"

// These put back wrong answers that a release gave only when several features met.
var combinedBugs = []bug{
	{"what is kept gets no later deadline", check.Outlasts, "TestKeptReservationsOutlastALoweredMaxTTL",
		"ledger/fence.go", "until = f.Deadline", "if !BUG { until = f.Deadline }"},
	{"what is kept gets no later deadline", "", "",
		"edge/quota/checkin.go", "Until: q.edge.LastExpiry()", "Until: func() unit.Time { if BUG { return 0 }; return q.edge.LastExpiry() }()"},
	{"an unknown amount shows nothing to drain", check.Overbooked, byChaos,
		"../serve/operator/link.go", "case l.Unknown > 0:", "case !BUG && l.Unknown > 0:"},
	{"a ledger that lags the plan shows nothing to drain", check.OverGranted, "TestALinkIsNotDrainedUntilItsStewardHasThePlan",
		"../serve/operator/link.go", "case l.Capacity > planned:", "case !BUG && l.Capacity > planned:"},
	{"one word ends every fence", check.UnbackedQuota, "TestEndingTheLatestFenceLeavesAnEarlierOne",
		"ledger/fence.go", "case !slices.Contains(w.Fences, f.Name):", "case !BUG && !slices.Contains(w.Fences, f.Name):"},
	{"a new limit's quota is sent before its commit", check.UnbackedQuota, byChaos,
		"ledger/adopt.go", "l.raise(c, copies, c.Deadline, c)", "was := l.changedAt[c.Node]; if l.raise(c, copies, c.Deadline, c); BUG { l.changedAt[c.Node] = was }"},
	{"an oscillator is taken to be within 100 ppm", check.Stuck, byChaos,
		"clock/rate.go", "return likely + wander", "if BUG { return wander }; return likely + wander"},
	{"a Reserve goes on waiting after its repeat is rejected", check.RepeatDiffers, byChaos,
		"edge/admit/wait.go", "endWaits(later *call.Request) {", "endWaits(later *call.Request) {\nif BUG { return }"},
	{"a planned move discards its replicas without a trial", check.Stuck, byChaos,
		"replica/origin.go", "(!s.current() ||", "(BUG || !s.current() ||"},
	{"any machine of a founder founds a refounded steward", check.LedgersDiffer, "TestOnlyOneMachineOfAnEdgeFoundsARefoundedSteward",
		"replica/hosting.go", "(st.Generation == 0 ||", "(BUG || st.Generation == 0 ||"},
}
