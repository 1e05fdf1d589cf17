package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A wait is no part of a request's terms, and neither is where it came from. The rate is.
func TestARepeatMayGiveItsOwnWaitInPlaceOfTheTopologys(t *testing.T) {
	script(t, func(s *stage) {
		reserve, ensure := s.request("out", unit.Mbps, maxTTL), s.request("out", unit.Mbps, maxTTL)
		ensure.Op, ensure.Sequence = call.Ensure, 1
		for _, r := range []call.Request{reserve, ensure} {
			r.Wait, r.Selective = 200*time.Millisecond, true
			s.obtain(time.Second, "it is admitted", holder, r)
			r.Wait, r.Selective = 50*time.Millisecond, false
			if a := s.ask(holder, r); a.Outcome != call.OK {
				s.fatalf("the repeat gets %+v", a)
			}
			r.Rate++
			if a := s.ask(holder, r); a.Outcome != call.Exists {
				s.fatalf("another rate gets %+v", a)
			}
		}
	})
}
