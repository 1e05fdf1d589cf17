package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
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
		if kinds := e.kindsOfEvent(e.id, cursor); kinds[call.Dropped] != count {
			e.t.Errorf("of %d, the kinds of event are %v", count, kinds)
		}
	})
}

func (s *stage) kindsOfEvent(edge unit.NodeID, after call.EventCursor) map[call.EventKind]int {
	kinds := map[call.EventKind]int{}
	for _, v := range s.ask(edge, call.Request{Op: call.ListEvents, After: after, PastGaps: true}).Page.Events {
		kinds[v.Kind]++
	}
	return kinds
}

func TestWhatHadExpiredBeforeAnOperatorsOrderIsNotDropped(t *testing.T) {
	inVillage(t, func(e *estranged) {
		for range 2 { // The first order's time must not count for the second.
			for _, ttl := range []time.Duration{time.Minute, 4 * time.Minute} {
				e.obtain(5*time.Second, "an admit", e.id, e.request("out", unit.Mbps, ttl))
			}
			e.settle()
			cursor := e.ask(e.id, call.Request{Op: call.List}).Page.After
			e.Machines[e.id].PowerOff()
			for range 2 { // The repeat comes after both expiries.
				e.Run(150 * time.Second)
				e.forfeit()
			}
			e.restart()
			e.Run(5 * time.Second)
			if kinds := e.kindsOfEvent(e.id, cursor); kinds[call.Expired] != 1 || kinds[call.Dropped] != 1 {
				e.t.Errorf("one expired before the order and one after it, and the kinds of event are %v", kinds)
			}
		}
	})
}

func TestWhatAnOperatorEndedIsDroppedEvenIfItsStewardIsLate(t *testing.T) {
	for name, expiresLater := range map[string]bool{"it has expired": false, "it expires after another restart": true} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, separateStewards, 1, func(s *stage) {
				edge, r := s.outsider(), s.request("", unit.Mbps, 5*time.Minute)
				r.Links = []string{"core"}
				s.obtain(2*time.Second, "an admit", edge, r)
				s.Run(time.Second)
				cursor := s.ask(edge, call.Request{Op: call.List}).Page.After
				s.Machines[edge].PowerOff()
				s.Run(time.Minute) // The command waits until home too finds the edge silent.
				s.freeQuota(edge, core)
				if expiresLater {
					s.startApartFrom(edge, core)
					s.Run(10 * time.Second)
					s.Machines[edge].Kill()
				}
				s.Run(r.TTL)
				s.startApartFrom(edge, core)
				s.Run(10 * time.Second)
				s.Net.Blocked = nil
				s.Run(10 * time.Second)
				s.obtain(2*time.Second, "a later admit", edge, call.Request{Op: call.Reserve, ID: "later", Links: r.Links, Rate: r.Rate, TTL: time.Second})
				s.Machines[edge].Kill()
				s.startApartFrom(edge, core)
				s.Run(10 * time.Second)
				if kinds := s.kindsOfEvent(edge, cursor); kinds[call.Dropped] != 1 || kinds[call.Expired] != 1 {
					s.t.Errorf("one was ended and a later one expired, and the kinds of event are %v", kinds)
				}
			})
		})
	}
}

func TestWhatHadExpiredBeforeAnOrderIsNotDroppedAfterARefounding(t *testing.T) {
	for name, c := range map[string]struct{ before, after, survivor bool }{
		"a survivor has the order":    {after: true, survivor: true},
		"the plan has it":             {after: true},
		"it follows the refounding":   {before: true, survivor: true},
		"it lies between two of them": {before: true, after: true},
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				for _, ttl := range []time.Duration{time.Minute, 5 * time.Minute} {
					e.obtain(5*time.Second, "an admit", e.id, e.request("out", unit.Mbps, ttl))
				}
				e.settle()
				cursor := e.ask(e.id, call.Request{Op: call.List}).Page.After
				e.Machines[e.id].PowerOff()
				if e.Run(150 * time.Second); c.before {
					e.refoundFrom(e.bequests())
					e.forfeitUnknown()
				} else {
					e.forfeit()
				}
				if refound := e.keepOrder(c.survivor); c.after {
					refound()
				}
				e.Run(200 * time.Second)
				e.restart()
				e.Run(10 * time.Second)
				if kinds := e.kindsOfEvent(e.id, cursor); kinds[call.Expired] != 1 || kinds[call.Dropped] != 1 {
					e.t.Errorf("one expired before the order and one after it, and the kinds of event are %v", kinds)
				}
			})
		})
	}
}

// An earlier release gave an order no time below feature version 7, or under a leader with a suspect clock.
func TestKnownIssueWhatHadExpiredReadsAsDroppedIfTheOrderHasNoTime(t *testing.T) {
	scriptOn(t, village, 1, func(s *stage) {
		e := s.estrange()
		e.obtain(5*time.Second, "an admit", e.id, e.request("out", unit.Mbps, time.Minute))
		e.settle()
		cursor := e.ask(e.id, call.Request{Op: call.List}).Page.After
		e.Machines[e.id].PowerOff()
		e.Run(150 * time.Second)
		e.forfeit()
		e.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			for _, part := range wire.Parts(m) {
				if standing, ok := part.(*wire.Standing); ok {
					standing.ForfeitedAt = 0
				}
			}
			return false
		}
		e.restart()
		e.Run(10 * time.Second)
		e.knownIssue(e.kindsOfEvent(e.id, cursor)[call.Dropped] == 1, "what had expired before the order reads as dropped")
	})
}
