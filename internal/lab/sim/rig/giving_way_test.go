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
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
)

const (
	sessionTTL = 30 * time.Second

	detour, bridge unit.LinkID = 1, 2
)

// ranked has six edges and three classes without limits. The path "out" is protected by the detour and then the bridge.
func ranked() *topology.Topology {
	t := &topology.Topology{
		MaxTTL: time.Hour, Lease: time.Minute,
		Links:   []topology.Link{{ID: "core", Capacity: capacity}, {ID: "detour", Capacity: capacity}, {ID: "bridge", Capacity: 2 * capacity}},
		Classes: []plan.Class{{Name: "emergency", UpTo: plan.Whole}, {Name: "calls", UpTo: plan.Whole}, {Name: "tv", UpTo: plan.Whole}},
	}
	for i := range 6 {
		t.Edges = append(t.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Region: fmt.Sprint("r", i%3), Paths: []topology.Path{
			{Name: "far", Links: []unit.LinkID{bridge}},
			{Name: "out", Links: []unit.LinkID{core}, Protect: []unit.LinkID{detour, bridge}},
			{Name: "side", Links: []unit.LinkID{detour}},
		}})
	}
	return t
}

// sessions opens so many, of one rate, on some edges in turn.
func (s *stage) sessions(count int, class, path string, rate unit.Kbps, edges ...unit.NodeID) (opened []*rig.Session) {
	for i := range count {
		opened = append(opened, s.rankedSession(edges[i%len(edges)], call.Request{Class: class, Path: path, Rate: rate}))
	}
	return opened
}

func (s *stage) rankedSession(edge unit.NodeID, r call.Request) *rig.Session {
	s.t.Helper()
	r.TTL = sessionTTL
	opened := s.OpenSession(edge, r)
	if opened == nil {
		s.fatalf("n%d refuses %+v", edge, r)
	}
	return opened
}

func (s *stage) lowerCore(to unit.Kbps) {
	s.edit(func(net *topology.Topology) { net.Links[core].Capacity = to })
}

func (s *stage) expectCarried(what string, sessions []*rig.Session, want unit.Kbps) {
	s.t.Helper()
	if got := s.Carried(sessions); got != want {
		s.t.Errorf("%s: %d kbps are left, want %d", what, got, want)
	}
}

func everRefused(sessions []*rig.Session) (sum unit.Kbps) {
	for _, s := range sessions {
		if len(s.RefusedAt) > 0 {
			sum += s.Rate
		}
	}
	return sum
}

func TestALoweredLinkShedsItsLeastImportantSessionsAndNoMore(t *testing.T) {
	const rate = 50 * unit.Mbps
	for _, to := range []unit.Kbps{8 * unit.Gbps, 6 * unit.Gbps, 3 * unit.Gbps, unit.Gbps} {
		t.Run(fmt.Sprint(to), func(t *testing.T) {
			scriptOn(t, ranked, 2, func(s *stage) {
				urgent, calls, tv := s.sessions(40, "emergency", "out", rate, 0, 1), s.sessions(60, "calls", "out", rate, 1, 2), s.sessions(80, "tv", "out", rate, 2, 3, 4, 4)
				s.lowerCore(to)
				began, all := s.Now(), slices.Concat(urgent, calls, tv)
				s.ExpectRelief(all, nil, to, 0)
				s.t.Logf("it fits after %v", s.Now()-began-sessionTTL)
				s.expectCarried("emergency", urgent, 2*unit.Gbps)
				s.expectCarried("calls", calls, min(max(to-2*unit.Gbps, 0), 3*unit.Gbps))
				s.expectCarried("tv", tv, max(to-5*unit.Gbps, 0))
				if refused, ended := everRefused(all), 9*unit.Gbps-s.Carried(all); refused != ended {
					s.t.Errorf("%d kbps were refused, and %d had to end", refused, ended)
				}
			})
		})
	}
}

