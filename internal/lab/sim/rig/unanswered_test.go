package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/rig"
)

func TestACallerIsOwedNoRoomThatAnUnansweredReserveHolds(t *testing.T) {
	script(t, func(s *stage) {
		r := s.request("home", 6*unit.Gbps, 3*time.Second)
		r.Wait = time.Second
		s.Ask(0, r, func(*call.Answer) { s.fatalf("it is answered") })
		s.Await(time.Second, tick/100, func() bool { return s.Share(0, north).Used == r.Rate && s.Machines[0].Disk.Unsynced(rig.EdgeLog) > 0 })
		s.Machines[0].Kill()
		s.Start(0)
		s.within(time.Second, "it holds the reservation", func() bool { return s.Share(0, north).Used == r.Rate && s.Check.Live(north) == 0 })
		s.ServeRetries(time.Second, []rig.Caller{{Edge: 1, Links: []unit.LinkID{north}, Rate: 6 * unit.Gbps}})
	})
}
