package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// In these stories a wall clock is wrong, or the peers that should confirm it are silent.

func TestTwoFastClocksOfThreeEndNothingEarly(t *testing.T) {
	for _, apart := range []time.Duration{0, 3 * time.Second} {
		t.Run(fmt.Sprint(apart, " apart"), func(t *testing.T) {
			scriptOn(t, firstEdges(3, plan.TrustNever), 3, func(s *stage) {
				booked := s.bookMost()
				s.Run(5 * time.Second)
				s.Machines[holder].Clock.Step = 2 * time.Hour
				s.Run(apart)
				s.Machines[rival].Clock.Step = 2 * time.Hour
				s.Run(time.Minute)
				s.readAtHolder(booked.ID)
				s.Machines[holder].Clock.Step, s.Machines[rival].Clock.Step = 0, 0
				s.obtain(5*time.Second, "it is renewed", holder, call.Request{Op: call.Extend, ID: booked.ID, TTL: time.Hour})
			})
		})
	}
}

// expectHeldForItsTTL demands that a reservation outlasts a fault, and a crash after it, and still ends.
func (s *stage) expectHeldForItsTTL(fault func()) {
	r := s.request("out", most, time.Minute)
	s.obtain(2*time.Second, "an admit", holder, r)
	fault()
	for range 2 {
		if s.Run(20 * time.Second); s.ask(holder, call.Request{Op: call.Get, ID: r.ID}).Outcome != call.Unavailable {
			s.fatalf("the edge claims to know whether it has ended")
		}
		s.Machines[holder].Kill()
		s.Start(holder)
	}
	if s.Run(22 * time.Second); s.ask(holder, call.Request{Op: call.Get, ID: r.ID}).Outcome != call.NotFound {
		s.fatalf("it outlasts its ttl")
	}
}

func TestClocksThatAreAllSteppedAheadEndNothingEarly(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustAlways), 5, func(s *stage) {
		s.expectHeldForItsTTL(func() {
			for _, m := range s.Machines {
				m.Clock.Step = 2 * time.Hour
			}
		})
	})
}

func TestAClusterOfOneThatBootsWithAFastClockEndsNothingEarly(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustAlways), 1, func(s *stage) {
		s.expectHeldForItsTTL(func() {
			s.Machines[holder].PowerOff()
			s.Machines[holder].Clock.Step = 2 * time.Hour
			s.Start(holder)
		})
	})
}

func TestACutOffEdgeThatFollowsASlowSlewEndsNoIDEarly(t *testing.T) {
	scriptOn(t, withOneMachine, 1, func(s *stage) {
		get := call.Request{Op: call.Get, ID: s.bookMost().ID}
		expires := s.ask(holder, get).Reservation.Expires
		s.Isolate([]unit.NodeID{holder})
		s.Machines[holder].Clock.Slew(150)
		s.Run(expires.Sub(s.Time()) - 400*time.Millisecond)
		for _, r := range []call.Request{get, {Op: call.Extend, ID: get.ID, TTL: time.Second}} {
			if a := s.ask(holder, r); a.Outcome != call.Unavailable {
				s.fatalf("while its clocks disagree, it answers %+v", a)
			}
		}
		if s.Run(400 * time.Millisecond); s.ask(holder, get).Outcome != call.NotFound {
			s.fatalf("it has not ended at its expiry")
		}
	})
}

func TestAFastClockDoesNotMakeItsOnlyPeerSuspect(t *testing.T) {
	scriptOn(t, firstEdges(2, plan.TrustAlways), 2, func(s *stage) {
		renew := call.Request{Op: call.Extend, ID: s.bookMost().ID, TTL: time.Hour}
		s.Machines[rival].Clock.Step = 300 * time.Millisecond
		for range 150 {
			if s.Run(100 * time.Millisecond); s.ask(holder, renew).Outcome != call.OK {
				s.fatalf("the edge with the right clock does not renew")
			}
		}
	})
}

