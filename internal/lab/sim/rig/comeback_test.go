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
	"headroom/internal/lab/sim/rig"
)

// In these tests edges that share a link lose power on untrusted disks.

func untrustedRanks(tvUpTo plan.Share) func() *topology.Topology {
	return func() *topology.Topology {
		net := ranked()
		net.TrustDisk, net.Classes[2].UpTo = plan.TrustNever, tvUpTo
		for i := range 3 {
			net.Stewards = append(net.Stewards, topology.Edge{ID: fmt.Sprint("steward-", i), Region: fmt.Sprint("r", i)})
		}
		return net
	}
}

const (
	viewerRate = capacity / 100
	callRate   = capacity / 1000
)

func (s *stage) streams(count int, class string, rate unit.Kbps, edge unit.NodeID) (opened []*rig.Session) {
	for i := range 2 * count {
		opened = append(opened, s.rankedSession(edge, call.Request{Class: class, Path: "out", Rate: rate, Group: fmt.Sprint(class, i/2)}))
	}
	return opened
}

func TestTheFirstClassRenewsAfterABreakWhicheverEdgeComesBackFirst(t *testing.T) {
	const viewers, callers, neighbour = 0, 1, 2
	plain := func(s *stage) (tv, calls []*rig.Session) {
		return s.sessions(60, "tv", "out", viewerRate, viewers), s.sessions(20, "emergency", "out", callRate, callers)
	}
	type story struct {
		tvUpTo      plan.Share
		open        func(s *stage) (tv, calls []*rig.Session)
		first, last unit.NodeID
		meanwhile   func(s *stage)
	}
	for name, o := range map[string]story{
		"the viewers' edge": {plan.Whole, plain, viewers, callers, nil},
		"the callers' edge": {plan.Whole, plain, callers, viewers, nil},
		"under a limit":     {plan.Whole * 99 / 100, plain, viewers, callers, nil},
		"with groups": {plan.Whole, func(s *stage) (tv, calls []*rig.Session) {
			calls = s.streams(10, "emergency", callRate, callers)
			rider := s.rankedSession(callers, call.Request{Class: "tv", Path: "out", Rate: callRate, Group: calls[0].Group})
			return append(s.streams(60, "tv", viewerRate, viewers), rider), calls
		}, viewers, callers, nil},
		"with viewers on both": {plan.Whole, func(s *stage) (tv, calls []*rig.Session) {
			return s.sessions(60, "tv", "out", viewerRate, viewers, callers), s.sessions(20, "emergency", "out", callRate, callers)
		}, viewers, callers, nil},
		"under a new leader": {plan.Whole, plain, viewers, callers, func(s *stage) {
			leader := s.leaderOf(core)
			s.Machines[leader].Stop(func() { s.Start(leader) })
		}},
		"while a neighbour's viewers want all": {plan.Whole, plain, viewers, callers, func(s *stage) {
			for range 100 {
				r := s.request("out", callRate*4, time.Minute)
				r.Class, r.Wait = "tv", time.Second/10
				s.ask(neighbour, r)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, untrustedRanks(o.tvUpTo), 2, func(s *stage) {
				tv, calls := o.open(s)
				broke := s.Time()
				s.Machines[viewers].PowerOff()
				s.Machines[callers].PowerOff()
				s.Start(o.first)
				s.within(5*time.Second, "the first edge is back", func() bool { return s.Check.Edge(o.first).Ready })
				if o.meanwhile != nil {
					o.meanwhile(s)
				}
				s.Run(sessionTTL / 4)
				s.Start(o.last)
				s.ExpectPrecedence(slices.Concat(tv, calls), core, broke)
				s.Run(time.Second)
				if slices.ContainsFunc(calls, func(c *rig.Session) bool { return !s.Lives(c) }) {
					s.fatalf("only %d kbps of calls are left", s.Carried(calls))
				}
				taken := s.Books(core).Fenced + s.Carried(slices.Concat(tv, calls)) + s.Share(neighbour, core).Used
				if taken < capacity*90/100 {
					s.fatalf("viewers have lapsed, although only %d kbps are taken", taken)
				}
			})
		})
	}
}

