package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// In these stories the books differ from what a link could carry. The simulator moves no packets, so a story
// about a cut says where the traffic goes. All are expected to fail.

// The edges take turns at half of the link. Each would have to hold that half beforehand, and only two can.
func TestKnownIssueAThinLinkRejectsWhileItHasRoom(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		round := func() (rejected int) {
			for _, edge := range s.Active() {
				r := s.request("out", capacity/2, time.Minute)
				if s.ask(edge, r).Outcome != call.OK {
					rejected++
				}
				s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
				s.Run(100 * time.Millisecond)
			}
			return rejected
		}
		for began := s.Now(); s.Now()-began < 15*time.Second; {
			round()
		}
		s.knownIssue(round() > 0, "after 15 s of steady demand, requests are rejected on an empty link")
	})
}

func (s *stage) swapPaths() {
	s.changeAnyway(func(net *topology.Topology) {
		for _, e := range net.Edges {
			e.Paths[0].Links, e.Paths[1].Links = e.Paths[1].Links, e.Paths[0].Links
		}
	})
}

func TestFullPathsChangePlacesThroughTheRoomOfOneReservation(t *testing.T) {
	scriptOn(t, withSpare, 3, func(s *stage) {
		for i := range 19 {
			s.obtain(time.Second, "an admit", []unit.NodeID{holder, rival}[i%2], s.request([]string{"out", "side"}[i%2], capacity/10, time.Hour))
		}
		s.swapPaths()
		s.Run(20 * time.Second)
		if stranded := s.Node(holder).Edge().Stranded + s.Node(rival).Edge().Stranded; stranded > 0 {
			s.t.Errorf("%d are still stranded", stranded)
		}
	})
}

// Whichever edge moved first would overbook a link until the other did, which may be cut off by then.
func TestKnownIssueReservationsThatEachNeedTheOthersRoomDoNotChangePlaces(t *testing.T) {
	knownBreach(t, withSpare, refused, func(s *stage, large bool) {
		rate := capacity - most
		if large {
			rate = most
		}
		out := s.request("out", rate, time.Hour)
		s.obtain(time.Second, "an admit", holder, out)
		s.obtain(time.Second, "an admit", rival, s.request("side", rate, time.Hour))
		s.swapPaths()
		s.Run(time.Minute)
		s.promise(s.extends(holder, out.ID), refused, "it cannot be extended, although each would fit on the other's link")
	})
}

func TestALesserClassOfOneEdgeLeavesTheProtectionToAnothersCall(t *testing.T) {
	protected := func() *topology.Topology {
		net := withSpare()
		withTV(plan.Whole)(net)
		net.Links[core].Capacity = 2 * capacity
		for _, e := range net.Edges {
			e.Paths[0].Protect = []unit.LinkID{spareLink}
		}
		return net
	}
	keptEitherWay(t, protected, func(s *stage, hearsLate bool) {
		urgent := s.request("out", most, time.Hour)
		urgent.Class = "emergency"
		s.bookMost()
		if s.obtain(time.Second, "an urgent admit", rival, urgent); hearsLate {
			s.Machines[rival].LagIn = 100 * time.Millisecond
		}
		s.SetLinkDown(core, true)
		s.Run(5 * time.Second)
		if !s.extends(rival, urgent.ID) {
			s.t.Error("the urgent one is not kept alive while it waits")
		}
		stranded := s.ask(rival, call.Request{Op: call.Get, ID: urgent.ID}).Reservation.Stranded
		s.promise(!stranded, refused, "the urgent one is stranded until the lesser one's hour is over")
	})
}