func TestOfSixLargeSessionsOnSixEdgesOnlyOneGivesWay(t *testing.T) {
	classless := func() *topology.Topology {
		t := ranked()
		t.Classes = nil
		return t
	}
	scriptOn(t, classless, 5, func(s *stage) {
		all := s.sessions(6, "", "out", 1500*unit.Mbps, s.Active()...)
		s.lowerCore(8 * unit.Gbps)
		if s.ExpectRelief(all, nil, 8*unit.Gbps, 0); everRefused(all) != 1500*unit.Mbps {
			s.t.Errorf("%d kbps were refused", everRefused(all))
		}
	})
}

// atEitherVersion also plays a story before an upgrade is finished.
func atEitherVersion(t *testing.T, net func() *topology.Topology, seeds uint64, story func(s *stage)) {
	t.Parallel()
	for _, features := range []plan.Features{plan.BaseFeatures, plan.SupportedFeatures} {
		t.Run(fmt.Sprint("at ", features), func(t *testing.T) {
			scriptOn(t, net, seeds, story, func(s *stage) { s.FoundAt(features) })
		})
	}
}

func TestSmallSessionsGiveWayBeforeOneThatIsFarTooLarge(t *testing.T) {
	atEitherVersion(t, ranked, 5, func(s *stage) {
		large, small := s.sessions(1, "tv", "out", 8*unit.Gbps, 0), s.sessions(8, "tv", "out", 100*unit.Mbps, 0)
		s.lowerCore(8300 * unit.Mbps)
		s.Run(2 * sessionTTL)
		s.expectCarried("all", append(large, small...), 8300*unit.Mbps)
	})
}

func TestSmallSessionsGiveWayBeforeAnotherEdgesOneThatIsFarTooLarge(t *testing.T) {
	atEitherVersion(t, ranked, 2, func(s *stage) {
		large, small := s.sessions(1, "tv", "out", 8*unit.Gbps, 0), s.sessions(8, "tv", "out", 100*unit.Mbps, 1, 2)
		s.Run(sessionTTL)
		s.lowerCore(8700 * unit.Mbps)
		s.Run(2 * sessionTTL)
		s.expectCarried("all", append(large, small...), 8700*unit.Mbps)
	})
}

func TestALargeSessionGivesWayIfTheSmallOnesAreNotEnough(t *testing.T) {
	atEitherVersion(t, ranked, 3, func(s *stage) {
		large, small := s.sessions(1, "tv", "out", 8*unit.Gbps, 0), s.sessions(20, "tv", "out", 10*unit.Mbps, 0)
		s.lowerCore(6 * unit.Gbps)
		s.within(sessionTTL*3/2, "the link fits", func() bool { return s.Carried(large)+s.Carried(small) <= 6*unit.Gbps })
	})
}

func TestNothingGivesWayBesideALargeSessionWhoseEndIsEnough(t *testing.T) {
	for _, class := range []string{"tv", "calls"} {
		t.Run(class, func(t *testing.T) {
			scriptOn(t, ranked, 3, func(s *stage) {
				large, small := s.sessions(1, class, "out", 8*unit.Gbps, 0), s.sessions(20, "tv", "out", 10*unit.Mbps, 0)
				s.lowerCore(6 * unit.Gbps)
				s.ExpectRelief(append(large, small...), nil, 6*unit.Gbps, 0)
				s.expectCarried("the small ones", small, 200*unit.Mbps)
			})
		})
	}
}

// The steward is told sizes and not groups, so it cannot see that the call's end takes the channel's television with it.
func TestKnownIssueASessionGivesWayInVainBesideAGroupOfSeveralClasses(t *testing.T) {
	knownBreach(t, ranked, refused, func(s *stage, renewsFirst bool) {
		phone, viewer, lone := s.request("out", 3*unit.Gbps, time.Minute), s.request("out", 4200*unit.Mbps, time.Minute), s.request("out", unit.Gbps, time.Minute)
		phone.Class, phone.Group, viewer.Group = "calls", "channel", "channel"
		for _, r := range []call.Request{phone, viewer, lone} {
			s.obtain(time.Second, "an admit", 0, r)
		}
		s.lowerCore(2 * unit.Gbps)
		renews := func(r call.Request) bool {
			s.Run(time.Second)
			return s.ask(0, call.Request{Op: call.Extend, ID: r.ID, TTL: r.TTL}).Outcome == call.OK
		}
		if !renewsFirst && renews(phone) {
			s.t.Error("the call does not give way")
		}
		s.promise(renews(lone), refused, "it gives way, although the channel's end will be enough")
	})
}

