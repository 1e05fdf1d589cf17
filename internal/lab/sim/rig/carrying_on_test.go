package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// confirm has an edge vouch for a reservation, and changes nothing of it.
func (s *stage) confirm(edge unit.NodeID, ids ...string) {
	s.t.Helper()
	for _, id := range ids {
		s.obtain(5*time.Second, "it is confirmed", edge, call.Request{Op: call.Extend, ID: id, TTL: time.Second})
	}
}

// The edge moves it by itself, so no request has confirmed it.
func TestWhatMovedAfterABreakCarriesOnThroughARestartAndTheEndOfItsFence(t *testing.T) {
	const edge = 0
	lasting := func() *topology.Topology {
		net := network()
		net.MaxTTL, net.TrustDisk = time.Hour, plan.TrustNever
		return net
	}
	scriptOn(t, lasting, 2, func(s *stage) {
		moves, stays := s.request("out", unit.Gbps, time.Hour), s.request("home", 6*unit.Gbps, time.Hour)
		s.obtain(2*time.Second, "an admit", edge, moves)
		s.obtain(2*time.Second, "an admit", edge, stays)
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.Run(3 * time.Second)
		shorter := lasting()
		shorter.Edges[edge].Paths[1].Links = []unit.LinkID{north}
		s.announce(shorter)
		s.Run(3 * time.Second)
		s.Machines[edge].Kill()
		s.Start(edge)
		s.Run(time.Second)
		s.EndFences(edge, func(error) {})
		s.Run(2 * tick) // No read may come before the order is in the log, or that read would have confirmed it.
		for range 100 {
			if a := s.get(edge, moves.ID); a.Reservation.Unconfirmed || len(a.Reservation.Links) != 1 {
				s.fatalf("it reads as %+v", a)
			}
			s.Run(tick / 2)
		}
	})
}
