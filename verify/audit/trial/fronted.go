package trial

import (
	"slices"
	"syscall"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
	"headroom/verify/audit/verdict"
)

var (
	tenantEvidence  = []string{verdict.Namesakes, verdict.Intrusions, verdict.BarredClasses, verdict.BarredPaths, verdict.LastHops, verdict.TenantListings, verdict.TenantEvents, verdict.FullTenants, verdict.FullOwners}
	gatewayEvidence = []string{verdict.Failovers, verdict.Searches, verdict.Passes, verdict.Barred, verdict.Returns,
		verdict.Ensured, verdict.LateWishes, verdict.StandingTerms, verdict.ReusedIDs}
)

// fronted are the trials of tenants, atomic batches, gateways, the export and giving way.
var fronted = []Trial{
	{Name: "tenants", tenants: true, machines: true, rich: true, keeps: true, maxTTL: longTTL,
		Needs: append(tenantEvidence, verdict.ReadsAfterCrash, verdict.Tails, verdict.Readmits, verdict.KeptReads), script: func(s *stage) {
			// Settled time follows each way of rebuilding an edge's counts, so that one which is too high shows.
			s.kill("all", 0.2)
			s.wait(settle)
			s.stop("stop, empty the folder", "west-1", s.do("wipe", "west-1"))
			s.wait(settle)
			s.cutAround("south-1", func() { s.wait(1.5); s.wipe("south-1"); s.wait(1) })
			s.wait(1)
			s.endFence("south-1")
			s.wait(settle + 1)
			s.change("lower limits", func(n *history.Network) {
				n.Tenants = slices.Clone(n.Tenants)
				n.OwnerLimit, n.Tenants[0].EdgeLimit = n.OwnerLimit*3/4, n.Tenants[0].EdgeLimit/2
			})
			s.wait(settle)
			s.putBack("north-1", true)
			s.keepFence("north-1")
			s.wait(settle)
			s.cutAround("west-1", func() { s.wait(1); s.kill("west-1", 0.2); s.wait(2) })
			s.wait(settle + 2)
		}},
	{Name: "atomics", trusted: true, rich: true, maxTTL: longTTL,
		Needs: []string{verdict.FailedBatches, verdict.UnansweredBatches, verdict.TailBatches, verdict.Tails}, script: func(s *stage) {
			s.Bundle()
			amid := func(edge string, fault func(string)) {
				s.Burst(edge, 200*time.Millisecond)
				s.wait(0.05)
				fault(edge)
			}
			for _, edge := range []string{"north-2", "south-3", "west-2"} {
				s.wait(1)
				amid(edge, func(edge string) { s.kill(edge, 0.1) })
				s.wait(1)
				amid(edge, s.powerOff)
			}
			s.wait(2)
			s.powerOff("all")
			s.wait(settle)
			s.pause("north-3", 3)
			s.wait(settle)
			amid("west-1", s.wipe)
			s.endFence("west-1")
			s.wait(3)
			s.during(history.Degrade, history.Slow, "north-1", s.do("slow", "north-1", "700ms"), func() {
				s.wait(1.3)
				s.Burst("north-1", 200*time.Millisecond) // The tail begins within it.
				s.wait(0.75)
				s.wipe("north-1")
			}, s.do("heal", "north-1"))
			s.wait(2)
			s.endFence("north-1")
			s.wait(3)
			// The best copy is the edge's own, and was taken amid large batches.
			s.cutAround("south-1", func() { s.wait(1); amid("south-1", s.copyOver) })
			s.wait(1)
			s.endFence("south-1")
			s.wait(settle + 2)
		}},
	{Name: "gateways", gateways: true, machines: true, rich: true, byHand: true, keeps: true, maxTTL: longTTL,
		Needs: append(gatewayEvidence, verdict.ReadsAfterCrash, verdict.KeptReads), script: func(s *stage) {
			s.View()
			s.Zap()
			s.must(s.Search())
			s.wait(settle)
			s.gatewayDown(0, syscall.SIGKILL, func() { s.wait(1) })
			s.wait(1)
			// Callers give up, and release through the other gateway what this one has yet to pass on.
			s.gatewayDown(1, syscall.SIGSTOP, func() { s.wait(5) })
			s.wait(settle)
			s.gatewayDown(0, syscall.SIGSTOP, func() { s.wait(1); s.kill("south-1", 0.2); s.wait(2) })
			s.wait(1)
			s.gatewayDown(1, syscall.SIGTERM, func() { s.wait(0.5) })
			s.wait(settle)
			s.pause("west-2", 4)
			s.kill("north-1", 2)
			s.kill("all", 0.2)
			s.wait(settle)
			s.wipe("south-2")
			s.endFence("south-2")
			s.wait(settle + 2)
		}},
	{Name: "calls", gateways: true, calls: true, machines: true, rich: true, byHand: true, maxTTL: longTTL,
		Needs: []string{verdict.CallGrants, verdict.CallRefusals, verdict.CallCopies, verdict.CallAborts, verdict.Passes}, script: func(s *stage) {
			s.Phone()
			s.Waver()
			s.wait(settle)
			s.gatewayDown(0, syscall.SIGKILL, func() { s.wait(1) })
			s.wait(2)
			// What this one has yet to read is overtaken at the other.
			s.gatewayDown(1, syscall.SIGSTOP, func() { s.wait(3.5) })
			s.wait(2)
			s.gatewayDown(1, syscall.SIGTERM, func() { s.kill("south-1", 0.2) })
			s.wait(settle)
			s.pause("west-2", 5)
			s.kill("all", 0.2)
			s.wait(settle)
			s.cutAround("south-2", func() { s.wait(2); s.wipe("south-2") })
			s.endFence("south-2")
			s.wait(settle + 6)
		}},
	{Name: "exports", rich: true, trusted: true, maxTTL: longTTL,
		Needs: []string{verdict.Exported, verdict.ExportRepeats, verdict.GapsTold, verdict.Tails}, script: func(s *stage) {
			hook := s.export()
			s.wait(2)
			s.withoutExports(func() {})
			s.wait(1)
			s.powerOff("all")
			s.wait(settle)
			// The export has delivered events that are then undone.
			s.cutAround("south-1", func() { s.wait(1.5); s.wipe("south-1") })
			s.wait(1)
			s.endFence("south-1")
			// It is killed with events in hand that the target has not taken, and misses a whole incarnation.
			hook.down.Store(true)
			s.wait(3)
			s.withoutExports(func() { s.wipe("north-1"); s.wait(3); s.wipe("north-1"); s.endFence("north-1") })
			hook.down.Store(false)
			s.wait(settle)
			s.stop("stop, empty the folder", "west-2", s.do("wipe", "west-2"))
			s.wait(settle)
			for _, seconds := range []float64{0.15, 0.4, 2} {
				s.wipe("west-1")
				s.wait(seconds)
			}
			s.endFence("west-1")
			s.wait(settle + 2)
		}},
	{Name: "medley", tenants: true, gateways: true, rich: true, byHand: true, keeps: true,
		Needs: slices.Concat(tenantEvidence, gatewayEvidence, []string{verdict.UnansweredBatches, verdict.Exported}), script: func(s *stage) {
			s.View()
			s.Zap()
			s.Bundle()
			s.must(s.Search())
			s.export()
			s.wait(2)
			s.gatewayDown(0, syscall.SIGSTOP, func() { s.wait(4) })
			s.withoutExports(func() { s.gatewayDown(1, syscall.SIGKILL, func() { s.wait(1) }) })
			s.wait(2)
			s.drawFaults(0x400, s.Now()+20*time.Second)
			s.wait(pastHorizon + 2)
		}},
	{Name: "giving-way", tiered: true, machines: true, rich: true, maxTTL: longTTL, Needs: []string{verdict.GaveWay, verdict.RoomMade, verdict.RelayedGroups}, script: func(s *stage) {
		// The classes lie unevenly, so no edge can tell by itself who must leave.
		crowd := func(path, class string, percent history.Kbps, target string) traffic.Crowd {
			return traffic.Crowd{Path: path, Class: class, Percent: percent, Edges: s.network.Members(target)}
		}
		const squeeze = 11.0 // two ttls, and the time to hear
		round := func(name string, squeezed func(), crowds ...traffic.Crowd) {
			disperse := s.Settle(name, crowds...)
			s.wait(3) // The last round's expiries pass.
			squeezed()
			disperse()
		}
		shaken := func() {
			s.wait(1)
			s.kill(s.Leader(history.Refuge), 0.5)
			s.wait(0.5)
			s.kill("south-1", 0.1)
			s.wait(squeeze - 2)
		}
		round("calm", func() { s.lower(history.Refuge, squeeze) },
			crowd(history.Refuge, history.Urgent, 10, "all"), crowd(history.Refuge, history.Middle, 50, "all"), crowd(history.Refuge, history.Ordinary, 20, "region:west"))
		round("shaken", func() { s.lowerAround(history.Refuge, shaken) },
			crowd(history.Refuge, history.Urgent, 10, "all"), crowd(history.Refuge, history.Middle, 25, "region:south"), crowd(history.Refuge, history.Ordinary, 45, "all"))
		round("stranded", func() { s.downAround(history.Steady, shaken) },
			crowd(history.Steady, history.Middle, 50, "region:south"), crowd(history.Refuge, history.Ordinary, 80, "all"))
		channels := crowd(history.Refuge, history.Ordinary, 80, "all")
		channels.Relayed = true
		round("relayed", func() { s.lower(history.Refuge, squeeze) }, channels)
		round("displaced", func() { s.downAround(history.Steady, func() { s.wait(squeeze) }) }, crowd(history.Steady, history.Middle, 50, "region:south"), channels)
		s.wait(settle)
	}},
}
