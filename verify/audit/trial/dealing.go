package trial

import (
	"slices"
	"sync"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
	"headroom/verify/audit/verdict"
)

// dealt are the trials of how quota reaches an edge: ahead of its commit, from another steward, or for a hint.
var dealt = []Trial{
	{Name: "floats", machines: true, trusted: true, byHand: true, maxTTL: longTTL, Needs: []string{verdict.Withholdings}, script: func(s *stage) {
		wipe := func(edge string, meanwhile func()) { s.wipe(edge); meanwhile(); s.keepFence(edge) }
		reboot := func(edge string, meanwhile func()) { s.powerOff(edge); meanwhile() }
		crash := func(edge string, meanwhile func()) { s.kill(edge, 0); meanwhile() }
		s.loseGrants(s.killAround, s.cutAround, "south-1")
		s.loseGrants(s.pauseAround, reboot, "west-2")
		s.loseGrants(s.powerOffAround, s.powerOffAround, "north-2")
		s.loseGrants(s.pauseAround, crash, "south-3")
		s.loseGrants(reboot, wipe, "west-1")
		s.wait(settle + 2)
	}},
	{Name: "balances", machines: true, byHand: true, keeps: true, Needs: []string{verdict.MovedLinks, verdict.SplitLinks, verdict.FrozenWindows}, script: func(s *stage) {
		s.addMachines()
		s.balance()
		s.balanceAround(func() { s.drawFaults(0x500, s.Now()+20*time.Second) })
		s.wait(pastHorizon + 2)
	}},
	{Name: "loans", machines: true, rich: true, byHand: true, keeps: true, Needs: []string{verdict.MovedLinks, verdict.SplitLinks, verdict.AdmitsUnderLimit, verdict.MovesBack}, script: func(s *stage) {
		// Links are moved and split while one holder spends unheard, and another has a fence.
		s.addMachines()
		s.cutAround("south-1", func() { s.wipe("west-2"); s.balance(); s.wait(2) })
		s.balance()
		s.wait(settle + 3)
		s.lowerAround("tight", func() { s.kill(s.Leader("tight"), 1); s.wait(8) })
		s.linkDown(func() { s.wait(2); s.kill("all", 0.2); s.wait(3) })
		s.wait(settle + 2)
	}},
	{Name: "hints", machines: true, tenants: true, gateways: true, rich: true, Needs: []string{verdict.Foretold, verdict.EventLives, verdict.CutOffAdmits}, script: func(s *stage) {
		s.Hint()
		s.wait(settle)
		// Hints that never come true are no fault, so promise 5 holds beside them.
		s.Boast("west-3", "wide", 3*time.Second)
		s.Boast("south-2", "local", 3*time.Second)
		s.cut("south-1", 3)
		s.wait(settle)
		s.kill(s.Leader("tight"), 1)
		s.kill("all", 0.2)
		s.wait(settle + 2)
	}},
}

// loseGrants has an edge take all that it can get of the link ByHand from a leader that can commit nothing. Both then have a fault,
// and other edges take all that the next leader gives. If that includes the lost grants, the link is overbooked.
func (s *stage) loseGrants(harmLeader, harmEdge func(target string, meanwhile func()), edge string) {
	const ttl = 6 * time.Second
	voters, err := s.Voters(history.ByHand)
	if s.must(err); err != nil {
		return
	}
	var placing sync.WaitGroup
	end := s.Now() + ttl
	s.Place(edge, "before", 95, ttl) // Only a link that is nearly full has grants small enough to float.
	s.wait(0.3)
	heal := s.cutEach(voters[1:])
	placing.Go(func() { s.Stand(edge, 100, history.Terms{Path: history.ByHand, Kbps: 500}, ttl) })
	s.wait(0.3)
	harmLeader(voters[0], func() {
		harmEdge(edge, func() {
			heal()
			s.wait(1.5)
			s.Place("north-1", "beside-"+edge+"-", 100, max(time.Second, end-s.Now()))
		})
	})
	placing.Wait()
	s.Place("north-3", "after-"+edge+"-", 100, time.Second)
	s.wait(max(end-s.Now(), time.Second).Seconds() + 2)
}

// addMachines makes each one's due so small that the busiest links must be split.
func (s *stage) addMachines() {
	s.change("further machines", func(n *history.Network) {
		n.Stewards = append(slices.Clone(n.Stewards), traffic.StewardMachine(6), traffic.StewardMachine(7), traffic.StewardMachine(8))
	})
	s.wait(3)
}

func (s *stage) balance() {
	s.record(history.Fault{Kind: history.Balanced, Label: "balance"}, func() {
		s.insist(func() error { return s.cluster.command("balance", "--over", "1s", "--above", "1") })
	}, func() {}, func() {})
}

// balanceAround balances again and again for the while, and begins a load on a link that had none.
func (s *stage) balanceAround(meanwhile func()) {
	s.stormy = true
	s.RepeatWaiting()
	over := make(chan struct{})
	go func() { meanwhile(); close(over) }()
	for {
		select {
		case <-over:
			return
		case <-time.After(time.Second):
			s.balance()
		}
	}
}
