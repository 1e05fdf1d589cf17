package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// The core needs only the small session's room, and the detour then takes the large one off both.
func TestASessionThatWasRefusedRenewsOnceALargerOneHasToGo(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		small, large := s.admitted(0, "tv", unit.Gbps, "core"), s.admitted(1, "tv", 4*unit.Gbps, "core", "detour")
		s.lowerCore(4500 * unit.Mbps)
		s.promise(!s.renewsInASecond(0, small), check.WrongWay, "the small one does not give way at first")
		s.edit(func(net *topology.Topology) { net.Links[detour].Capacity = 3 * unit.Gbps })
		for range 3 {
			s.promise(!s.renewsInASecond(1, large), check.WrongWay, "the large one does not give way")
			s.promise(s.renewsInASecond(0, small), refused, inVain)
		}
	})
}

func TestTheRoomOfCallersWhoHangUpGoesToJustSoManyOfTheRefused(t *testing.T) {
	scriptOn(t, ranked, 4, func(s *stage) {
		all := s.sessions(90, "tv", "out", 100*unit.Mbps, 0, 1, 2, 3, 4, 5)
		s.lowerCore(3 * unit.Gbps)
		s.Run(sessionTTL/3 + time.Second)
		gone := 0
		for _, session := range all {
			if len(session.RefusedAt) == 0 && gone < 10 {
				s.HangUp(session)
				gone++
			}
		}
		s.Run(2 * sessionTTL)
		s.expectCarried("after ten have hung up", all, 3*unit.Gbps)
		if were := everRefused(all); were != 6*unit.Gbps {
			s.t.Errorf("%d kbps have been refused", were)
		}
	})
}

// Its sessions may come back.
func TestADeadEdgesRoomPardonsNobody(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		edges := s.Others(s.leaderOf(core))
		film := s.admitted(edges[0], "tv", unit.Gbps, "core")
		s.admitted(edges[1], "calls", 3*unit.Gbps, "core")
		s.lowerCore(3 * unit.Gbps)
		s.promise(!s.renewsInASecond(edges[0], film), check.WrongWay, "the film does not give way")
		s.Machines[edges[1]].Kill()
		for range 25 {
			s.Run(time.Second)
			s.promise(s.ask(edges[0], call.Request{Op: call.Extend, ID: film.ID, TTL: film.TTL}).Outcome != call.OK, check.WrongWay, "the film is renewed")
		}
	})
}

// The core has room for the film, but is over its capacity beside the dead edge's quota.
func TestASessionThatOnlyOneLinkRefusedRenewsOnceThatLinkIsRaised(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		edges := s.Others(s.leaderOf(core), s.leaderOf(detour))
		film := s.admitted(edges[0], "tv", unit.Gbps, "core", "detour")
		s.admitted(edges[1], "calls", 3*unit.Gbps, "core")
		s.Machines[edges[1]].Kill()
		s.Run(5 * time.Second)
		resize := func(detourTo unit.Kbps) {
			s.propose(s.edited(func(net *topology.Topology) {
				net.Links[core].Capacity, net.Links[detour].Capacity = 3*unit.Gbps, detourTo
			}))
			s.Run(3 * time.Second)
		}
		resize(capacity)
		s.promise(s.renewsInASecond(edges[0], film), refused, "the film gives way for a dead edge")
		resize(500 * unit.Mbps)
		s.promise(!s.renewsInASecond(edges[0], film), check.WrongWay, "the film does not give way")
		resize(capacity)
		s.promise(s.renewsInASecond(edges[0], film), refused, inVain)
	})
}

// The detour refuses the film, the core gives its room to the show, and then the detour has room again.
func TestASessionStaysRefusedOnceAnotherLinkHasGivenItsRoomAway(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		film, show := s.admitted(0, "tv", unit.Gbps, "core", "detour"), s.admitted(0, "tv", unit.Gbps, "core")
		s.admitted(1, "calls", 4*unit.Gbps, "core")
		leaving := s.admitted(2, "calls", 2*unit.Gbps, "detour")
		s.lowerCore(5 * unit.Gbps)
		s.promise(!s.renewsInASecond(0, show), check.WrongWay, "the show does not give way at first")
		s.edit(func(net *topology.Topology) { net.Links[detour].Capacity = 2 * unit.Gbps })
		s.promise(!s.renewsInASecond(0, film), check.WrongWay, "the film does not give way")
		s.promise(s.renewsInASecond(0, show), refused, inVain)
		s.ask(2, call.Request{Op: call.Release, ID: leaving.ID})
		for range 3 {
			s.promise(!s.renewsInASecond(0, film), check.WrongWay, "the film is renewed though the core lacks its room")
			s.promise(s.renewsInASecond(0, show), refused, inVain)
		}
	})
}

// In the control the sessions have no group.
func TestKnownIssueNoSurplusGoesBackToAGroup(t *testing.T) {
	knownBreach(t, ranked, refused, func(s *stage, grouped bool) {
		film := s.request("out", unit.Gbps, time.Minute)
		if film.Class = "tv"; grouped {
			film.Group = "channel"
		}
		s.obtain(time.Second, "the film", 0, film)
		leaving := s.admitted(1, "calls", unit.Gbps, "core")
		large := s.admitted(2, "tv", 4*unit.Gbps, "core")
		if s.lowerCore(1500 * unit.Mbps); s.renewsInASecond(0, film) || s.renewsInASecond(2, large) {
			s.t.Error("television does not give way")
		}
		s.ask(1, call.Request{Op: call.Release, ID: leaving.ID})
		s.promise(s.renewsInASecond(0, film), refused, inVain)
	})
}
