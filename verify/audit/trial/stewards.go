package trial

import (
	"fmt"
	"slices"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
	"headroom/verify/audit/verdict"
)

// seated are the trials of steward machines, and of moving a steward's members.
var seated = []Trial{
	{Name: "machines", machines: true, keeps: true, Needs: []string{verdict.LeaderLosses, verdict.Reclaims, verdict.MachineLeaders}, script: func(s *stage) {
		for _, fault := range []func(string, float64){s.kill, s.pause, s.cut} {
			fault(s.Leader("tight"), 2.5)
			s.wait(settle)
		}
		s.wipe(s.Leader("tight"))
		s.wait(settle)
		s.kill("south-1", pastHorizon)
		s.wait(settle)
		// A region is away until other machines have had time to take its places, and then every leader forgets.
		s.kill("region:north", pastHorizon)
		s.wait(settle)
		s.kill("all", 0.3)
		s.wait(settle + 2)
	}},
	{Name: "machine-votes", machines: true, Needs: []string{verdict.StaleMajorities, verdict.MachineLeaders}, script: func(s *stage) {
		s.staleMajority("rollback")
		s.wait(pastHorizon + 2)
		s.staleMajority("wipe")
		s.wait(pastHorizon + 2)
	}},
	{Name: "seats", rich: true, waits: true, spare: true, keeps: true, Needs: []string{verdict.MachineLeaders, verdict.MovesBack, verdict.Reclaims, verdict.EventLives}, script: func(s *stage) {
		// The ledgers move to the first machines while a holder is cut off and a link is down.
		s.cutAround("south-1", func() {
			s.linkDown(func() {
				s.change("first machines", func(n *history.Network) { n.Stewards = traffic.StewardMachines() })
				s.wait(6)
			})
		})
		s.wait(settle)
		// One is added while the leader is paused, and the leader is then replaced while it is dead.
		leader := s.Leader("tight")
		s.during(history.Pause, "pause", leader, s.do("pause", leader), func() {
			s.wait(1.5)
			s.change("a further machine", func(n *history.Network) { n.Stewards = append(slices.Clone(n.Stewards), traffic.StewardMachine(6)) })
			s.wait(2)
		}, s.do("resume", leader))
		s.wait(settle)
		s.detourAround(func() { s.replaceDead(s.Leader("tight"), traffic.StewardMachine(7)) })
		s.wait(settle)
		s.kill("west-1", pastHorizon)
		s.wait(settle)
		// They move back to the edges, one of which has just lost its disk.
		s.wipe("north-2")
		s.change("no machines", func(n *history.Network) { n.Stewards = nil })
		s.wait(pastHorizon + 2)
	}},
	{Name: "relays", maxTTL: longTTL, keeps: true, Needs: []string{verdict.BareMajorities, verdict.ReadsAfterCrash}, script: (*stage).relay},
	{Name: "machine-relays", machines: true, rich: true, maxTTL: longTTL, keeps: true, Needs: []string{verdict.BareMajorities, verdict.ReadsAfterCrash, verdict.EventLives}, script: (*stage).relay},
}

// relay moves each member of a steward to a new machine as soon as the last has started, twice over, and then every node at once.
func (s *stage) relay() {
	move := func(target string) {
		s.stop("stop, copy the folder", target, func() { s.do("copy", target)(); s.do("restore", target)() })
	}
	for _, node := range slices.Repeat(s.voters(), 2) {
		move(node)
	}
	s.expectLeader()
	s.wait(settle)
	move("all")
	s.during(history.Degrade, "attest all", "all", func() { s.wait(1.5) }, func() { s.must(s.cluster.command("attest", "all", "--yes")) }, func() {})
	s.expectLeader()
	s.wait(settle + 2)
}

// replaceDead kills a steward machine for good, and puts another in its place.
func (s *stage) replaceDead(dead string, successor history.Machine) {
	if s.plan.Machines(dead) == nil {
		s.must(fmt.Errorf("%s is not a steward machine", dead))
		return
	}
	s.during(history.Crash, history.Kill, dead, s.do("kill", dead), func() {
		s.wait(1.5)
		s.change("a machine replaced", func(n *history.Network) {
			n.Stewards = append(slices.DeleteFunc(slices.Clone(n.Stewards), func(m history.Machine) bool { return m.ID == dead }), successor)
		})
		s.must(s.cluster.command("retire", dead, "--wait", "30s"))
	}, func() {})
}