func TestViewersRenewInRoomThatTheFencesGiveUpAfterACallHasExpired(t *testing.T) {
	const viewers, callers, short = 0, 1, 2 * time.Second
	shrinking := func() *topology.Topology {
		net := untrustedRanks(plan.Whole)()
		net.ShortTTL, net.Lease = short, 10*time.Second
		return net
	}
	scriptOn(t, shrinking, 2, func(s *stage) {
		tv := s.sessions(20, "tv", "out", viewerRate, viewers)
		urgent := s.OpenSession(callers, call.Request{Class: "emergency", Path: "out", Rate: 10 * viewerRate, TTL: 3 * short})
		brief := s.request("out", 62*viewerRate, short)
		brief.Class = "tv"
		s.obtain(5*time.Second, "an admit that the fence will soon give up", viewers, brief)
		broke := s.Time()
		for _, edge := range []unit.NodeID{viewers, callers} {
			s.Machines[edge].PowerOff()
			s.Start(edge)
		}
		s.Run(short)
		if room := capacity - s.Books(core).Fenced; !s.Lives(urgent) || room >= urgent.Rate {
			s.fatalf("the call is %+v, and the fences leave it %d kbps", urgent, room)
		}
		s.ExpectPrecedence(append(slices.Clip(tv), urgent), core, broke)
		if s.Lives(urgent) {
			s.fatalf("the call has renewed without room")
		}
		s.expectCarried("the viewers", tv, 20*viewerRate)
	})
}

func TestViewersRenewAfterABreakBesideAnEdgeOfViewersThatStaysDark(t *testing.T) {
	scriptOn(t, untrustedRanks(plan.Whole), 2, func(s *stage) {
		tv := s.sessions(15, "tv", "out", viewerRate, 0)
		s.sessions(30, "tv", "out", viewerRate, 1)
		s.Run(2 * s.Plan().Renewal())
		s.Machines[0].PowerOff()
		s.Machines[1].PowerOff()
		s.Start(0)
		s.Run(2 * sessionTTL)
		s.expectCarried("the viewers of the edge that is back", tv, 15*viewerRate)
	})
}

func TestANeighbourGetsTheRoomThatNothingAsksToRenew(t *testing.T) {
	type story struct {
		percent, beside int
		class           string
		restarts        bool
	}
	for name, o := range map[string]story{
		"that fits whole":       {30, 0, "tv", false},
		"that fits in part":     {55, 0, "tv", false},
		"of the first class":    {30, 0, "emergency", false},
		"after a restart":       {17, 60, "tv", true},
		"and with a whole loan": {30, 0, "tv", true},
		"or a part of one":      {55, 0, "tv", true},
		"on a nearly free link": {15, 0, "tv", false},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, untrustedRanks(plan.Whole), 2, func(s *stage) {
				for i := range o.percent + o.beside {
					r := s.request("out", viewerRate, time.Hour)
					r.Class = o.class
					s.obtain(time.Second, "an admit", unit.NodeID(min(i/o.percent, 1)), r)
				}
				s.Machines[0].PowerOff()
				s.Start(0)
				s.Run(5 * time.Second)
				if o.restarts {
					s.Machines[0].Kill()
					s.Start(0)
					s.Run(5 * time.Second)
				}
				if s.Books(core).Fenced == 0 {
					s.fatalf("nothing is fenced")
				}
				s.ExpectRoomBesideFences(1, core, 3*time.Second)
			})
		})
	}
}

// Whatever it is dealt is fenced when it comes back, and takes the room that was kept for its calls.
func TestAnEdgeThatHasNotAnsweredSinceAnotherCameBackIsDealtNothing(t *testing.T) {
	scriptOn(t, untrustedRanks(plan.Whole), 2, func(s *stage) {
		const viewers, callers, neighbour = 0, 1, 2
		s.sessions(10, "tv", "out", viewerRate, viewers)
		leaving := s.sessions(75, "tv", "out", viewerRate, neighbour)
		s.sessions(4, "emergency", "out", viewerRate, callers)
		s.Machines[viewers].PowerOff()
		s.Machines[callers].PowerOff()
		s.Start(viewers)
		s.within(5*time.Second, "the first edge is back", func() bool { return s.Check.Edge(viewers).Ready })
		quota := func() (sum unit.Kbps) {
			for _, h := range s.Books(core).Holders {
				if h.Node == callers {
					sum += h.Quota
				}
			}
			return sum
		}
		before := quota()
		s.HangUp(leaving...) // Every band grows.
		if s.Run(2 * time.Second); quota() > before {
			s.fatalf("the dark edge's quota has grown from %d to %d kbps", before, quota())
		}
	})
}

// hold has an edge reserve so many percent of the core for half an hour, and returns the ids.
func (s *stage) hold(edge unit.NodeID, percent int, class string, rate unit.Kbps) (ids []string) {
	for range unit.Kbps(percent) * viewerRate / rate {
		r := s.request("out", rate, time.Hour/2)
		r.Class = class
		s.obtain(time.Second, "an admit", edge, r)
		ids = append(ids, r.ID)
	}
	return ids
}

