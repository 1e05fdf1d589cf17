package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

func TestAStewardThatWasFoundOutStaysSoAfterARestartWithoutItsWitness(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{1, 3, 5} {
		for name, end := range map[string]func(*world.Machine){"crash": (*world.Machine).Kill, "power loss": (*world.Machine).PowerOff} {
			t.Run(fmt.Sprint(machines, " machines, ", name), func(t *testing.T) {
				forgetful(t, machines, func(s *stage) {
					members := s.Plan().Hosts()
					putBack := s.snapshot(members...)
					booked := s.bookMost()
					putBack()
					s.startAll(members...)
					s.expectNoRoom()

					s.Net.Blocked = func(from, to unit.NodeID, _ wire.Message) bool { return from == holder || to == holder }
					for _, id := range members {
						end(s.Machines[id])
					}
					s.startAll(members...)
					s.Run(5 * time.Second)
					s.expectNoRoom()
					for _, id := range members {
						if v, _ := s.Node(id).Steward(plan.Arbiter, false); v.Needs <= v.Holds {
							s.failf(check.Stuck, "n%d no longer says that it lacks an entry: it needs %d and holds %d", id, v.Needs, v.Holds)
						}
					}
					s.Net.Blocked = nil
					s.expectRefoundingMends(booked)
				})
			})
		}
	}
}
