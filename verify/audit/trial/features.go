package trial

import (
	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
	"headroom/verify/audit/verdict"
)

var richEvidence = []string{verdict.Joins, verdict.UrgentAdmits, verdict.Waits, verdict.Fallbacks, verdict.EventLives}

// featured are the trials whose load uses every optional field.
var featured = []Trial{
	{Name: "features", rich: true, maxTTL: longTTL, Needs: append(richEvidence, verdict.KeptReads, verdict.RestoredEvents), script: func(s *stage) {
		s.cut("south-1", 3)
		s.wait(settle)
		s.kill("all", 0.2)
		s.wait(settle)
		s.stop("stop, empty the folder", "west-1", s.do("wipe", "west-1"))
		s.stop("stop, copy the folder", "west-2", func() { s.do("copy", "west-2")(); s.do("restore", "west-2")() })
		s.wait(settle)
		s.wipe("north-2")
		s.keepFence("north-2")
		s.wait(settle)
		s.reboot("south-3")
		s.keepFence("south-3")
		s.wait(settle + 2)
	}},
	{Name: "fibre-cuts", rich: true, keeps: true, Needs: append(richEvidence, verdict.Moved, verdict.MovesBack, verdict.Stranded), script: func(s *stage) {
		s.linkDown(func() { s.wait(8) })
		s.wait(settle + 2)
		// One edge hears of it late, all forget what they had only in memory, and one loses its disk.
		heal := s.cutEach([]string{"south-1"})
		s.linkDown(func() {
			s.wait(1)
			heal()
			s.wait(0.5)
			s.kill("all", 0.2)
			s.wait(2.5)
			s.wipe("west-2")
			s.wait(3)
		})
		s.wait(pastHorizon)
	}},
}

func (s *stage) linkDown(meanwhile func()) { s.downAround(traffic.Working, meanwhile) }

func (s *stage) downAround(link string, meanwhile func()) {
	declare := func(command string) func() {
		return func() { s.insist(func() error { return s.cluster.command(command, link) }) }
	}
	s.record(history.Fault{Kind: history.LinkDown, Label: "link-down", Link: link}, declare("link-down"), meanwhile, declare("link-up"))
}
