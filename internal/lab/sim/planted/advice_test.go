package planted

import "headroom/internal/lab/sim/check"

// adviceBugs each let traffic through that must be refused, or refuse what is only on trial.
var adviceBugs = []bug{
	{"a renewal is advised as if it had no class", check.WrongAdvice, byChaos,
		"edge/admit/tenants.go", "Self, asked.Class)", "Self, map[bool]string{true: r.Class, false: asked.Class}[BUG])"},
	{"an edge that is starting gives no advice", check.WrongAdvice, byChaos,
		"edge/admit/tenants.go", "Advisory: p.Advises(", "Advisory: !BUG && p.Advises("},
	{"one edge's trial covers all", check.WrongAdvice, byChaos,
		"plan/trial.go", "t.Everywhere || t.Names(edge)", "t.Everywhere || BUG && len(t.Edges) > 0 || t.Names(edge)"},
}
