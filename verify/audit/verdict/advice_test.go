package verdict

import "headroom/verify/audit/history"

// advised has b reject a request that cannot fit, with enforce: false on these names.
func (s *script) advised(advisory bool, onTrial ...string) {
	s.Network.OnTrial = onTrial
	s.refuse(3, "b2", 200, history.Rejected).Advisory = advisory
}

var adviceCases = []example{
	{"advice on trial", right, func(s *script) { s.advised(true, "b") }},
	{"none beside another edge's trial", right, func(s *script) { s.advised(false, "a") }},
	{"advice beside another edge's trial", WrongAdvice, func(s *script) { s.advised(true, "a") }},
	{"no advice on trial", WrongAdvice, func(s *script) { s.advised(false, "all") }},
	{"a trial excuses no overbooking", Overbooked, func(s *script) { s.advised(true, "all"); s.admit(2, "b1", 41, 5) }},
}
