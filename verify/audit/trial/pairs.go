package trial

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/verdict"
)

// oneHalf begins a target that is one node of a pair. A fault of that is none of its edge.
const oneHalf = "half:"

var (
	pairedEdges  = []string{"north-3", "south-1", "west-2"}
	pairEvidence = []string{verdict.Takeovers, verdict.ReadsAfterTakeover, verdict.EventLives}
)

// paired are the trials of edges with a standby.
var paired = []Trial{
	{Name: "takeovers", paired: true, machines: true, rich: true, keeps: true, maxTTL: longTTL, Needs: append(pairEvidence, verdict.Deposed, verdict.UnansweredBatches), script: func(s *stage) {
		s.Bundle()
		s.eachPair(func(edge string, random *rand.Rand) {
			for _, fault := range shuffled(random, s.halfFaults()) {
				fault(s.leaderOf(edge), 1.3)
				fault(s.followerOf(edge), 0.7)
			}
		})
		s.wait(settle + 2)
	}},
	{Name: "half-disks", paired: true, machines: true, rich: true, keeps: true, maxTTL: longTTL, Needs: pairEvidence, script: (*stage).spoilHalves},
	{Name: "trusted-half-disks", paired: true, trusted: true, rich: true, keeps: true, maxTTL: longTTL, Needs: pairEvidence, script: (*stage).spoilHalves},
	{Name: "sites", paired: true, machines: true, rich: true, keeps: true, maxTTL: longTTL, Needs: append(pairEvidence, verdict.CutOffAdmits, verdict.KeptReads), script: func(s *stage) {
		s.cut("region:west", 3)
		s.wait(settle)
		s.eachPair(func(edge string, _ *rand.Rand) {
			// The half that was left behind must not lead, with its own disk or with none.
			s.leaveBehind(edge, func(string) {})
			s.kill(s.leaderOf(edge), 0.5)
			s.leaveBehind(edge, func(half string) { s.do("wipe", half)() })
			// Both lose power, which is a break with no tail.
			for range 2 {
				s.awaitPair(edge)
				s.during(history.DiskLoss, history.Reboot, edge, s.doBoth("power-off", edge), func() {}, s.doBoth("restart", edge))
				s.wait(1)
				s.kill(s.leaderOf(edge), 0.5) // The other half must know of the fence, and then of its end.
				s.keepFence(edge)
				s.pause(s.leaderOf(edge), 1.3)
				s.kill(s.leaderOf(edge), 0.5)
			}
		})
		s.wait(settle + 2)
	}},
	{Name: "trusted-sites", paired: true, trusted: true, gateways: true, tenants: true, machines: true, rich: true, keeps: true, maxTTL: longTTL,
		Needs: append(pairEvidence, verdict.ReadsAfterCrash, verdict.Exported, verdict.MovesBack), script: func(s *stage) {
			s.export()
			s.linkDown(func() {
				s.eachPair(func(edge string, random *rand.Rand) {
					for end := s.Now() + 22*time.Second; s.Now() < end && s.ctx.Err() == nil; {
						// A repair may come at any step of the takeover.
						shuffled(random, s.halfFaults())[0](s.leaderOf(edge), 0.9*random.Float64())
						if random.IntN(3) == 0 {
							s.during(history.Crash, "power-off", edge, s.doBoth("power-off", edge), func() {}, s.doBoth("restart", edge))
						}
					}
				})
			})
			s.powerOff("all")
			s.wait(settle)
			s.darkenCutOff("region:south", 4)
			s.wait(settle + 2)
		}},
	{Name: "discharges", paired: true, machines: true, rich: true, keeps: true, maxTTL: longTTL, Needs: append(pairEvidence, verdict.ReadsAfterCrash), script: func(s *stage) {
		// One standby is removed while it stands by, one while it leads, and one while it leads and has the only log.
		s.kill(s.leaderOf("south-1"), 0.5)
		s.discharge("north-3", func() {})
		s.awaitPair("south-1")
		s.discharge("south-1", func() {})
		restart := s.wipeEach([]string{s.leaderOf("west-2")})
		s.wait(1)
		s.discharge("west-2", func() { s.wait(1); restart() })
		s.untilCalled(pairedEdges, s.killAround)()
		s.wait(settle)
		// Each is added again, and soon has the only log.
		s.replan("new standbys", s.network)
		s.eachPair(func(edge string, _ *rand.Rand) { s.wipe(s.leaderOf(edge)) })
		s.wait(settle + 2)
	}},
	{Name: "pair-ruins", paired: true, machines: true, rich: true, keeps: true, Needs: append(pairEvidence, verdict.Refoundings, verdict.FrozenWindows), script: func(s *stage) {
		// Only the lost books knew that one leader was deposed, and that another went on without its standby.
		heal := s.cutEach([]string{s.leaderOf("south-1"), s.followerOf("north-3")})
		s.wait(2)
		s.ruin(s.voters()[:3])
		s.wait(0.5)
		heal()
		s.eachPair(func(edge string, _ *rand.Rand) { s.wipe(s.leaderOf(edge)) })
		s.wait(pastHorizon)
		// A site admits on the old books, and its leader dies soon after it has reported to the new ones.
		s.cutAround("region:west", func() { s.wait(2); s.ruin(s.voters()[:3]); s.wait(1) })
		s.wait(2)
		s.eachPair(func(edge string, _ *rand.Rand) { s.kill(s.leaderOf(edge), 0.5) })
		s.wait(pastHorizon + 2)
	}},
}

