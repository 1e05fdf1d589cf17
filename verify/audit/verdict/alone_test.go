package verdict

import "headroom/verify/audit/history"

// rebootedInCut has a, whose disk is trusted, cut off from 1.5 s to 9 s, and rebooted from 2 s to 3 s. Its lease ends at 5.51 s.
func (s *script) rebootedInCut(label string) {
	s.Network.Edges[0].TrustDisk = true
	s.Edges[0].Horizons["wide"] = at(100)
	s.fault(history.Cut, "cut", 1.5, 9)
	s.Faults = append(s.Faults, history.Fault{Kind: history.Crash, Label: label, Edges: []string{"a"}, Start: at(2), Began: at(2.01), Ending: at(3), Ended: at(3.01)})
}

var aloneCases = []example{
	{"alone within its lease", right, func(s *script) { s.rebootedInCut("power-off"); s.admit(5.5, "a2", 1, 8) }},
	{"alone before its witnesses' time is up", StaleAnswer, func(s *script) { s.rebootedInCut("power-off"); s.admit(4.9, "a2", 1, 8) }},
	{"an admit past its lease", StaleAnswer, func(s *script) { s.rebootedInCut("power-off"); s.admit(5.52, "a2", 1, 8) }},
	{"a renewal past its lease", StaleAnswer, func(s *script) { s.rebootedInCut("power-off"); s.show(5.52, history.Extend, "a1", 60, 8) }},
	{"an Ensure past its lease", StaleAnswer, func(s *script) {
		s.rebootedInCut("power-off")
		op := history.Op{Call: history.Ensure, Edge: "a", ID: "box", Asked: wide(1), Sent: at(6), Done: at(6.001), Outcome: history.Live}
		op.Got = history.Reservation{Terms: op.Asked, Expires: at(8)}
		s.Wishes = append(s.Wishes, history.Wish{Op: op, Sequence: 1})
	}},
	{"alone after a stop in the cut", right, func(s *script) { s.rebootedInCut(history.Stop); s.admit(5.5, "a2", 1, 8) }},
	{"alone after a stop before the cut", StaleAnswer, func(s *script) {
		s.rebootedInCut(history.Stop)
		s.Faults[1].Start = at(1.4)
		s.admit(5.5, "a2", 1, 8)
	}},
	{"a pair alone", StaleAnswer, func(s *script) {
		s.rebootedInCut("power-off")
		s.Network.Pair("a")
		s.admit(5.5, "a2", 1, 8)
	}},
}
