package trial

import (
	"errors"
	"fmt"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
	"headroom/verify/audit/verdict"
)

// combined are the trials that change the topology during faults and fences, on steward machines and with every optional field.
var combined = []Trial{
	{Name: "follows", machines: true, rich: true, waits: true, spare: true, keeps: true, Needs: append(richEvidence, verdict.Moved, verdict.MovesBack, verdict.Stranded, verdict.RenamedReads), script: func(s *stage) {
		s.detourAround(func() { s.wait(5) })
		s.wait(settle)
		// The protection is changed while it is in use, and its steward loses its leader.
		s.linkDown(func() {
			s.wait(3)
			s.change("other protection", func(n *history.Network) { n.Protect = map[string][]string{traffic.Guarded: {spareLink}} })
			s.kill(s.Leader(traffic.Working), 1)
			s.wait(4)
		})
		s.kill("all", 0.2)
		s.wait(settle)
		s.change("usual protection", func(n *history.Network) { n.Protect = s.network.Protect })
		// A full link is renamed while reservations come back to it, one edge is cut off and one has lost its disk.
		s.cutAround("south-2", func() {
			s.detourAround(func() { s.wait(2); s.wipe("south-1"); s.wait(1) })
			s.change("rename", func(n *history.Network) { n.Renamed = "tight" })
			s.wait(2)
		})
		s.wait(pastHorizon)
		s.change("rename back", func(n *history.Network) { n.Renamed = "" })
		s.wait(settle + 2)
	}},
	{Name: "keeps", machines: true, rich: true, waits: true, spare: true, keeps: true, maxTTL: longTTL, Needs: []string{verdict.KeptReads, verdict.RestoredEvents, verdict.AdmitsUnderLimit, verdict.MovesBack}, script: func(s *stage) {
		// Restored reservations are kept on a link that has been halved, under a lowered class limit, and off their paths.
		s.reboot("south-1")
		s.lowerAround("tight", func() { s.keepFence("south-1"); s.wait(8) })
		s.wait(settle)
		s.limitAround(func() {
			s.wipe("west-1")
			s.kill(s.Leader("tight"), 0.5)
			s.keepFence("west-1")
			s.wait(8)
		})
		s.wait(settle)
		s.reboot("south-2")
		s.detourAround(func() { s.linkDown(func() { s.keepFence("south-2"); s.wait(3) }) })
		s.wait(settle)
		s.reboot("north-2")
		s.wait(1.5)
		s.endFence("north-2")
		s.wait(settle + 2)
	}},
	{Name: "deadlines", machines: true, byHand: true, keeps: true, maxTTL: time.Minute, Needs: []string{verdict.KeptReads, verdict.FrozenWindows}, script: func(s *stage) {
		// What is kept outlasts the horizon of a lowered max_ttl, and its edge then dies.
		const edge = "west-2"
		s.take(edge, time.Minute)
		s.change("short max_ttl", func(n *history.Network) { n.MaxTTL = 6 * time.Second })
		s.wait(1)
		s.reboot(edge)
		s.keepFence(edge)
		s.wait(settle)
		s.killAround(edge, func() { s.covet("north-1", 6) })
		s.wait(settle)
	}},
	{Name: "named-fences", machines: true, byHand: true, maxTTL: longTTL, Needs: []string{verdict.EarlierFences, verdict.FrozenWindows}, script: func(s *stage) {
		// An admit is lost with the disk. Its fence must outlast the end of a later one.
		const edge = "west-2"
		s.withoutBackups(edge, func() {
			s.wait(1)
			s.take(edge, longTTL)
			s.wipe(edge)
		})
		s.wait(10)
		s.reboot(edge)
		s.keepFence(edge)
		s.covet("north-1", 1)
		s.kill(s.Leader(history.ByHand), 0.5)
		s.covet("south-1", 1)
		earlier, err := s.EarlierFences(edge)
		if len(earlier) != 1 {
			s.must(errors.Join(err, fmt.Errorf("%s has the earlier fences %v, and not one", edge, earlier)))
			return
		}
		s.keepFence(edge, "--fence", earlier[0])
		s.take("north-1", time.Second)
		s.wait(settle + 2)
	}},
	{Name: "unknowns", machines: true, rich: true, waits: true, byHand: true, keeps: true, maxTTL: longTTL, Needs: []string{verdict.UnknownWindows, verdict.Refoundings, verdict.KeptReads, verdict.AdmitsUnderLimit}, script: func(s *stage) {
		// Most machines are lost while a link drains. One edge is in doubt at the refounding, and another is cut off.
		s.take("south-3", longTTL)
		gone := s.voters()[:3]
		lost := s.lostWith(gone)
		s.lowerAround("tight", func() {
			s.cutAround("south-3", func() {
				s.reboot("west-2")
				s.wait(1)
				s.wipeEach(gone)()
				s.wait(2)
				s.refound(lost)
				s.covet("north-1", 1)
			})
			s.wait(1)
			s.kill(s.Leader("tight"), 0.5)
			s.wait(1)
			s.keepFence("west-2", "--every-fence")
			s.covet("south-1", 2)
		})
		s.wait(settle + 2)
	}},
	{Name: "renewals", machines: true, byHand: true, maxTTL: longTTL, Needs: []string{verdict.RenewalsFirst, verdict.Renewals}, script: func(s *stage) {
		// New callers ask for all of a link before the restored reservations are renewed.
		for i, lose := range []func(string){s.reboot, s.wipe} {
			edge := []string{"south-1", "west-3"}[i]
			restored := s.Place(edge, "old", 15, 9*time.Second)
			s.wait(1)
			lose(edge)
			s.wait(0.3)
			s.Place(edge, "new", 100, 5*time.Second)
			s.Renew(edge, restored, 5*time.Second)
			s.keepFence(edge)
			s.wait(8)
		}
	}},
	{Name: "repeats", machines: true, rich: true, waits: true, byHand: true, Needs: append(richEvidence, verdict.RejectedRepeats), script: func(s *stage) {
		s.RepeatWaiting()
		s.wait(settle)
		for _, fault := range []func(string, float64){s.slow, s.kill, s.pause} {
			fault(s.Leader(history.ByHand), 2)
			s.wait(settle)
		}
		s.kill("all", 0.2)
		s.wait(settle + 2)
	}},
}

// detourAround sends the path "tight" of one region over the spare link, which has too little room, for the while.
func (s *stage) detourAround(meanwhile func()) {
	s.replan("detour", s.rerouted("south", "tight", "metro-south", spareLink))
	meanwhile()
	s.replan("return", s.rerouted("south", "tight", s.network.Route("south-1", "tight")...))
}

// covet asks for most of the link ByHand, for 3 s at a time. An admit shows as overbooking.
func (s *stage) covet(edge string, times int) {
	for n := range times {
		s.Take(edge, fmt.Sprint("coveted-", n), 2*time.Second)
	}
}

const takenID = "by-hand"

func (s *stage) take(edge string, ttl time.Duration) (release func()) {
	answer, release := s.Take(edge, takenID, ttl)
	if answer.Outcome != history.Live {
		s.must(fmt.Errorf("%s could not take the link: %v", edge, answer))
	}
	return release
}