// The path crosses "core" and "tail". The network goes round the first by "spare", and round the second by "detour".
// One protect list can name only one of those routes.
func TestKnownIssueOneProtectListIsWrongForAnotherCut(t *testing.T) {
	const tail, detour = spareLink + 1, spareLink + 2
	twoWaysRound := func() *topology.Topology {
		net := withSpare()
		net.Links = append(net.Links, topology.Link{ID: "tail", Capacity: capacity}, topology.Link{ID: "detour", Capacity: capacity})
		net.Edges[holder].Paths[0] = topology.Path{Name: "out", Links: []unit.LinkID{core, tail}, Protect: []unit.LinkID{spareLink, tail}}
		net.Edges[rival].Paths[0].Links = []unit.LinkID{detour}
		return net
	}
	knownBreach(t, twoWaysRound, check.Overbooked, func(s *stage, unforeseen bool) {
		cut, onWayRound := core, s.request("side", most, time.Hour)
		if unforeseen {
			cut, onWayRound.Path = tail, "out"
		}
		s.bookMost()
		s.SetLinkDown(cut, true)
		s.Run(5 * time.Second)
		s.promise(!s.admitsSoon(rival, onWayRound), check.Overbooked, "12 Gbps are admitted for a way round of 10")
	})
}

func TestKnownIssueAStrandedReservationStaysLiveBesideThoseThatFillItsProtection(t *testing.T) {
	protected := func() *topology.Topology {
		net := withSpare()
		net.Edges[holder].Paths[0].Protect = []unit.LinkID{spareLink}
		return net
	}
	knownBreach(t, protected, check.Overbooked, func(s *stage, busy bool) {
		native := s.request("side", capacity/4, time.Hour)
		if busy {
			native.Rate = most
		}
		switched := s.bookMost()
		s.obtain(time.Second, "an admit on the protection", rival, native)
		s.SetLinkDown(core, true)
		s.Run(time.Minute)
		rate := func(edge unit.NodeID, id string) unit.Kbps {
			return s.get(edge, id).Reservation.Rate
		}
		s.promise(rate(holder, switched.ID)+rate(rival, native.ID) <= capacity, check.Overbooked, "12 Gbps stay live for a protection of 10")
	})
}

func TestKnownIssueAChannelCountsOnceForEachEdge(t *testing.T) {
	knownBreach(t, withOneMachine, refused, func(s *stage, elsewhere bool) {
		first, second, edge := s.request("out", most, time.Hour), s.request("out", most, time.Hour), holder
		first.Group, second.Group = "channel", "channel"
		if elsewhere {
			edge = rival
		}
		s.obtain(time.Second, "the first viewer", holder, first)
		s.promise(s.admitsSoon(edge, second), refused, "a viewer is rejected although the channel already flows on the link")
	})
}

// The link has 1.25 Gbps for each sharer, so it is not thin for requests of 25 Mbps. It is never over 93% full.
// Each edge gets twenty requests, in any order of the edges, either within 5 ms or spread over two seconds.
// What is free would let only two of the eight hold that much beforehand.
func TestKnownIssueClumpsAreRejectedOnALinkThatIsNotThin(t *testing.T) {
	const sharers, clump, size, turn = 8, 20, 25 * unit.Mbps, 2 * time.Second
	shared := func() *topology.Topology {
		net := withOneMachine()
		for i := len(net.Edges); i < sharers; i++ {
			net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Paths: net.Edges[holder].Paths})
		}
		return net
	}
	knownBreach(t, shared, refused, func(s *stage, clumped bool) {
		gap := turn / clump
		if clumped {
			gap = 5 * time.Millisecond / clump
		}
		for edge := range unit.NodeID(sharers) {
			s.viewers(edge, int(capacity*87/100/size/sharers))
		}
		round := func() (rejected int) {
			for _, edge := range s.Rand.Perm(sharers) {
				for range clump {
					s.Ask(unit.NodeID(edge), s.request("out", size, time.Second), func(a *call.Answer) {
						if a.Outcome == call.Rejected {
							rejected++
						}
					})
					s.Run(gap)
				}
				s.Run(turn - clump*gap)
			}
			return rejected
		}
		round()
		rejected := round()
		s.promise(rejected == 0, refused, fmt.Sprintf("after 16 s of steady demand, %d of %d requests are rejected", rejected, sharers*clump))
	})
}

// extends reports whether a reservation can be made to last two hours from now, within ten seconds of tries.
func (s *stage) extends(edge unit.NodeID, id string) bool {
	return s.admitsSoon(edge, call.Request{Op: call.Extend, ID: id, TTL: 2 * time.Hour})
}
