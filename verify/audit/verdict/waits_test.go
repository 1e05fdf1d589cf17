package verdict

import "headroom/verify/audit/history"

// skipped has b1 told at once, at 3 s, that quota is on its way. Until a time, c1 holds so much beside a1's 60.
func (s *script) skipped(topologys float64, others history.Kbps, until float64) {
	s.Network.Wait = at(topologys)
	s.admit(1, "c1", others, 6)
	s.call(until, history.Release, "c1", history.Released)
	s.waited(0.001)
}

// settledFor has b1 take its second choice after so long, with a wait of 0.2 s.
func (s *script) settledFor(best history.Kbps, after float64) {
	op := s.admit(3, "b1", 10, 5+after)
	op.Asked.Kbps, op.Fallback, op.Wait, op.Done, op.TTL = best, 10, at(0.2), at(3+after), at(2)
}

var waitCases = []example{
	{"the topology's wait skipped at 95%", right, func(s *script) { s.skipped(0.2, 35, 4) }},
	{"the topology's wait skipped at 94%", WrongAnswer, func(s *script) { s.skipped(0.2, 34, 4) }},
	{"skipped just after the link emptied", right, func(s *script) { s.skipped(0.2, 35, 2.01) }},
	{"skipped over a second after it emptied", WrongAnswer, func(s *script) { s.skipped(0.2, 35, 1.99) }},
	{"skipped for a link off its route", WrongAnswer, func(s *script) { s.skipped(0.2, 35, 4); s.Ops[3].Asked.Path, s.Ops[3].Link = "baton", "baton" }},
	{"its own wait skipped at 95%", WrongAnswer, func(s *script) { s.skipped(0, 35, 4) }},
	{"its own wait skipped beside the topology's", WrongAnswer, func(s *script) { s.skipped(0.1, 35, 4) }},
	{"the second choice after its wait", right, func(s *script) { s.settledFor(20, 0.2) }},
	{"the second choice at once", FalseRejects, func(s *script) { s.settledFor(20, 0.001) }},
	{"the second choice at once, with no room for the first", right, func(s *script) { s.settledFor(41, 0.001) }},
}
