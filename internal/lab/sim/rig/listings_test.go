package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// The reservation's own link is covered first, while the run has yet to hear from the steward of its other one.
func TestAnEventTakesBackAListedOverdraftThatEndsBeforeAStewardHasAnswered(t *testing.T) {
	scriptOn(t, separateStewards, 1, func(s *stage) {
		edge := s.outsider()
		own := s.Plan().Links[s.Plan().Nodes[edge].Paths[0].Links[0]].Name
		large, small := s.request("home", most, time.Hour), s.request("", unit.Mbps, time.Hour)
		small.Links = []string{own, "core"}
		s.obtain(2*time.Second, "an admit", edge, large)
		s.obtain(2*time.Second, "an admit", edge, small)
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.Run(5 * time.Second)
		s.confirm(edge, small.ID)
		s.stop(edge)
		s.startApartFrom(edge, core)
		s.Run(3 * time.Second)
		page := s.ask(edge, call.Request{Op: call.List}).Page
		if !page.Reservations[0].Unconfirmed || !page.Reservations[1].Unconfirmed {
			s.fatalf("it lists %+v", page.Reservations)
		}
		s.obtain(5*time.Second, "a release", edge, call.Request{Op: call.Release, ID: large.ID})
		s.Run(2 * time.Second)
		s.Net.Blocked = nil
		s.within(10*time.Second, "it is confirmed", func() bool { return !s.get(edge, small.ID).Reservation.Unconfirmed })
		s.Run(2 * time.Second)
		s.expectEvents(edge, page.After, 2, 0)
	})
}