func TestOfSessionsOfManySizesNoneGivesWayThatWouldFit(t *testing.T) {
	limited := func() *topology.Topology {
		t := ranked()
		t.Classes[1].UpTo, t.Classes[2].UpTo = 80*plan.Percent, 50*plan.Percent
		return t
	}
	scriptOn(t, limited, 8, func(s *stage) {
		var all []*rig.Session
		for range 45 {
			class, rate := s.Plan().Classes[s.Rand.IntN(3)].Name, unit.Kbps(1+s.Rand.IntN(300_000))
			all = append(all, s.sessions(1, class, "out", rate, unit.NodeID(s.Rand.IntN(6)))...)
		}
		to := s.Carried(all) * unit.Kbps(40+s.Rand.IntN(55)) / 100
		s.lowerCore(to)
		s.ExpectRelief(all, s.Plan().ClassLimits(core), to, 0)
	})
}

func TestALinkFitsAlthoughItHasMoreSizesThanAnEdgeLists(t *testing.T) {
	const smallest, count = 20 * unit.Mbps, 300
	scriptOn(t, ranked, 2, func(s *stage) {
		var all []*rig.Session
		for i := range unit.Kbps(count) {
			all = append(all, s.sessions(1, "tv", "out", smallest+i, 0)...)
		}
		s.lowerCore(2 * unit.Gbps)
		s.Run(2 * sessionTTL)
		if free := 2*unit.Gbps - s.Carried(all); free < 0 || free > smallest+count {
			s.t.Errorf("%d kbps are free", free)
		}
	})
}

func TestSessionsGiveWayInPlaceOfReservationsThatNobodyRenews(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		for edge := range unit.NodeID(3) {
			s.obtain(time.Second, "an admit", edge, s.request("out", 2*unit.Gbps, time.Hour))
		}
		tv := s.sessions(30, "tv", "out", 100*unit.Mbps, 2, 3, 4)
		s.lowerCore(7 * unit.Gbps)
		s.ExpectRelief(tv, nil, unit.Gbps, 0)
	})
}

func TestAClassGivesWayToItsLoweredLimit(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		calls, tv := s.sessions(10, "calls", "out", 100*unit.Mbps, 0), s.sessions(70, "tv", "out", 100*unit.Mbps, 0, 1, 2)
		s.edit(func(net *topology.Topology) {
			net.Classes = append(slices.Clone(net.Classes[:2]), plan.Class{Name: "tv", UpTo: 40 * plan.Percent})
		})
		s.ExpectRelief(append(calls, tv...), s.Plan().ClassLimits(core), capacity, 0)
		s.expectCarried("calls", calls, unit.Gbps)
		s.expectCarried("tv", tv, 4*unit.Gbps)
	})
}

func TestAChannelGivesWayWithAllOfItsViewersAndTakesNoMore(t *testing.T) {
	scriptOn(t, ranked, 3, func(s *stage) {
		var viewers []*rig.Session
		for i := range 90 {
			viewers = append(viewers, s.rankedSession(unit.NodeID(i%9/3), call.Request{Path: "out", Rate: unit.Gbps, Group: fmt.Sprint(i % 9)}))
		}
		viewers = append(viewers, s.rankedSession(0, call.Request{Path: "out", Rate: unit.Gbps, Group: "0", Class: "emergency"}))
		s.lowerCore(5 * unit.Gbps)
		s.Run(sessionTTL / 2)
		refused := viewers[slices.IndexFunc(viewers, func(v *rig.Session) bool { return len(v.RefusedAt) > 0 })]
		join := s.request("out", unit.Gbps, time.Hour)
		if join.Group = refused.Group; s.ask(refused.Edge, join).Reason != call.LinkFull {
			s.t.Error("a viewer has joined a channel that is giving way")
		}
		if join.Group = "0"; s.ask(0, join).Outcome != call.OK {
			s.t.Error("a viewer cannot join a channel that stays")
		}
		s.ExpectRelief(viewers, nil, 5*unit.Gbps, 0)
		if s.expectCarried("channels", viewers, 5*unit.Gbps); everRefused(viewers) != 40*unit.Gbps {
			s.t.Errorf("%d viewers were refused", everRefused(viewers)/unit.Gbps)
		}
	})
}

