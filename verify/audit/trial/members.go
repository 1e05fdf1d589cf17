package trial

import (
	"slices"

	"headroom/verify/audit/history"
	"headroom/verify/audit/verdict"
)

// bare are the trials of stewards that have no member to spare.
var bare = []Trial{
	{Name: "pair", edges: 2, keeps: true, Needs: []string{verdict.ReadsAfterDiskLoss, verdict.BareMajorities}, script: func(s *stage) {
		for _, reboots := range []bool{true, false} {
			s.putBack(s.Leader("tight"), reboots)
			s.expectLeader()
			s.wait(pastHorizon - 2)
			s.outwait()
		}
	}},
	{Name: "trio", edges: 3, Needs: []string{verdict.StaleMajorities, verdict.OriginalAdmits}, script: func(s *stage) {
		s.staleMajority("rollback")
		s.wait(pastHorizon + 2)
		s.outwait()
		s.clone(s.Leader("tight"), 6)
		s.wait(pastHorizon)
	}},
	{Name: "blackouts", trusted: true, keeps: true, Needs: []string{verdict.BareMajorities, verdict.StaleMajorities}, script: func(s *stage) {
		// Three members come back on trusted disks, and go on without the other two on an operator's word.
		dark := s.voters()[:2]
		lit := slices.DeleteFunc(s.network.Members("all"), func(edge string) bool { return slices.Contains(dark, edge) })
		restart := s.untilCalled(dark, s.powerOffAround)
		s.untilCalled(lit, s.powerOffAround)()
		s.wait(1.5)
		s.must(s.cluster.command("attest", "all", "--yes"))
		s.expectLeader()
		restart()
		s.wait(settle + 2)
		// Without that word, a trusted disk that was put back must not make a majority.
		s.staleMajority("rollback")
		s.wait(pastHorizon + 2)
	}},
	{Name: "latecomers", trusted: true, keeps: true, maxTTL: longTTL, Needs: []string{verdict.Refoundings, verdict.Renewals, verdict.KeptReads}, script: func(s *stage) {
		// Two edges miss a refounding. One has a trusted disk, and the other the closed log of an earlier run.
		voters := s.voters()
		late := slices.DeleteFunc(s.network.Members("all"), func(edge string) bool { return slices.Contains(voters, edge) })[:2]
		s.stop("stop, keep a copy", late[1], s.do("copy", late[1]))
		s.wait(3)
		lost := s.lostWith(voters[:3])
		restart := s.untilCalled(late, func(edge string, meanwhile func()) {
			label, how := history.Reboot, "power-off"
			if edge == late[1] {
				label, how = "restore", "restore"
			}
			s.spoil(label, edge, func() { s.do(how, edge)(); meanwhile() })
		})
		s.wipeEach(voters[:3])()
		s.wait(2)
		s.refound(lost)
		s.wait(1)
		restart()
		s.wait(4)
		s.keepFence("all", "--every-fence")
		s.wait(settle + 2)
	}},
}

// expectLeader watches for three seconds the steward of the link "tight", which has just enough members running.
func (s *stage) expectLeader() {
	s.record(history.Fault{Kind: history.BareMajority, Label: "bare majority", Link: "tight"}, func() {}, func() { s.wait(3) }, func() {})
}
