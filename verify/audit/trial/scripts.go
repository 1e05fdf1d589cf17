package trial

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
	"headroom/verify/audit/verdict"
)

// In seconds, for a max_ttl of 6 and a lease of 4.
const (
	pastHorizon = 14.0
	settle      = 4.0
)

// Quiet is the trial to run with the disk to itself. It also has the long-lived reservations.
var Quiet = Trial{
	Name: "quiet", maxTTL: time.Minute, Needs: []string{verdict.CutOffAdmits, verdict.BigRestarts, verdict.ReadsAfterCrash},
	script: func(s *stage) {
		s.cut("south-1", 3)
		s.wait(settle)
		s.Shift()
		s.wait(16)
		s.Stand("west-1", 15_000, history.Terms{Path: "wide", Kbps: 10}, s.network.MaxTTL)
		s.kill("west-1", 0.2)
		s.wait(settle)
	},
}

// Together are the trials that may share a machine, with so many of random faults.
func Together(mixes uint64) []Trial {
	trials := slices.Clone(scripted)
	for n := range mixes {
		trials = append(trials, mixed(n+1), storm(n+1), powerCuts(n+1), cabinets(n+1))
	}
	return slices.Concat(upgrades, paired, []Trial{alone, aloneBoxes, night, pairNight, hinted, recertified}, fronted, trials, operated, started, recovered, featured, bare, handed, seated, combined)
}

// scripted are the trials of one fault at a time.
var scripted = []Trial{
	{Name: "crashes", Needs: []string{verdict.ReadsAfterCrash, verdict.LeaderLosses, verdict.Reclaims, verdict.FrozenWindows}, script: func(s *stage) {
		for _, seconds := range []float64{2, pastHorizon} {
			s.kill(s.Leader("tight"), seconds)
			s.wait(settle)
		}
		s.kill("region:north", pastHorizon)
		s.wait(settle)
		for _, seconds := range []float64{0.3, 2} {
			s.kill("all", seconds)
			s.wait(settle + 1)
		}
	}},
	{Name: "pauses", Needs: []string{verdict.LeaderLosses, verdict.Reclaims, verdict.FrozenWindows}, script: func(s *stage) {
		s.pause(s.Leader("tight"), pastHorizon)
		s.wait(settle)
		holder := "south-1"
		if s.Leader("tight") == holder {
			holder = "west-1"
		}
		s.pause(holder, pastHorizon)
		s.wait(settle)
		s.pause("all", pastHorizon)
		s.wait(settle + 2)
	}},
	{Name: "cuts", Needs: []string{verdict.CutOffAdmits, verdict.Reclaims, verdict.FrozenWindows}, script: func(s *stage) {
		s.cut(s.Leader("tight"), pastHorizon)
		s.wait(settle)
		s.cut("region:north", pastHorizon)
		s.wait(settle)
		s.cut("all", pastHorizon)
		s.wait(settle + 2)
	}},
	{Name: "outages", Needs: []string{verdict.RestartsInOutage}, script: func(s *stage) {
		// A dead edge's horizon passes while most stewards have no majority.
		s.killAround("west-3", func() {
			s.wait(1)
			s.killRegions(11, "north", "south")
			s.wait(pastHorizon)
		})
		s.wait(settle)
		// The rest restart while a region, and so up to two of five replicas, is away.
		s.killAround("region:north", func() {
			s.wait(0.2)
			s.killRegions(0.5, "south", "west")
			s.wait(6)
		})
		s.wait(settle)
		// An old disk starts where no witness can reach it.
		s.rollBackCutOff("south-2", false)
		s.wait(pastHorizon)
	}},
	{Name: "disks", keeps: true, Needs: []string{verdict.ReadsAfterDiskLoss, verdict.FrozenWindows, verdict.Renewals}, script: func(s *stage) {
		s.wipe(s.Leader("tight"))
		s.wait(pastHorizon)
		s.restore("south-1")
		s.wait(pastHorizon - 2)
		s.rollBack("west-1")
		s.wait(pastHorizon - 2)
		s.corrupt("north-1")
		s.wait(pastHorizon + 1)
	}},
	{Name: "votes", Needs: []string{verdict.StaleMajorities}, script: func(s *stage) {
		s.staleMajority("rollback")
		s.wait(pastHorizon + 2)
		s.staleMajority("wipe")
		s.wait(pastHorizon + 2)
	}},
	{Name: "strains", Needs: []string{verdict.Drains, verdict.ReadsAfterCrash}, script: func(s *stage) {
		s.lower("tight", pastHorizon)
		s.wait(settle)
		s.flood("south-1", func() {})
		s.wait(settle)
		s.flood("west-1", func() {
			s.wait(0.1)
			s.kill("west-1", 0.2)
		})
		s.wait(settle + 6)
	}},
}

