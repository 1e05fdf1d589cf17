package rig_test

import (
	"testing"
	"time"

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
