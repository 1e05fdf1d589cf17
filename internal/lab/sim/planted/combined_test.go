package planted

import "headroom/internal/lab/sim/check"

// These put back wrong answers that a release gave only when several features met.
var combinedBugs = []bug{
	{"what is kept gets no later deadline", check.Outlasts, "TestKeptReservationsOutlastALoweredMaxTTL",
		"ledger/fence.go", "until = f.Deadline", "if !BUG { until = f.Deadline }"},
	{"what is kept gets no later deadline", "", "",
		"edge/fence.go", "order.Until = fc.restored.until", "if !BUG { order.Until = fc.restored.until }"},
	{"what is kept gets no later deadline", "", "",
		"steward/session.go", "l.horizonCovering(m.Until)", "l.horizonCovering(func() unit.Time { if BUG { return 0 }; return m.Until }())"},
	{"an unknown amount shows nothing to drain", check.Overbooked, byChaos,
		"../serve/operator/link.go", "case l.Unknown > 0:", "case !BUG && l.Unknown > 0:"},
	{"a ledger that lags the plan shows nothing to drain", check.OverGranted, "TestALinkIsNotDrainedUntilItsStewardHasThePlan",
		"../serve/operator/link.go", "case l.Capacity > planned:", "case !BUG && l.Capacity > planned:"},
	{"one word ends every fence", check.EarlyReclaim, "TestEndingTheLatestFenceLeavesAnEarlierOne",
		"ledger/fence.go", "case !slices.Contains(w.Fences, f.Name):", "case !BUG && !slices.Contains(w.Fences, f.Name):"},
	{"a new limit leaves out what is being kept", check.UnbackedQuota, "TestANewLimitCountsWhatIsBeingKept",
		"edge/fence.go", "s.fence.need == 0 && order.Plan != fc.quota.plan.Rank() {", "!BUG && s.fence.need == 0 && order.Plan != fc.quota.plan.Rank() {"},
	{"a new limit leaves out what is being kept", "", "",
		"edge/orders.go", "\tif order.Plan != e.plan.Rank() {", "if !BUG && order.Plan != e.plan.Rank() {"},
	{"a new limit's quota is sent before its commit", check.UnbackedQuota, byChaos,
		"ledger/adopt.go", "l.raise(c, copies, c.Deadline, c)", "was := l.changedAt[c.Node]; if l.raise(c, copies, c.Deadline, c); BUG { l.changedAt[c.Node] = was }"},
	{"an oscillator is taken to be within 100 ppm", check.Stuck, byChaos,
		"clock/rate.go", "return likely + wander", "if BUG { return wander }; return likely + wander"},
	{"a Reserve goes on waiting after its repeat is rejected", check.RepeatDiffers, byChaos,
		"edge/wait.go", "endWaits(id string) {", "endWaits(id string) {\nif BUG { return }"},
	{"a planned move discards its replicas without a trial", check.Stuck, byChaos,
		"replica/slot.go", "case s.host.Copied && s.host.Moved &&", "case !BUG && s.host.Copied && s.host.Moved &&"},
	{"any machine of a founder founds a refounded steward", check.LedgersDiffer, "TestOnlyOneMachineOfAnEdgeFoundsARefoundedSteward",
		"replica/order.go", "(st.Generation == 0 ||", "(BUG || st.Generation == 0 ||"},
	{"an edge with no steward goes on with its events", check.BadEvents, "TestAnEdgeWithNoStewardBeginsANewStreamOfEvents",
		"edge/start.go", "e.records.breakStream(e.commonEvents) // No steward", "if !BUG { e.records.breakStream(e.commonEvents) } // No steward"},
}
