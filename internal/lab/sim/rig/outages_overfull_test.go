package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// Viewers change channels all the time. If each took the room that it had just left, the link would never fit.
func TestWhatIsReleasedOnALinkThatADetourOverfillsIsNotBookedAgain(t *testing.T) {
	const rate = 10 * unit.Mbps
	for _, gap := range []time.Duration{0, 2 * time.Millisecond, 50 * time.Millisecond} {
		t.Run(gap.String(), func(t *testing.T) {
			scriptOn(t, twoHubs, 2, func(s *stage) {
				var ids []string
				for range 90 {
					r := s.request("vod", rate, 2*time.Minute)
					s.obtain(time.Second, "a channel", liveWest, r)
					ids = append(ids, r.ID)
				}
				left := s.silenceAndCut(s.Machines[silentEast].PowerOff)
				used := unit.Kbps(len(ids)) * rate
				for _, id := range ids {
					s.ask(liveWest, call.Request{Op: call.Release, ID: id})
					s.Run(gap)
					if s.ask(liveWest, s.request("vod", rate, time.Minute)).Outcome != call.OK {
						used -= rate
					} else if used > left {
						s.failf(check.Overbooked, "the west admits up to %d kbps where %d are left", used, left)
					}
					s.Run(100 * time.Millisecond)
				}
				s.expectRoom(liveWest, left-used, "once the link fits")
			})
		})
	}
}

func TestAnEdgeThatCrashesWhileCutOffStillBooksNothingAgainOnAnOverfullLink(t *testing.T) {
	scriptOn(t, twoHubs, 2, func(s *stage) {
		film := s.request("vod", 100*unit.Mbps, 2*time.Minute)
		s.obtain(time.Second, "a film", liveWest, film)
		s.obtain(time.Second, "a large film", liveWest, s.request("vod", 800*unit.Mbps, 2*time.Minute))
		s.silenceAndCut(s.Machines[silentEast].PowerOff)
		s.Isolate([]unit.NodeID{liveWest})
		s.crashFor(time.Second, liveWest)
		s.Run(3 * time.Second)
		if a := s.ask(liveWest, call.Request{Op: call.Release, ID: film.ID}); a.Outcome != call.OK {
			s.fatalf("the release gives %v", a.Outcome)
		}
		if s.ask(liveWest, s.request("vod", film.Rate, time.Minute)).Outcome == call.OK {
			s.failf(check.Overbooked, "the west books again what it has released")
		}
	})
}

// The east's edges are up, but their whole quota counts on the west's link until they have said that they follow the plan.
func TestKnownIssueARerouteCallsANearlyFullLinkFullForAMoment(t *testing.T) {
	scriptOn(t, twoHubs, 1, func(s *stage) {
		for range 30 {
			for _, edge := range []unit.NodeID{silentEast, liveEast, liveWest} {
				s.obtain(time.Second, "a film", edge, s.request("vod", 10*unit.Mbps, 2*time.Minute))
			}
		}
		s.Run(3 * time.Second)
		next, _, err := placement.OrderOutages(s.Plan(), []placement.OutageOrder{{Name: "EAST"}}, "noc", s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.enact(s.Rerouted(next))
		s.within(100*time.Millisecond, "the link is called full, unless the issue is fixed", func() bool {
			r := s.request("vod", 64, time.Minute)
			r.Wait = 500 * time.Millisecond
			return s.ask(liveWest, r).Reason == call.LinkFull
		})
		s.obtain(time.Second, "a request that had room all along", liveWest, s.request("vod", unit.Mbps, time.Minute))
	})
}