func TestARefusalCountsOnEachLoweredLinkOfItsPath(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		var all []*rig.Session
		for i := range 90 {
			all = append(all, s.rankedSession(unit.NodeID(i%3), call.Request{Links: []string{"core", "detour"}, Rate: 100 * unit.Mbps}))
		}
		s.edit(func(net *topology.Topology) {
			net.Links[core].Capacity, net.Links[detour].Capacity = 6*unit.Gbps, 7*unit.Gbps
		})
		if s.ExpectRelief(all, nil, 6*unit.Gbps, 0); everRefused(all) != 3*unit.Gbps {
			s.t.Errorf("%d kbps were refused", everRefused(all))
		}
	})
}

func TestRefusalsOutlastAnElectionAndEndWithTheExcess(t *testing.T) {
	scriptOn(t, ranked, 3, func(s *stage) {
		leader := s.leaderOf(core)
		all := s.sessions(90, "tv", "out", 100*unit.Mbps, s.Others(leader)...)
		s.lowerCore(6 * unit.Gbps)
		s.Run(sessionTTL / 3)
		s.Machines[leader].Kill()
		s.Run(4 * time.Second)
		if everRefused(all) != 3*unit.Gbps || slices.ContainsFunc(all, func(s *rig.Session) bool { return len(s.ResumedAt) > 0 }) {
			s.t.Fatalf("%d kbps have been refused, or some were renewed since", everRefused(all))
		}
		spared := slices.DeleteFunc(slices.Clone(all), func(s *rig.Session) bool { return len(s.RefusedAt) > 0 })
		s.HangUp(spared[:30]...)
		s.Run(2 * sessionTTL)
		s.expectCarried("after others have hung up", all, 6*unit.Gbps)
	})
}

// The edge with the calls hears 2 s late, when the television of the others has filled the detour.
func TestCallsOutliveTelevisionAfterACut(t *testing.T) {
	for name, cut := range map[string]func(*stage){
		"link-down": func(s *stage) { s.SetLinkDown(core, true) },
		"apply": func(s *stage) {
			s.edit(func(net *topology.Topology) {
				for _, e := range net.Edges {
					e.Paths[1].Links, e.Paths[1].Protect = e.Paths[1].Protect, nil
				}
			})
		},
	} {
		for _, class := range []string{"emergency", "calls"} {
			t.Run(name+"/"+class, func(t *testing.T) {
				wide := func() *topology.Topology {
					t := ranked()
					t.Links[core].Capacity = 2 * capacity
					return t
				}
				scriptOn(t, wide, 2, func(s *stage) {
					late := s.Others(s.leaderOf(core), s.leaderOf(detour))[0]
					calls, tv := s.sessions(600, class, "out", 5*unit.Mbps, late), s.sessions(240, "tv", "out", 50*unit.Mbps, s.Others(late)...)
					s.Run(sessionTTL)
					heal := s.Isolate([]unit.NodeID{late})
					cut(s)
					s.Run(2 * time.Second)
					heal()
					s.Run(5 * time.Second)
					if a := s.ask(tv[0].Edge, s.request("side", unit.Mbps, time.Hour)); a.Reason != call.Kept {
						s.t.Errorf("new television is answered %+v", a)
					}
					s.Run(2 * sessionTTL)
					s.expectCarried("calls", calls, 3*unit.Gbps)
					s.expectCarried("tv", tv, 7*unit.Gbps)
					if slices.ContainsFunc(calls, func(c *rig.Session) bool { return c.Stranded }) {
						s.t.Error("calls are still stranded")
					}
				})
			})
		}
	}
}

