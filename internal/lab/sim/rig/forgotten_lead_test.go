package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

const slightLead = 150 * time.Millisecond

// stepAllAfterALead has the holder state an expiry by a clock that is a little fast, and then sets every clock to one later time.
func (s *stage) stepAllAfterALead(step time.Duration) {
	s.Machines[holder].PowerOff()
	s.Machines[holder].Clock.Step = slightLead
	s.Start(holder)
	s.within(10*time.Second, "the holder is ready", s.ready(holder))
	s.stepAllAfterAnAdmit(step)
}

func (s *stage) stepAllAfterAnAdmit(step time.Duration) {
	const ttl = 20 * time.Second
	r := s.request("out", unit.Mbps, ttl)
	s.obtain(2*time.Second, "an admit", holder, r)
	expires := s.ask(holder, r).Reservation.Expires
	if ahead := expires.Sub(s.Time()) - ttl; ahead < slightLead/2 {
		s.fatalf("the expiry is only %v ahead", ahead)
	}
	for _, m := range s.Machines {
		m.Clock.Step = step
	}
	s.Await(2*ttl, tick, func() bool { return s.Check.Edge(holder).Live == 0 })
	s.promise(s.Check.Edge(holder).Live == 0, check.Stuck, "the room is never freed")
	s.promise(s.Time() >= expires, check.UnbackedQuota, "the room is free before the stated expiry")
}

// The edge knew by its peers' wall clocks that it might be ahead. They show that no longer, once they have all leapt.
func TestClocksThatLeapTogetherEndNothingThatAFastEdgeHasStated(t *testing.T) {
	for _, step := range []time.Duration{350 * time.Millisecond, time.Hour} {
		t.Run(step.String(), func(t *testing.T) { forgetful(t, 3, func(s *stage) { s.stepAllAfterALead(step) }) })
	}
}

// To the edge this looks the same as its peers' clocks being put right.
func TestClocksThatAllJoinAFastOneEndNothingEarly(t *testing.T) {
	for name, meanwhile := range map[string]func(*stage){
		"it runs on": func(*stage) {},
		"it crashes": func(s *stage) { s.Machines[holder].Kill(); s.Start(holder) },
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, withOneMachine, 2, func(s *stage) {
				s.After(5*time.Second, func() { meanwhile(s) })
				s.stepAllAfterALead(150 * time.Millisecond)
			})
		})
	}
}

// The small lead that the edge knew of while all were fast does not outlast replies that show a greater one.
func TestClocksThatJoinAFastOneASecondTimeEndNothingEarly(t *testing.T) {
	scriptOn(t, withOneMachine, 2, func(s *stage) {
		for _, m := range s.Machines {
			m.Clock.Step = slightLead
		}
		s.Run(10 * time.Second)
		for _, id := range s.Others(holder) {
			s.Machines[id].Clock.Step = 0
		}
		s.Run(10 * time.Second)
		s.stepAllAfterAnAdmit(slightLead)
	})
}
