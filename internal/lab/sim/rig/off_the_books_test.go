package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// In these stories the network takes traffic round a cut, onto a link where it is not booked. The simulator moves
// no packets, so each story says where the traffic goes. All are expected to fail.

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
			return s.ask(edge, call.Request{Op: call.Get, ID: id}).Reservation.Rate
		}
		s.promise(rate(holder, switched.ID)+rate(rival, native.ID) <= capacity, check.Overbooked, "12 Gbps stay live for a protection of 10")
	})
}
