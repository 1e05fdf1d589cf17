package trial

import (
	"math/rand/v2"

	"headroom/verify/audit/verdict"
)

// rebuilt are the trials of a refounding whose books were shared: with the halves of pairs, or with the stewards that deal a link.
var rebuilt = []Trial{
	{Name: "pair-ruins", paired: true, machines: true, rich: true, keeps: true, Needs: append(pairEvidence, verdict.Refoundings, verdict.FrozenWindows), script: func(s *stage) {
		// Only the lost books knew that one leader was deposed, and that another went on alone.
		heal := s.cutEach([]string{s.leaderOf("south-1"), s.followerOf("north-3")})
		s.wait(2)
		s.ruin(s.voters()[:3])
		s.wait(0.5)
		heal()
		s.eachPair(func(edge string, _ *rand.Rand) { s.wipe(s.leaderOf(edge)) })
		s.wait(pastHorizon)
		// A site admits on the old books, and its leader dies soon after it has reported to the new ones.
		s.cutAround("region:west", func() { s.wait(2); s.ruin(s.voters()[:3]); s.wait(1) })
		s.wait(2)
		s.eachPair(func(edge string, _ *rand.Rand) { s.kill(s.leaderOf(edge), 0.5) })
		s.wait(pastHorizon + 2)
	}},
	{Name: "loan-ruins", machines: true, keeps: true, Needs: []string{verdict.MovedLinks, verdict.SplitLinks, verdict.Refoundings, verdict.FrozenWindows}, script: func(s *stage) {
		s.addMachines()
		s.balance()
		s.wait(settle)
		// A split link's own steward forgets what it has lent, while a holder spends unheard.
		s.cutAround("south-1", func() { s.ruin(s.voters()[:3]); s.wait(2) })
		s.wait(pastHorizon)
		// Then the stewards that deal it forget too.
		s.balance()
		s.cutAround("west-1", func() { s.ruin(s.machines("all")[1:]); s.wait(0.5) })
		s.wait(pastHorizon + 2)
	}},
}

// ruin takes the nodes' disks, and refounds every steward that has no majority without them.
func (s *stage) ruin(nodes []string) {
	lost := s.lostWith(nodes)
	s.wipeEach(nodes)()
	s.wait(2)
	s.refound(lost)
}
