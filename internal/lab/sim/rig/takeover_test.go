package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// These stories ask what a takeover does to what a leader keeps in memory, or measures by its own clocks.

func withStandby(net func() *topology.Topology) func() *topology.Topology {
	return func() *topology.Topology {
		t := net()
		t.Edges[pairedEdge].Standby = &topology.Edge{ID: "edge-0b"}
		return t
	}
}

// pairOn is coupleOn for a network whose max_ttl is short.
func pairOn(s *stage) *couple {
	return &couple{stage: s, own: s.Machines[pairedEdge], standby: s.Halves(pairedEdge)[1]}
}

func TestATakeoverKeepsSequencesAndBars(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		ensure := func(r call.Request, sequence call.Sequence, rate unit.Kbps) call.Request {
			r.Op, r.Sequence, r.Rate, r.Wait = call.Ensure, sequence, rate, time.Second
			return r
		}
		live, barred := c.request("out", 0, quarterHour), c.request("out", 0, quarterHour)
		c.expectOutcome(pairedEdge, ensure(live, 20, 2000), call.OK)
		c.expectOutcome(pairedEdge, call.Request{Op: call.Release, ID: barred.ID, Sequence: 20}, call.OK)
		for range 2 {
			c.loseDisk(c.standby) // The second takeover goes by a restated log.
			c.StartOn(c.standby)
			c.pairsAgain()
			c.takeOver()
			c.expectOutcome(pairedEdge, ensure(live, 19, 1000), call.Overtaken)
			c.expectOutcome(pairedEdge, ensure(live, 20, 1000), call.Exists)
			c.expectOutcome(pairedEdge, ensure(barred, 20, 1000), call.Overtaken)
		}
		c.expectOutcome(pairedEdge, ensure(barred, 21, 1000), call.OK)
	})
}

func TestATakeoverKeepsToTheLongAllowance(t *testing.T) {
	scriptOn(t, withStandby(shortNetwork), 2, func(s *stage) {
		c, last := pairOn(s), call.Request{}
		for range allFilms / film {
			last = s.request("home", film, filmTTL)
			s.obtain(time.Second, "a film", pairedEdge, last)
		}
		s.Run(3 * time.Second) // The allowance has come down to the films.
		c.takeOver()
		s.expectOutcome(pairedEdge, call.Request{Op: call.Extend, ID: last.ID, TTL: filmTTL}, call.OK)
		s.Isolate(c.site())
		s.pressLong(pairedEdge)
		films := unit.Kbps(s.Check.View(c.standby).Live) * film
		if held := s.lasting(pairedEdge); held < films {
			s.failf(check.EarlyReclaim, "%d kbps are held for %d of films", held, films)
		}
	})
}

// A newcomer waits for quota from the first moment of the new run, and room for the stranded one comes free just then.
func TestATakeoverLetsNoNewcomerOvertakeAStrandedReservation(t *testing.T) {
	scriptOn(t, withStandby(evenlyRanked), 3, func(s *stage) {
		c := pairOn(s)
		blocking, feed := s.bookInClass(pairedEdge, "tv", "side", 5*unit.Gbps), s.bookInClass(pairedEdge, "tv", "out", 6*unit.Gbps)
		s.SetLinkDown(core, true)
		s.Run(3 * time.Second)
		if !s.get(pairedEdge, feed.ID).Reservation.Stranded {
			s.fatalf("it is not stranded")
		}
		c.own.Kill()
		c.own.HangUp()
		s.Await(promptTakeover, tick/10, func() bool { return !s.Node(c.standby.ID).TakingOver() && s.ready(c.standby.ID)() })
		newcomer := s.request("side", 5*unit.Gbps, time.Hour)
		newcomer.Class, newcomer.Wait = "tv", time.Second
		s.AskOn(c.standby, call.Request{Op: call.Release, ID: blocking.ID}, func(*call.Answer) {})
		s.AskOn(c.standby, newcomer, func(*call.Answer) {})
		s.within(3*time.Second, "it moves", func() bool { return !s.get(pairedEdge, feed.ID).Reservation.Stranded })
	})
}

// No other node's stopwatch is heard, so the leader must have sighted the standby's, as one of its peers'.
func TestAStandbyMeasuresTheGapOfItsTakeoverByItself(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.Run(3 * time.Second)
		r := c.request("out", unit.Mbps, 2*time.Second)
		c.obtain(time.Second, "an admit", pairedEdge, r)
		expires := c.Now() + r.TTL
		c.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
			return to == c.standby.ID && slices.ContainsFunc(wire.Parts(m), is[*wire.Pong])
		}
		c.own.PowerOff()
		c.serves(silentTakeover, "the standby serves")
		c.Run(expires + 50*tick - c.Now())
		c.expectOutcome(pairedEdge, call.Request{Op: call.Get, ID: r.ID}, call.NotFound)
	})
}

// The standby's battery clock is 15 s ahead of the leader's, and every wall clock is fast after the blackout.
func TestTheLeadersBatteryClockMeasuresNothingAtItsStandby(t *testing.T) {
	scriptOn(t, withStandby(withBatteries(12)), 2, func(s *stage) {
		c := pairOn(s)
		s.Run(5 * time.Second)
		s.obtain(2*time.Second, "an admit", pairedEdge, s.request("out", unit.Mbps, time.Minute))
		s.Run(2 * time.Second)
		s.cutPower(s.Others())
		s.makeAllClocksFast()
		s.bootAgain(slices.Concat(s.Others(c.site()...), []unit.NodeID{c.standby.ID})...)
		if s.Run(50 * time.Second); s.Check.View(c.standby).Live != 1 {
			s.failf(check.EndedEarly, "its room has been freed")
		}
	})
}

