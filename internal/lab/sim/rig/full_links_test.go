package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// In these stories links change under their reservations, and nothing is evicted to make room. All are expected to fail.

const spareLink unit.LinkID = 1

// withSpare gives each edge a second link, as the path "side".
func withSpare() *topology.Topology {
	net := withOneMachine()
	net.Links = append(net.Links, topology.Link{ID: "spare", Capacity: capacity})
	for i := range net.Edges {
		net.Edges[i].Paths = append(net.Edges[i].Paths, topology.Path{Name: "side", Links: []unit.LinkID{spareLink}})
	}
	return net
}

// extends reports whether a reservation can be made to last two hours from now, within ten seconds of tries.
func (s *stage) extends(edge unit.NodeID, id string) bool {
	return s.Await(10*time.Second, 100*time.Millisecond, func() bool {
		return s.ask(edge, call.Request{Op: call.Extend, ID: id, TTL: 2 * time.Hour}).Outcome == call.OK
	})
}

func TestKnownIssueALoweredLinkStaysOverItsCapacityWhileCallersRenew(t *testing.T) {
	knownBreach(t, network, check.Overbooked, func(s *stage, renews bool) {
		r := onCore(s, most)
		if s.obtain(time.Second, "an admit", holder, r); renews {
			keepAlive(s, holder, r.ID)
		}
		s.edit(func(net *topology.Topology) { net.Links[core].Capacity = most / 2 })
		s.Run(3 * (maxTTL + lease))
		s.promise(s.Check.Live(core) <= most/2, check.Overbooked, "the link carries twice its capacity after three times max_ttl + lease")
	})
}

func TestKnownIssueReservationsThatEachNeedTheOthersRoomDoNotChangePlaces(t *testing.T) {
	knownBreach(t, withSpare, refused, func(s *stage, large bool) {
		rate := capacity - most
		if large {
			rate = most
		}
		out := s.request("out", rate, time.Hour)
		s.obtain(time.Second, "an admit", holder, out)
		s.obtain(time.Second, "an admit", rival, s.request("side", rate, time.Hour))
		s.changeAnyway(func(net *topology.Topology) {
			for _, e := range net.Edges {
				e.Paths[0].Links, e.Paths[1].Links = e.Paths[1].Links, e.Paths[0].Links
			}
		})
		s.Run(time.Minute)
		s.promise(s.extends(holder, out.ID), refused, "it cannot be extended, although each would fit on the other's link")
	})
}

func TestKnownIssueALesserClassOfOneEdgeTakesTheProtectionFromAnothersCall(t *testing.T) {
	protected := func() *topology.Topology {
		net := withSpare()
		withTV(plan.Whole)(net)
		net.Links[core].Capacity = 2 * capacity
		for _, e := range net.Edges {
			e.Paths[0].Protect = []unit.LinkID{spareLink}
		}
		return net
	}
	knownBreach(t, protected, refused, func(s *stage, hearsLate bool) {
		urgent := s.request("out", most, time.Hour)
		urgent.Class = "emergency"
		s.bookMost()
		if s.obtain(time.Second, "an urgent admit", rival, urgent); hearsLate {
			s.Machines[rival].LagIn = 100 * time.Millisecond
		}
		s.SetLinkDown(core, true)
		s.Run(5 * time.Second)
		s.promise(s.extends(rival, urgent.ID), refused, "the urgent one is stranded")
	})
}
