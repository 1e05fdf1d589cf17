package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

func TestAReaderGetsTheSavedEventsAfterAPowerLossWithAStewardAway(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(s *stage, edge unit.NodeID)
		want      int
	}{
		"both backups have the run": {func(s *stage, edge unit.NodeID) {
			s.startApartFrom(edge, core)
			s.awaitAdmitsInPart(edge)
			s.obtain(time.Second, "an admit", edge, s.request("home", unit.Mbps, time.Hour))
		}, 4},
		"one has it, and the edge restarts again": {func(s *stage, edge unit.NodeID) {
			s.startApartFrom(edge, core)
			apart, backup := s.Net.Blocked, s.Plan().Nodes[edge].Backups[0]
			s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
				return apart(from, to, m) || from == edge && to == backup && m.Class() == wire.ClassBackup
			}
			s.obtain(5*time.Second, "an admit", edge, s.request("home", unit.Mbps, time.Hour))
			s.Machines[edge].Kill()
			s.Start(edge)
			s.Run(time.Second)
		}, 3}, // Another start from the closed log may have shown another fourth event.
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, separateStewards, 2, func(s *stage) {
				edge := s.outsider()
				cursor := s.ask(edge, call.Request{Op: call.ListEvents}).Page.After
				for range 3 {
					s.obtain(time.Second, "an admit", edge, s.request("home", unit.Mbps, time.Hour))
				}
				s.stop(edge)
				c.meanwhile(s, edge)
				s.Machines[edge].PowerOff()
				s.Net.Blocked = nil
				s.Start(edge)
				s.within(10*time.Second, "the edge serves", s.ready(edge))
				a := s.ask(edge, call.Request{Op: call.ListEvents, After: cursor})
				if a.Outcome != call.OK || len(a.Page.Events) != c.want {
					s.failf(check.BadEvents, "%d events are due after the cursor, which gives %+v", c.want, a)
				}
				if a := s.ask(edge, call.Request{Op: call.ListEvents, After: a.Page.After}); a.Outcome != call.OutOfRange {
					s.failf(check.BadEvents, "the reader is not told of the doubt: %+v", a)
				}
			})
		})
	}
}

// Another start from the same log may have extended the reservation, and an expiry is its last event.
func TestARunThatIsNotConfirmedShowsNoExpiryOfAnEarlierReservation(t *testing.T) {
	scriptOn(t, separateStewards, 1, func(s *stage) {
		edge, earlier := s.outsider(), s.request("home", unit.Mbps, 30*time.Second)
		s.obtain(time.Second, "an admit", edge, earlier)
		read := call.Request{Op: call.ListEvents, After: s.ask(edge, call.Request{Op: call.ListEvents}).Page.After}
		s.stop(edge)
		s.startBesideOneStewardAndBackup(edge)
		s.Run(35 * time.Second)
		s.obtain(5*time.Second, "an admit", edge, s.request("home", unit.Mbps, time.Hour))
		for _, r := range []call.Request{{Op: call.Get, ID: earlier.ID}, read} {
			if a := s.ask(edge, r); a.Outcome != call.Unavailable {
				s.failf(check.BadEvents, "%v gives %v with %+v", r.Op, a.Outcome, a.Page)
			}
		}
	})
}

func (s *stage) startBesideOneStewardAndBackup(edge unit.NodeID) {
	s.startApartFrom(edge, core)
	apart, backup := s.Net.Blocked, s.Plan().Nodes[edge].Backups[0]
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return apart(from, to, m) || from == edge && to == backup && ships(m)
	}
}
