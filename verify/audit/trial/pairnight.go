package trial

import (
	"math/rand/v2"
	"slices"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
	"headroom/verify/audit/verdict"
)

// pairNight has takeovers meet what else a leader knows: sequences, hints, new certificates, a trial, and outages.
var pairNight = Trial{Name: "pair-night", paired: true, routed: true, machines: true, rich: true, spare: true, trusted: true, batteries: traffic.Regions, lease: 12 * time.Second,
	Needs: append(pairEvidence, verdict.Ensured, verdict.LateWishes, verdict.ReusedIDs, verdict.Foretold, verdict.Advice, verdict.KeptAhead, verdict.Moved, verdict.MovesBack,
		verdict.DetourAdmits, verdict.HomeWaits),
	script: func(s *stage) {
		takeOver := func(fault func(string, float64), seconds float64) {
			s.eachPair(func(edge string, _ *rand.Rand) { fault(s.leaderOf(edge), seconds) })
		}
		s.Zap()
		s.Hint()
		nodes := slices.Concat(s.network.Machines("all"), s.network.Members("all"))
		for _, edge := range pairedEdges {
			nodes = append(nodes, history.StandbyOf(edge))
		}
		s.must(s.cluster.renew(nodes))
		takeOver(s.kill, 0.3)

		// The half that takes over must keep room for a planned outage, and the next one must have moved.
		from := s.Now() + 8*time.Second
		s.outage("add", ways[0], "--from", s.Time(from))()
		announced := s.Now()
		s.until(from - 5*time.Second)
		takeOver(s.kill, 0.3)
		s.inTime("the takeover", from-300*time.Millisecond)
		s.until(from - 300*time.Millisecond)
		s.expectWay("planned start", ways[1], announced, from)
		takeOver(s.pause, 1.3)
		s.wait(settle)

		s.change("advise for a class", func(n *history.Network) { n.OnTrial = []string{history.Ordinary} })
		takeOver(s.cut, 1.3)
		s.reroute("outage end", ways[0], s.outage("end", ways[0]))
		takeOver(s.darken, 0.3)
		s.wait(settle)

		// An edge that is cut off goes on admitting on its old way, so the others must leave it room on the new one.
		s.cutAround("north-1", func() { s.reroute("outage add", ways[1], s.outage("add", ways[0])); s.wait(5) })
		s.wait(settle)

		// A pair does not go on alone, though its disks and its battery clocks are trusted.
		const edge = "south-1"
		s.during(history.Cut, "cut", edge, s.doBoth("cut", edge), func() {
			s.during(history.Crash, "power-off", edge, s.doBoth("power-off", edge), func() {}, s.doBoth("restart", edge))
			s.wait(4)
		}, s.doBoth("heal", edge))
		s.awaitPair(edge)
		s.wait(settle + 2)
	}}