// ruin takes the nodes' disks, and refounds every steward that has no majority without them.
func (s *stage) ruin(nodes []string) {
	lost := s.lostWith(nodes)
	s.wipeEach(nodes)()
	s.wait(2)
	s.refound(lost)
}

func shuffled[T any](random *rand.Rand, items []T) []T {
	random.Shuffle(len(items), func(a, b int) { items[a], items[b] = items[b], items[a] })
	return items
}

// halfFaults are those that leave a half its disk.
func (s *stage) halfFaults() []func(half string, seconds float64) {
	stop := func(half string, seconds float64) { s.stop(history.Stop, half, func() { s.wait(seconds) }) }
	mute := func(half string, seconds float64) {
		s.during(history.Degrade, history.Mute, half, s.do("slow", half, "1h"), func() { s.wait(seconds) }, s.do("heal", half))
	}
	// On loopback even a power loss closes the connections, unless the node was frozen first.
	dieSilently := func(half string, seconds float64) {
		s.during(history.Crash, "silent death", half, s.do("pause", half), func() { s.wait(seconds); s.do("power-off", half)() }, s.do("restart", half))
	}
	return []func(string, float64){s.kill, stop, s.darken, dieSilently, s.pause, s.cut, mute}
}

// spoilHalves takes each half's disk, or gives it an old one, while it leads and while it stands by.
func (s *stage) spoilHalves() {
	rollBack := func(reboots bool) func(string, func() string) {
		return func(edge string, pick func() string) {
			half := pick()
			s.snapshot(half)
			s.awaitPair(edge)
			s.spoilAcross("rollback", half, reboots, func() { s.must(s.cluster.rollBack(half)) })
		}
	}
	faults := []func(string, func() string){rollBack(false), rollBack(true)}
	for _, spoil := range []func(string){s.wipe, s.restore, s.corrupt, s.zeroTail} {
		faults = append(faults, func(_ string, pick func() string) { spoil(pick()) })
	}
	s.eachPair(func(edge string, random *rand.Rand) {
		for _, fault := range shuffled(random, slices.Clone(faults)) {
			fault(edge, func() string { return s.leaderOf(edge) })
			fault(edge, func() string { return s.followerOf(edge) })
		}
	})
	s.wait(settle + 2)
}

// leaveBehind has the leader go on alone and then die, while the other half starts again.
func (s *stage) leaveBehind(edge string, whileDown func(half string)) {
	leader, follower := s.leaderOf(edge), s.followerOf(edge)
	restart := s.untilCalled([]string{follower}, s.killAround)
	whileDown(follower)
	s.wait(1.5)
	s.during(history.Crash, history.Kill, edge, s.do("kill", leader), func() { restart(); s.wait(2) }, s.do("restart", leader))
}

// discharge removes an edge's standby from the topology, and then retires it.
func (s *stage) discharge(edge string, between func()) {
	plan := s.plan
	plan.Edges = slices.Clone(plan.Edges)
	plan.Edges[slices.Index(plan.Members("all"), edge)].Standby = nil
	f := history.Fault{Kind: history.Replanned, Label: "removal", Half: history.StandbyOf(edge), Plan: &plan}
	s.record(f, func() {
		s.apply(plan)
		between()
		s.must(s.cluster.command("retire", f.Half, "--wait", "30s"))
	}, func() {}, func() {})
}

// eachPair runs a script for all pairs at once, and leaves them paired.
func (s *stage) eachPair(script func(edge string, random *rand.Rand)) {
	var running sync.WaitGroup
	for i, edge := range pairedEdges {
		running.Go(func() {
			script(edge, rand.New(rand.NewPCG(s.seed, uint64(i))))
			s.awaitPair(edge)
		})
	}
	running.Wait()
}

// awaitPair ends the script of a pair that stays unpaired, since a further fault might rightly break its edge.
func (s *stage) awaitPair(edge string) {
	const patience = 10 * time.Second
	if !s.AwaitPair(edge, patience) {
		s.must(fmt.Errorf("%s was not paired at %.2f, after %v", edge, s.Now().Seconds(), patience))
		runtime.Goexit()
	}
}

// leaderOf waits until an edge is paired, and gives the half that leads as a target.
func (s *stage) leaderOf(edge string) string {
	s.awaitPair(edge)
	leader, _ := s.Halves(edge)
	return oneHalf + leader
}

// followerOf is the same for the half that stands by.
func (s *stage) followerOf(edge string) string {
	s.awaitPair(edge)
	_, follower := s.Halves(edge)
	return oneHalf + follower
}

func (s *stage) doBoth(action, edge string) func() {
	return func() {
		var doing sync.WaitGroup
		doing.Go(s.do(action, edge))
		doing.Go(s.do(action, history.StandbyOf(edge)))
		doing.Wait()
	}
}
