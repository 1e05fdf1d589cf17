package trial

import (
	"maps"
	"slices"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
	"headroom/verify/audit/verdict"
)

// bare are the trials of stewards that have no member to spare.
var bare = []Trial{
	{Name: "pair", edges: 2, keeps: true, Needs: []string{verdict.ReadsAfterDiskLoss, verdict.BareMajorities}, script: func(s *stage) {
		for _, reboots := range []bool{true, false} {
			s.putBack(s.Leader("tight"), reboots)
			s.expectLeader()
			s.wait(pastHorizon - 2)
		}
	}},
	{Name: "trio", edges: 3, Needs: []string{verdict.StaleMajorities}, script: func(s *stage) {
		s.staleMajority("rollback")
		s.wait(pastHorizon + 2)
		s.clone(s.Leader("tight"), 6)
		s.wait(pastHorizon)
	}},
	// In that trial the original's horizon can pass while its clone is set up. Here it outlasts the trial, so the original can always admit.
	{Name: "trio-clone", edges: 3, maxTTL: longTTL, Needs: []string{verdict.Supersessions, verdict.OriginalAdmits, verdict.FrozenWindows}, script: func(s *stage) {
		s.cloneAndRecover(s.Leader("tight"))
	}},
	{Name: "blackouts", trusted: true, keeps: true, Needs: []string{verdict.BareMajorities, verdict.StaleMajorities}, script: func(s *stage) {
		// Three members come back on trusted disks, and go on without the other two, with no command.
		dark := s.voters()[:2]
		lit := slices.DeleteFunc(s.network.Members("all"), func(edge string) bool { return slices.Contains(dark, edge) })
		restart := s.untilCalled(dark, s.powerOffAround)
		s.untilCalled(lit, s.powerOffAround)()
		s.wait(1) // in which they may wait for the others
		s.expectLeader()
		restart()
		s.wait(settle + 2)
		// A trusted disk that was put back must not make a majority, since edges that have heard past it answer.
		s.staleMajority("rollback")
		s.wait(pastHorizon + 2)
	}},
	{Name: "latecomers", trusted: true, keeps: true, maxTTL: longTTL, Needs: []string{verdict.Refoundings, verdict.Renewals, verdict.KeptReads}, script: func(s *stage) {
		// Two edges miss a refounding. One has a trusted disk, and the other the closed log of an earlier run.
		voters := s.voters()
		late := slices.DeleteFunc(s.network.Members("all"), func(edge string) bool { return slices.Contains(voters, edge) })[:2]
		s.stop("stop, keep a copy", late[1], s.do("copy", late[1]))
		s.wait(3)
		lost := s.lostWith(slices.Concat(voters[:3], late[1:])) // A member that is put back has no vote either.
		restart := s.untilCalled(late, func(edge string, meanwhile func()) {
			switch {
			case edge == late[1]:
				s.spoil("restore", edge, func() { s.do("restore", edge)(); meanwhile() })
			case slices.ContainsFunc(lost, func(steward traffic.Steward) bool { return s.isHome(steward, edge) }):
				s.spoil(history.Reboot, edge, func() { s.do("power-off", edge)(); meanwhile() })
			default:
				s.powerOffAround(edge, meanwhile)
			}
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

// isHome reports whether a steward has the first link of an edge's first path.
func (s *stage) isHome(steward traffic.Steward, edge string) bool {
	paths := s.network.Edges[slices.Index(s.network.Members("all"), edge)].Paths
	return slices.Contains(steward.Links, paths[slices.Sorted(maps.Keys(paths))[0]][0])
}