func TestWhatWasConfirmedAfterABreakKeepsItsQuotaThroughARestart(t *testing.T) {
	scriptOn(t, untrustedRanks(plan.Whole), 2, func(s *stage) {
		ids := s.hold(0, 30, "tv", viewerRate)
		s.Machines[0].PowerOff()
		s.Start(0)
		s.Run(5 * time.Second)
		s.confirm(0, ids[:20]...)
		s.Machines[0].Kill()
		s.Start(0)
		s.Run(5 * time.Second)
		s.hold(1, int((capacity-s.Books(core).Fenced)/viewerRate)-26, "tv", viewerRate) // The room of the unconfirmed ones is free, but for a few.
		var renewed []string
		for range 3 {
			for _, id := range slices.Backward(ids) {
				if s.ask(0, call.Request{Op: call.Extend, ID: id, TTL: time.Hour}).Outcome == call.OK && !slices.Contains(renewed, id) {
					renewed = append(renewed, id)
				}
			}
			s.Run(time.Second)
		}
		if len(renewed) < 25 || slices.ContainsFunc(ids[:20], func(id string) bool { return !slices.Contains(renewed, id) }) {
			s.fatalf("of %v, of which the first 20 were confirmed, these renew: %v", ids, renewed)
		}
	})
}

// Only the slack that a neighbour needs for its own requests is not there at once.
func TestCallersThatAllRenewOnceAfterABreakFindTheirQuota(t *testing.T) {
	const rate, margin = 2 * callRate, capacity / 100
	const viewers, neighbour, callers = 0, 1, 3
	for name, o := range map[string]struct{ tv, calls, beside int }{
		"with room for all": {10, 0, 70}, "with little to spare": {18, 0, 60}, "with room for a part": {55, 0, 0},
		"with room for few": {75, 0, 0}, "with calls on another edge": {50, 5, 0},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, untrustedRanks(plan.Whole), 2, func(s *stage) {
				s.hold(neighbour, o.beside, "tv", rate)
				tv, calls := s.hold(viewers, o.tv, "tv", rate), s.hold(callers, o.calls, "emergency", rate)
				s.Run(time.Minute)
				for _, edge := range []unit.NodeID{viewers, callers} {
					s.Machines[edge].PowerOff()
					s.Start(edge)
				}
				s.Run(5 * time.Second)
				renewAll := func(edge unit.NodeID, ids []string) *unit.Kbps {
					renewed := new(unit.Kbps)
					for _, id := range ids {
						s.Ask(edge, call.Request{Op: call.Extend, ID: id, TTL: time.Hour}, func(a *call.Answer) {
							if a.Outcome == call.OK {
								*renewed += rate
							}
						})
					}
					return renewed
				}
				ofTV, ofCalls := renewAll(viewers, tv), renewAll(callers, calls)
				s.Run(time.Second)
				room := capacity - s.Books(core).Fenced - unit.Kbps(o.beside)*viewerRate
				if *ofCalls < unit.Kbps(o.calls)*viewerRate || *ofTV < min(room-*ofCalls-margin, unit.Kbps(o.tv)*viewerRate) {
					s.fatalf("%d kbps of viewers and %d of calls renew at their first try, in a room of %d", *ofTV, *ofCalls, room)
				}
			})
		})
	}
}

func TestThreeClassesRenewInOrderWhateverHappensDuringAComeback(t *testing.T) {
	oneRegion := func() *topology.Topology { // So none of the three waits for another as its backup.
		net := untrustedRanks(plan.Whole * 90 / 100)()
		for i, region := range []string{"r0", "r0", "r0", "r1", "r2", "r1"} {
			net.Edges[i].Region = region
		}
		return net
	}
	for name, meanwhile := range map[string]func(s *stage, back unit.NodeID){
		"a listing": func(s *stage, back unit.NodeID) { s.ask(back, call.Request{Op: call.List}) },
		"a restart": func(s *stage, back unit.NodeID) { s.Machines[back].Kill(); s.Start(back) },
		"a new leader": func(s *stage, _ unit.NodeID) {
			leader := s.leaderOf(core)
			s.Machines[leader].Kill()
			s.After(3*time.Second, func() { s.Start(leader) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, oneRegion, 2, func(s *stage) {
				important := slices.Concat(s.sessions(6, "emergency", "out", viewerRate, 0, 0, 2), s.sessions(12, "calls", "out", viewerRate, 1, 1, 2))
				tv := s.sessions(40, "tv", "out", viewerRate, 2, 2, 0)
				for edge := range 3 {
					s.Machines[edge].PowerOff()
				}
				for i, edge := range []unit.NodeID{2, 1, 0} {
					s.Start(edge)
					s.within(5*time.Second, "it is back", func() bool { return s.Check.Edge(edge).Ready })
					if s.Run(time.Second); i == 0 {
						meanwhile(s, edge)
						s.Run(2 * time.Second)
					}
				}
				s.Run(sessionTTL + time.Second)
				s.expectCarried("the two important classes", important, 18*viewerRate)
				if idle := capacity - s.Books(core).Fenced - s.Carried(slices.Concat(important, tv)); idle > 3*viewerRate {
					s.fatalf("viewers have lapsed beside %d kbps of room", idle)
				}
			})
		})
	}
}
