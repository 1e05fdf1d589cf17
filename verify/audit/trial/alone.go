package trial

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
	"headroom/verify/audit/verdict"
)

// alone is the trial of trusted edges that lose power while they are cut off. The west has no battery clocks.
var alone = Trial{
	Name: "alone", maxTTL: longTTL, lease: 20 * time.Second, keeps: true, trusted: true, batteries: []string{"north", "south"},
	Needs: []string{verdict.AloneStarts, verdict.UnmeasuredStarts, verdict.ReadsAfterCrash},
	script: func(s *stage) {
		for _, edge := range []string{"south-1", "north-1", "west-2"} {
			s.cutAround(edge, func() { s.wait(0.5); s.powerOff(edge); s.wait(7) })
			s.wait(settle + 2)
		}
		s.cutAround("north-2", func() {
			s.powerOff("north-2")
			s.wait(3)
			s.kill("north-2", 0.2)
			s.wait(1)
			s.powerOff("north-2")
			s.wait(20) // The lease ends.
		})
		s.wait(settle)
		s.cutAround("region:south", func() { s.powerOff("region:south"); s.wait(5) })
		s.wait(settle)
	},
}

// aloneBoxes has Ensure and hints meet edges that go on alone, also after a clean reboot and past their lease.
var aloneBoxes = Trial{
	Name: "alone-boxes", maxTTL: longTTL, lease: 24 * time.Second, keeps: true, trusted: true, machines: true, rich: true, batteries: traffic.Regions,
	Needs: []string{verdict.AloneStarts, verdict.StoppedAlone, verdict.LapsedLeases, verdict.Ensured, verdict.Foretold},
	script: func(s *stage) {
		s.Zap()
		s.Hint()
		s.cutAround("south-1", func() { s.wait(0.5); s.rebootCleanly("south-1", 0.2); s.wait(6) })
		s.wait(settle)
		s.cutAround("west-1", func() { s.wait(0.5); s.powerOff("west-1"); s.wait(6) })
		s.wait(settle)
		s.cutAround("north-1", func() { s.rebootCleanly("north-1", 0.2); s.wait(24) })
		s.wait(settle + 2)
	},
}

// mixedFaults is how many faults and commands each region of a cabinets trial gets.
const mixedFaults = 17

// cabinets mixes reboots, cuts, snapshots and operators' commands. The north's disks are not trusted, and only the south has battery clocks.
func cabinets(n uint64) Trial {
	return Trial{
		Name: fmt.Sprint("cabinets-", n), lease: 8 * time.Second, keeps: true, trusted: true, untrusted: "north", batteries: []string{"south"},
		Needs: []string{verdict.ReadsAfterCrash, verdict.ReadsAfterDiskLoss},
		script: func(s *stage) {
			var regions sync.WaitGroup
			for i, region := range traffic.Regions {
				random := rand.New(rand.NewPCG(s.seed, (n+0x300)<<8|uint64(i)))
				edges := s.network.Members("region:" + region)
				regions.Go(func() {
					for made := 0; made < mixedFaults && s.ctx.Err() == nil; s.wait(1 + random.Float64()) {
						made += s.strikeCabinet(random, edges[random.IntN(len(edges))], region != "north")
					}
				})
			}
			regions.Wait()
			s.wait(pastHorizon + 6)
		},
	}
}

// strikeCabinet returns how many faults and commands it has made.
func (s *stage) strikeCabinet(random *rand.Rand, edge string, trusted bool) int {
	seconds := 2.5 + 3*random.Float64()
	switch kind := random.IntN(4); {
	case !trusted && kind == 0:
		s.cutAround(edge, func() { s.putBack(edge, true); s.wait(seconds) })
		s.tryFenceEnd(edge)
		return 3
	case !trusted:
		s.putBack(edge, kind == 1)
		s.tryFenceEnd(edge)
		return 2
	case kind == 0: // The operator takes it for dead, and it boots where it cannot be told.
		s.cutAround(edge, func() {
			s.powerOffAround(edge, func() { s.wait(1); s.expectLeaseRefusal("fence", "end", edge, "--yes") })
			s.wait(seconds)
		})
		return 3
	case kind == 1:
		s.cutAround(edge, func() { s.powerOff(edge); s.wait(seconds); s.powerOff(edge); s.wait(seconds) })
		return 3
	}
	s.cutAround(edge, func() { s.wait(random.Float64()); s.darken(edge, random.Float64()); s.wait(seconds) })
	return 2
}

// tryFenceEnd is keepFence among other faults, which may keep the edge from being ready for it.
func (s *stage) tryFenceEnd(edge string) {
	unattested := s.cluster.command("fence", "end", edge, "--keep-restored", "--every-fence") // It waits until the edge is ready.
	if unattested == nil || !strings.Contains(unattested.Error(), "not attested") {
		return
	}
	s.wait(1.5)
	f := history.Fault{Kind: history.FenceEnded, Label: "keep with --every-fence", Edges: []string{edge}}
	s.record(f, func() { _ = s.cluster.command("fence", "end", edge, "--keep-restored", "--every-fence", "--yes") }, func() {}, func() {})
}

// expectLeaseRefusal gives an order that would free a dark edge's quota within its lease. The judge is told of no order,
// so it holds the stewards to keeping that quota.
func (s *stage) expectLeaseRefusal(args ...string) {
	if err := s.cluster.command(args...); err == nil || !strings.Contains(err.Error(), "--never-again") {
		s.must(fmt.Errorf("headroom %v was not refused for the lease: %w", args, err))
	}
}
