package verdict

import (
	"slices"

	"headroom/verify/audit/history"
)

// besideDetour sends every path "wide" over a spare link too at 2 s, while a, which has 60 of it, is cut off. Then b admits so much there.
func (s *script) besideDetour(when float64, kbps history.Kbps) {
	s.Edges[0].Horizons["wide"] = at(100)
	s.fault(history.Cut, "cut", 1.5, 9)
	s.Network.Links["spare"] = history.Link{Capacity: 80}
	plan := s.Network
	plan.Edges = slices.Clone(plan.Edges)
	for i := range plan.Edges {
		plan.Edges[i].Paths = map[string][]string{"wide": {"wide", "spare"}, "baton": {"baton"}}
	}
	s.event(history.Fault{Kind: history.Replanned, Plan: &plan}, 2)
	op := s.admit(when, "b1", kbps, 7)
	op.First, op.Got.Astray, op.Got.Links = true, true, "wide,spare"
}

var detourCases = []example{
	{"an admit that fits beside a silent edge's detour", right, func(s *script) { s.besideDetour(5, 20) }},
	{"one that does not", Overbooked, func(s *script) { s.besideDetour(5, 21) }},
	{"one after its traffic has ended", right, func(s *script) { s.besideDetour(6.1, 21) }},
}
