package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestStreamsThatViewersJoinGiveWayBeforeBookingsThatNeverRenew(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		const each = 4
		for channel := range each {
			booking := s.request("out", unit.Gbps, time.Hour)
			booking.Class = "tv"
			s.obtain(time.Second, "a booking", 1, booking)
			s.obtain(time.Second, "a channel", 0, s.viewer("out", "tv", channel))
		}
		s.lowerCore(5 * unit.Gbps)
		var admitted int
		for range 8 {
			s.Run(viewersTTL / 2)
			admitted = 0
			for channel := range each {
				if s.ask(0, s.viewer("out", "tv", channel)).Outcome == call.OK {
					admitted++
				}
			}
		}
		if admitted != 1 || s.Check.Live(core) != 5*unit.Gbps {
			s.t.Errorf("%d channels take viewers, and the link carries %d kbps", admitted, s.Check.Live(core))
		}
	})
}