// The checker fails a step that forgets them all.
func TestAStandbyForgetsEndedIdsInSlices(t *testing.T) {
	scriptOn(t, pairedNetwork(plan.TrustNever), 1, func(s *stage) {
		c := coupleOn(s)
		for i := range 120_000 {
			c.AskOn(c.own, call.Request{Op: call.Release, ID: fmt.Sprint("ended", i)}, func(*call.Answer) {})
			if i%200 == 0 {
				c.Run(tick)
			}
		}
		c.Run(call.DeadTime + 5*time.Second)
		c.keep()
		c.takeOver()
	})
}

func TestABreakKeepsTheSequencesOfALogThatHadNoOtherHolder(t *testing.T) {
	batteryCouples(t, func(c *couple) {
		c.standby.PowerOff()
		c.keep()
		c.Run(15 * time.Second)
		c.AskOn(c.own, c.request("out", 1, quarterHour), func(a *call.Answer) {
			c.kept = append(c.kept, a.Reservation.ID)
			c.After(0, func() { c.rebootUnplugged(c.own) })
		})
		c.within(5*time.Second, "the leader goes on alone", c.inStage(c.own.ID, view.Alone))
		last := c.kept[len(c.kept)-1]
		before := c.sequences()[last]
		home, _ := c.Plan().Home(pairedEdge)
		c.refound(home, c.site()...)
		c.own.Unplugged = false
		c.StartOn(c.standby)
		c.pairsAgain()
		if after := c.sequences()[last]; after != before || c.Check.Counts.Breaks != 1 {
			c.failf(check.BadEvents, "after %d breaks, event %d has become %d", c.Check.Counts.Breaks, before, after)
		}
	})
}

// Nothing speaks against the standby's disk, and its process is older than the Reserve. Still its log lacks the Release.
func TestAHalfThatWasLeftBehindTakesNoLateCopyOfAReleasedReserve(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.Net.Blocked = isShipment
		c.own.Shuns = []unit.NodeID{c.standby.ID}
		c.standby.PowerOff()
		c.keep()
		c.StartOn(c.standby)
		c.Run(time.Second)
		late := madeAt(c.Time(), c.request("out", unit.Mbps, time.Hour))
		c.obtain(time.Second, "an admit", pairedEdge, late)
		c.expectOutcome(pairedEdge, call.Request{Op: call.Release, ID: late.ID}, call.OK)
		c.own.PowerOff()
		c.within(10*time.Second, "the standby waits for the other half", c.awaits(c.standby.ID, c.own.ID))
		shown := c.Check.View(c.standby).Pair.Newest
		c.Check.GivesUp(c.standby, shown)
		c.standby.Do(func() {
			if err := c.Node(c.standby.ID).GiveUpHalf(shown); err != nil {
				c.fatalf("%v", err)
			}
		})
		c.serves(10*time.Second, "the standby serves")
		c.expectOutcome(pairedEdge, late, call.Rejected)
	})
}

func TestAStandbyWhosePlanIsBehindDoesNotFloodItsStewardMachine(t *testing.T) {
	scriptOn(t, func() *topology.Topology {
		net := pairedNetwork(plan.TrustAlways)()
		net.Edges, net.Stewards = net.Edges[:2], []topology.Edge{{ID: "machine", Region: "north"}}
		return net
	}, 1, func(s *stage) {
		c, pings := coupleOn(s), 0
		c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if from == c.standby.ID && slices.ContainsFunc(wire.Parts(m), is[*wire.Ping]) {
				pings++
			}
			return to == c.standby.ID && is[*wire.NewPlan](m)
		}
		c.propose(c.edited(func(net *topology.Topology) { net.Links[core].Capacity *= 2 }))
		c.loseDisk(c.standby)
		c.StartOn(c.standby)
		if c.Run(3 * time.Second); pings > 500 {
			c.fatalf("it has sent %d pings in 3 s", pings)
		}
	})
}

// Steps take no time here, so what a large book adds to a takeover is the rests between them.
func TestAHalfOpensItsRunWithoutRests(t *testing.T) {
	scriptOn(t, pairedNetwork(plan.TrustNever), 1, func(s *stage) {
		c := coupleOn(s)
		c.Net.Hop, c.Sync = world.Span{Min: tick, Max: tick}, world.Span{Min: tick / 2, Max: tick / 2}
		takeOver := func() time.Duration {
			old, next := c.roles()
			began := c.Now()
			old.Kill()
			old.HangUp()
			c.Await(promptTakeover, tick/10, c.ready(next.ID))
			took := c.Now() - began
			c.StartOn(old)
			c.pairsAgain()
			c.takeOver()
			return took
		}
		empty := takeOver()
		for i := range 40_000 {
			c.AskOn(c.own, c.request("out", 1, quarterHour), func(*call.Answer) {})
			if i%200 == 0 {
				c.Run(tick)
			}
		}
		c.Run(time.Second)
		if full := takeOver(); full > empty+2*tick {
			c.fatalf("a takeover takes %v, and %v with an empty book", full, empty)
		}
	})
}
