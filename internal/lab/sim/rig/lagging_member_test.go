package rig_test

import "testing"

// Every node can be reached, but the only one that is not put back was down while the link was booked.
// All disks are then just as if the rest had lost power when it stopped.
func TestKnownIssueAMemberThatLagsVouchesForThoseThatArePutBack(t *testing.T) {
	knownIssue(t, oneLinkWith(3), func(s *stage) bool {
		lagging := s.Plan().Hosts()[0]
		rest := s.Others(lagging)
		putBack := s.snapshot(rest...)
		s.stop(lagging)
		s.bookMost()
		putBack()
		s.Run(10 * tick) // No shipment is still on its way.
		s.startAll(append(rest, lagging)...)
		return s.admitsMost(rival)
	})
}
