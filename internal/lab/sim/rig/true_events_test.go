package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestAnEventTakesBackAListingFromBeforeAStewardWasHeard(t *testing.T) {
	scriptOn(t, separateStewards, 1, func(s *stage) {
		edge, r := s.outsider(), s.request("", unit.Mbps, time.Hour)
		r.Links = []string{"core"}
		s.obtain(2*time.Second, "an admit", edge, r)
		s.stop(edge)
		s.startApartFrom(edge, core)
		s.Run(3 * time.Second)
		page := s.ask(edge, call.Request{Op: call.List}).Page
		if !page.Reservations[0].Unconfirmed {
			s.fatalf("it lists %+v", page.Reservations)
		}
		s.Net.Blocked = nil
		s.within(10*time.Second, "it is confirmed", func() bool { return !s.get(edge, r.ID).Reservation.Unconfirmed })
		s.Run(time.Second)
		s.expectEvents(edge, page.After, 1, 0)
	})
}

func TestWhatAnOperatorEndedIsDroppedEvenIfTheEdgeReturnsAfterItsExpiry(t *testing.T) {
	inVillage(t, func(e *estranged) {
		const count, ttl = 20, 3 * time.Minute
		for range count {
			e.obtain(time.Second, "an admit", e.id, e.request("out", unit.Mbps, ttl))
		}
		e.settle()
		cursor := e.ask(e.id, call.Request{Op: call.List}).Page.After
		e.forfeit()
		e.Run(ttl)
		e.restart()
		e.Run(5 * time.Second)
		kinds := map[call.EventKind]int{}
		for _, v := range e.ask(e.id, call.Request{Op: call.ListEvents, After: cursor, PastGaps: true}).Page.Events {
			kinds[v.Kind]++
		}
		if kinds[call.Dropped] != count {
			e.t.Errorf("of %d, the kinds of event are %v", count, kinds)
		}
	})
}