func TestNobodyGivesWayForWhatAnotherLinkWouldStrandAnyway(t *testing.T) {
	for _, room := range []unit.Kbps{0, unit.Gbps} {
		t.Run(fmt.Sprint(room), func(t *testing.T) {
			scriptOn(t, ranked, 2, func(s *stage) {
				calls, tv := s.sessions(30, "calls", "out", 100*unit.Mbps, 0, 4, 5), s.sessions(100, "tv", "side", 100*unit.Mbps, 1, 2)
				s.sessions(1, "calls", "far", 2*capacity-room, 3)
				s.SetLinkDown(core, true)
				s.Run(3 * sessionTTL)
				if s.expectCarried("calls", calls, room); everRefused(tv) != room {
					s.t.Errorf("%d kbps of television were refused", everRefused(tv))
				}
			})
		})
	}
}

// The television is never renewed, so the room comes only in an hour.
func TestOnlyThoseThatTheRoomIsForAreExtendedOnALinkThatIsDown(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		calls := s.sessions(30, "calls", "out", 100*unit.Mbps, 0)
		s.sessions(1, "calls", "side", 9*unit.Gbps, 1)
		tv := s.request("side", unit.Gbps, time.Hour)
		s.obtain(time.Second, "an admit", 2, tv)
		s.SetLinkDown(core, true)
		s.Run(3 * sessionTTL)
		s.expectCarried("the calls that wait", calls, unit.Gbps)
		s.ask(2, call.Request{Op: call.Release, ID: tv.ID})
		s.Run(2 * sessionTTL)
		s.expectCarried("the calls that have moved", slices.DeleteFunc(calls, func(c *rig.Session) bool { return c.Stranded }), unit.Gbps)
	})
}

// A dead edge's quota comes back only after max_ttl, whatever it was told to refuse.
func TestCallsDoNotWaitForTheTelevisionOfAnEdgeThatHasDied(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		edges := s.Others(s.leaderOf(core), s.leaderOf(detour))
		calls := s.sessions(40, "calls", "out", 100*unit.Mbps, edges[0])
		s.sessions(70, "tv", "side", 100*unit.Mbps, edges[1])
		tv := s.sessions(30, "tv", "side", 100*unit.Mbps, edges[2])
		s.SetLinkDown(core, true)
		s.Run(sessionTTL / 2)
		s.Machines[edges[1]].Kill()
		s.Run(3 * sessionTTL)
		s.expectCarried("calls", calls, 3*unit.Gbps)
		s.expectCarried("the television that could make room", tv, 0)
	})
}

func TestStrandedClassesOfSeveralEdgesGetTheRoomInTheirOrder(t *testing.T) {
	scriptOn(t, ranked, 3, func(s *stage) {
		const rate = 100 * unit.Mbps
		urgent, calls := s.sessions(40, "emergency", "out", rate, 0, 1), s.sessions(50, "calls", "out", rate, 2, 3)
		there, tv := s.sessions(30, "calls", "side", rate, 4), s.sessions(70, "tv", "side", rate, 3, 4, 5)
		s.SetLinkDown(core, true)
		s.Run(4 * sessionTTL)
		s.expectCarried("emergency", urgent, 4*unit.Gbps)
		s.expectCarried("the calls that were there", there, 3*unit.Gbps)
		s.expectCarried("the calls that moved", calls, 3*unit.Gbps)
		s.expectCarried("tv", tv, 0)
	})
}

func TestALoweredLinkFitsAlthoughItsOnlyCallerRenews(t *testing.T) {
	scriptOn(t, network, 2, func(s *stage) {
		r := onCore(s, most)
		s.obtain(time.Second, "an admit", holder, r)
		keepAlive(s, holder, r.ID)
		s.lowerCore(most / 2)
		if s.Run(3 * (maxTTL + lease)); s.Check.Live(core) > most/2 {
			s.t.Error("the link carries twice its capacity after three times max_ttl + lease")
		}
	})
}

