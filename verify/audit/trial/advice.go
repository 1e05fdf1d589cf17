package trial

import (
	"headroom/verify/audit/history"
	"headroom/verify/audit/verdict"
)

// onTrial goes from enforce: false everywhere to enforcement in steps, among faults.
var onTrial = Trial{
	Name: "on-trial", rich: true, keeps: true, Needs: []string{verdict.Advice, verdict.Enforced}, script: func(s *stage) {
		advise := func(label string, names ...string) {
			s.change(label, func(n *history.Network) { n.OnTrial = names })
			s.wait(settle)
		}
		advise("advise everywhere", "all")
		s.kill("all", 0.2)
		s.linkDown(func() { s.wait(3) })
		heal := s.cutEach([]string{"south-1"})
		advise("advise for a class and an edge", history.Ordinary, "north-2")
		heal()
		s.wipe("north-2")
		s.wait(pastHorizon)
		advise("advise for the first class", history.Urgent)
		advise("enforce")
	},
}
