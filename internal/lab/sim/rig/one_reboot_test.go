package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
)

// See journal/bug-one-reboot-stops-a-steward-whose-minority-is-dark.md.
func TestKnownIssueOneRebootedMemberOfFiveWaitsWhileTwoAreDark(t *testing.T) {
	knownBreach(t, func() *topology.Topology { return oneLinkWith(5) }, refused, func(s *stage, twoAreDark bool) {
		members := s.Plan().Hosts()
		if s.Machines[members[4]].PowerOff(); twoAreDark {
			s.Machines[members[3]].PowerOff()
		}
		s.Run(time.Minute)
		s.Machines[members[0]].PowerOff()
		s.Start(members[0])
		s.Run(time.Minute)
		s.promise(s.admitsMost(holder), refused, "a majority with whole disks grants nothing")
	})
}
