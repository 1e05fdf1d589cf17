package rig_test

import (
	"fmt"
	"testing"
	"time"
)

func TestOneRebootedMemberOfFiveGoesOnWhileTwoAreDark(t *testing.T) {
	forgetful(t, 5, func(s *stage) {
		members := s.Plan().Hosts()
		s.cutPower(members[3:])
		s.Run(time.Minute)
		s.Machines[members[0]].PowerOff()
		s.Start(members[0])
		s.obtain(3*time.Second, "a majority with trusted disks grants", holder, s.request("out", most, time.Hour))
	})
}

func TestAnEdgeServesWithinThreeSecondsOfABlackoutThatLeavesABareMajority(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			forgetful(t, machines, func(s *stage) {
				booked := s.bookMost()
				s.cutPower(s.Others())
				s.startAll(append(s.Plan().Hosts()[machines/2:], holder, rival)...)
				s.within(3*time.Second, "the holder is ready", s.ready(holder))
				s.expectOrdinary(holder, []string{booked.ID})
				s.expectNoRoom()
			})
		})
	}
}