// The whole life of a renewed session could pass for the ttl of a long one that never renews.
func TestAnEdgesRestartPutsNoOtherSessionInThePlaceOfItsOwn(t *testing.T) {
	scriptOn(t, ranked, 8, func(s *stage) {
		edges := s.Others(s.leaderOf(core))
		small, large := s.sessions(1, "tv", "out", 100*unit.Mbps, edges[0]), s.sessions(8, "tv", "out", unit.Gbps, edges[1])
		s.Run(2 * sessionTTL)
		s.Machines[edges[0]].Kill()
		s.StartOn(s.Machines[edges[0]])
		s.lowerCore(8 * unit.Gbps)
		if s.ExpectRelief(append(small, large...), nil, 8*unit.Gbps, 0); everRefused(large) != 0 {
			s.t.Errorf("%d kbps of the large ones were refused", everRefused(large))
		}
	})
}

// Both the steward's choice and the edge's copy of it go with the process. A fresh one would leave room for a session that was refused before.
func TestAChoiceOutlastsTheCrashOfAnEdgeThatLeads(t *testing.T) {
	const tenth, to = 100 * unit.Mbps, 3000 * unit.Mbps
	scriptOn(t, ranked, 3, func(s *stage) {
		var all []*rig.Session
		edge := s.leaderOf(core)
		for _, size := range []unit.Kbps{10, 8, 1, 7, 11, 12, 12} {
			all = append(all, s.sessions(1, "tv", "out", size*tenth, edge)...)
		}
		s.Run(sessionTTL / 2)
		s.lowerCore(to)
		s.Run(50 * time.Millisecond)
		if renewed, _ := s.keepExtending(time.Millisecond, all[:3]); renewed > 0 {
			s.fatalf("others were chosen")
		}
		s.Machines[edge].Kill()
		s.StartOn(s.Machines[edge])
		s.ExpectRelief(all, nil, to, 2*time.Second)
	})
}

// A new leader's first statement is like that, and can be overtaken.
func TestAStatementWithNoReliefEndsNoRefusalWhileTheLinkDrains(t *testing.T) {
	scriptOn(t, ranked, 1, func(s *stage) {
		edge := s.Others(s.leaderOf(core))[0]
		tv := s.sessions(2, "tv", "out", unit.Gbps, edge)
		var last wire.Statement
		s.Net.Blocked = func(_, to unit.NodeID, sent wire.Message) bool {
			for _, part := range wire.Parts(sent) {
				if m, ok := part.(*wire.Statement); ok && to == edge && len(m.Lines) > 0 && m.Lines[0].Relief != nil {
					last = *m
				}
			}
			return false
		}
		s.lowerCore(unit.Gbps)
		s.within(sessionTTL, "one is refused", func() bool { return everRefused(tv) > 0 })
		last.Lines = slices.Clone(last.Lines)
		last.Header.Seq, last.Lines[0].Relief = last.Header.Seq+10, nil
		s.Machines[edge].Do(func() { s.Node(edge).Receive(s.leaderOf(core), &last) })
		if a := s.ask(edge, call.Request{Op: call.Extend, ID: refusedOf(tv)[0].ID, TTL: sessionTTL}); a.Outcome == call.OK {
			s.t.Error("it was renewed")
		}
	})
}

func TestASessionThatWasRefusedWhileAnotherEdgeWasAwayRenewsOnceItHasReturned(t *testing.T) {
	scriptOn(t, ranked, 1, func(s *stage) {
		edges := s.Others(s.leaderOf(core))
		small, large := s.sessions(1, "tv", "out", unit.Gbps, edges[0]), s.sessions(1, "tv", "out", 4*unit.Gbps, edges[0])
		s.sessions(1, "calls", "out", 2*unit.Gbps, edges[1])
		s.Run(sessionTTL / 2)
		s.Machines[edges[1]].Kill()
		s.lowerCore(4 * unit.Gbps)
		s.Run(3 * time.Second)
		renewed, _ := s.keepExtending(time.Millisecond, small)
		s.Start(edges[1])
		if s.Run(3 * sessionTTL); renewed > 0 || !s.Lives(small[0]) || s.Lives(large[0]) {
			s.t.Errorf("the small one was renewed %d times at first; whether it lives is %t, and the large one %t", renewed, s.Lives(small[0]), s.Lives(large[0]))
		}
	})
}