// mixed is a trial of overlapping faults, drawn from the seed and from n.
func mixed(n uint64) Trial {
	return Trial{Name: fmt.Sprint("random-", n), script: func(s *stage) {
		s.drawFaults(n, s.Now()+35*time.Second)
		s.wait(pastHorizon + 2)
	}}
}

// storm is the same on steward machines and with every optional field, while an operator changes the paths.
func storm(n uint64) Trial {
	return Trial{Name: fmt.Sprint("storm-", n), machines: true, rich: true, waits: true, spare: true, byHand: true, keeps: true,
		Needs: []string{verdict.Moved, verdict.EventLives, verdict.RejectedRepeats}, script: func(s *stage) {
			s.stormy = true
			s.RepeatWaiting()
			end := s.Now() + 35*time.Second
			var streams sync.WaitGroup
			repeat := func(stream uint64, change func(hold func())) {
				random := rand.New(rand.NewPCG(s.seed, n<<8|stream))
				hold := func() { s.wait(0.5 + 6*random.Float64()) }
				streams.Go(func() {
					for ; s.Now() < end && s.ctx.Err() == nil; hold() {
						change(hold)
					}
				})
			}
			repeat(0x10, s.linkDown)
			repeat(0x11, func(hold func()) { s.detourAround(hold) })
			s.drawFaults(n+0x100, end)
			streams.Wait()
			s.wait(pastHorizon + 2)
		}}
}

func (s *stage) drawFaults(n uint64, end time.Duration) {
	var regions sync.WaitGroup
	for i, region := range traffic.Regions {
		// Disks are lost in one region only, a few seconds apart: the guarantees assume
		// that most of a steward's replicas keep theirs.
		random, spoils := rand.New(rand.NewPCG(s.seed, n<<8|uint64(i))), i == int(n%3) && !s.network.Edges[0].TrustDisk
		regions.Go(func() {
			for s.Now() < end && s.ctx.Err() == nil {
				s.wait(2 * random.Float64())
				s.drawFault(random, region, spoils)
			}
		})
	}
	regions.Wait()
}

func (s *stage) drawFault(random *rand.Rand, region string, spoils bool) {
	nodes := slices.Concat(s.network.Members("region:"+region), s.network.Machines("region:"+region))
	edge := nodes[random.IntN(len(nodes))]
	if spoils && random.IntN(2) == 0 {
		[]func(string){s.wipe, s.restore, s.rollBack, s.corrupt}[random.IntN(4)](edge)
		s.wait(3)
		return
	}
	target, seconds := edge, 3*random.Float64()
	if random.IntN(3) == 0 {
		target = "region:" + region
	}
	if random.IntN(5) == 0 {
		seconds = 9 + 3*random.Float64() // repaired about when its quota is reclaimed
	}
	faults := []func(string, float64){s.kill, s.pause, s.cut, s.slow}
	if s.network.Edges[0].TrustDisk {
		faults = append(faults, s.darken, s.darken, s.darkenCutOff, s.rebootCleanly)
	}
	faults[random.IntN(len(faults))](target, seconds)
}
