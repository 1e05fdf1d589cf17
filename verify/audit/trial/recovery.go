package trial

import (
	"fmt"
	"slices"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/verdict"
)

// recovered are the trials of what a break restores, and of restarts that must be none.
var recovered = []Trial{
	{Name: "tails", machines: true, rich: true, keeps: true, maxTTL: longTTL,
		Needs: []string{verdict.Tails, verdict.LostRevisions, verdict.Readmits, verdict.RestoredEvents, verdict.LostCursors, verdict.KeptReads, verdict.ForgottenTails}, script: func(s *stage) {
			s.Zap()
			s.cutAround("south-1", func() { s.wait(1.5); s.wipe("south-1") })
			s.wait(2)
			s.endFence("south-1")
			s.wait(settle)
			// The backups lag, so the tail begins in the middle of what is being shipped.
			s.during(history.Degrade, history.Slow, "north-1", s.do("slow", "north-1", "700ms"), func() { s.wait(2); s.wipe("north-1") }, s.do("heal", "north-1"))
			s.wait(2)
			s.endFence("north-1")
			s.wait(settle)
			// Each new disk is lost about when the backups are given the new incarnation's log.
			for _, seconds := range []float64{0.05, 0.15, 0.4, 2} {
				s.wipe("west-1")
				s.wait(seconds)
			}
			s.endFence("west-1")
			s.wait(settle + 2)
		}},
	{Name: "dark-backups", machines: true, rich: true, keeps: true, maxTTL: longTTL,
		Needs: []string{verdict.BackupWaits, verdict.Tails, verdict.RestoredEvents, verdict.KeptReads}, script: func(s *stage) {
			// The edge starts beside the backup that has less, while the one that has more is dark.
			withoutBest := func(edge string, meanwhile func()) {
				backups := s.Backups(edge)
				restartWorse := s.untilCalled(backups[:1], s.killAround)
				s.wait(2)
				s.killAround(backups[1], func() { s.wipe(edge); restartWorse(); meanwhile() })
				s.wait(2)
				s.endFence(edge)
				s.wait(settle)
			}
			withoutBest("south-1", func() { s.wait(3) })
			withoutBest("north-1", func() {
				s.wait(1)
				s.operate(history.Fault{Kind: history.GaveUp, Label: "attest", Edges: []string{"north-1"}}, "attest", "north-1", "--yes")
				s.wait(2.5)
			})
			// One that has long been sent nothing is not waited for.
			s.killAround(s.Backups("west-1")[0], func() { s.wait(pastHorizon); s.wipe("west-1"); s.endFence("west-1") })
			s.wait(settle + 2)
		}},
	{Name: "rolling", rich: true, keeps: true, maxTTL: longTTL, Needs: []string{verdict.ReadsAfterCrash, verdict.EventLives}, script: (*stage).roll},
	{Name: "machine-rolling", machines: true, keeps: true, maxTTL: longTTL, Needs: []string{verdict.ReadsAfterCrash}, script: (*stage).roll},
}

// roll restarts each node cleanly as soon as the last listens, and then reboots each. No disk is trusted.
func (s *stage) roll() {
	nodes := slices.Concat(s.network.Machines("all"), s.network.Members("all"))
	for _, node := range nodes {
		s.stop(history.Stop, node, func() {})
	}
	s.expectLeader()
	for _, node := range nodes {
		s.rebootCleanly(node, 0.2)
		s.wait(1)
	}
	s.wait(settle + 2)
}

// powerCuts is a trial of overlapping faults on trusted disks, none of which may cost a record, a fence or a command.
func powerCuts(n uint64) Trial {
	return Trial{Name: fmt.Sprint("power-", n), trusted: true, machines: n%2 == 0, rich: true, keeps: true, maxTTL: longTTL,
		Needs: []string{verdict.ReadsAfterCrash, verdict.EventLives, verdict.HomeWaits}, script: func(s *stage) {
			s.drawFaults(n+0x200, s.Now()+35*time.Second)
			for _, seconds := range []float64{0.1, 0.4} { // The power fails again during the start.
				s.powerOff("all")
				s.wait(seconds)
			}
			s.wait(settle)
			s.darkenCutOff("all", 4)
			s.wait(settle + 2)
		}}
}

func (s *stage) darken(target string, seconds float64) {
	s.powerOffAround(target, func() { s.wait(seconds) })
}

// darkenCutOff has the network die before the power, and come back after it.
func (s *stage) darkenCutOff(target string, seconds float64) {
	s.cutAround(target, func() { s.wait(seconds / 2); s.darken(target, seconds/4); s.wait(seconds / 4) })
}

func (s *stage) rebootCleanly(target string, seconds float64) {
	s.stop("stop, reboot", target, func() { s.do("power-off", target)(); s.wait(seconds) })
}