func TestAnEdgeThatBootsWithAWrongClockServesByItsPeersTime(t *testing.T) {
	for _, step := range []time.Duration{time.Second, -5 * time.Second, 1000 * time.Hour} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			scriptOn(t, firstEdges(3, plan.TrustAlways), 2, func(s *stage) {
				booked := s.bookMost()
				s.Machines[holder].PowerOff()
				s.Machines[holder].Clock.Step = step
				s.Start(holder)
				s.within(5*time.Second, "it starts", s.ready(holder))
				s.obtain(time.Second, "a read", holder, call.Request{Op: call.Get, ID: booked.ID})
				s.obtain(time.Second, "a release", holder, call.Request{Op: call.Release, ID: booked.ID})
				s.bookMost()
			})
		})
	}
}

func TestAnEdgesHomeConfirmsItsTimeWhileItsPeersAreSilent(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3), 2, func(s *stage) {
		peers := s.Plan().Nodes[holder].Peers
		s.Machines[holder].PowerOff()
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return to == holder && slices.Contains(peers, from) && slices.ContainsFunc(wire.Parts(m), is[*wire.Pong])
		}
		s.Start(holder)
		s.within(5*time.Second, "it starts", s.ready(holder))
	})
}

func TestASoundEdgeThatBorrowsAFastTimeEndsNothingEarly(t *testing.T) {
	for name, boot := range map[string]bool{"its peers leap": false, "its peers boot": true} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, firstEdges(3, plan.TrustAlways), 3, func(s *stage) {
				booked := s.bookMost()
				s.Machines[holder].PowerOff()
				for _, id := range s.Others(holder) {
					if boot {
						s.Machines[id].PowerOff()
					}
					s.Machines[id].Clock.Step = 2 * time.Hour
				}
				if boot {
					s.startAll(s.Others(holder)...)
				}
				s.Run(5 * time.Second)
				s.Start(holder)
				s.Run(time.Minute)
				s.readAtHolder(booked.ID)
				s.obtain(time.Second, "a release", holder, call.Request{Op: call.Release, ID: booked.ID})
			})
		})
	}
}

func TestAPowerLossDoesNotUndoAnExpiryThatALeapDelayed(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustAlways), 1, func(s *stage) {
		r := s.request("out", most, 7*time.Second)
		s.obtain(2*time.Second, "an admit", holder, r)
		ended := func() bool { return s.ask(holder, call.Request{Op: call.Get, ID: r.ID}).Outcome == call.NotFound }
		reboot := func() {
			s.Machines[holder].PowerOff()
			s.Run(10 * time.Second)
			s.Start(holder)
			s.within(5*time.Second, "it starts", s.ready(holder))
		}
		reboot()
		s.within(10*time.Second, "it ends", ended)
		if reboot(); !ended() {
			s.fatalf("it no longer reads as ended")
		}
	})
}

func TestARenewalAfterALeapEndsWithItsOwnTTLOrWithWhatWasLeft(t *testing.T) {
	const first = time.Minute
	for _, ttl := range []time.Duration{40 * time.Second, 70 * time.Second} {
		t.Run(ttl.String(), func(t *testing.T) {
			scriptOn(t, firstEdges(1, plan.TrustAlways), 1, func(s *stage) {
				r := s.request("out", most, first)
				s.obtain(2*time.Second, "an admit", holder, r)
				s.Machines[holder].PowerOff()
				s.Run(30 * time.Second) // To the edge, a fast clock looks the same.
				s.Start(holder)
				booted := s.Time()
				s.obtain(3*time.Second, "a renewal", holder, call.Request{Op: call.Extend, ID: r.ID, TTL: ttl})
				ends := max(booted.Add(first), s.Time().Add(ttl))
				s.Machines[holder].Kill()
				s.Start(holder)
				s.Run(ends.Sub(s.Time()) - time.Second)
				get := call.Request{Op: call.Get, ID: r.ID}
				if s.ask(holder, get).Outcome == call.NotFound {
					s.fatalf("it has ended early")
				}
				if s.Run(2 * time.Second); s.ask(holder, get).Outcome != call.NotFound {
					s.fatalf("it outlasts its ttl")
				}
				s.obtain(time.Second, "its room", holder, s.request("out", most, first))
			})
		})
	}
}
