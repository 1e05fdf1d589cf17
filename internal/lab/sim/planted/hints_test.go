package planted

import "headroom/internal/lab/sim/check"

var hintBugs = []bug{
	{"a hint outlives its Reserve", check.BadHint, byChaos,
		"edge/admit/hint.go", "if h == nil {", "if h == nil || BUG && choices != nil {"},
	{"a hint never lapses", check.BadHint, byChaos,
		"edge/admit/hint.go", "case now.Sub(h.given) >= policy.HintLife:", "case !BUG && now.Sub(h.given) >= policy.HintLife:"},
	{"a hint's answer waits for the disk", check.BadHint, byChaos,
		"edge/admit/request.go", ", r.Op == call.Hint:", ", !BUG && r.Op == call.Hint:"},
	{"stewards hear of hints before the upgrade is finished", check.TooNew, byChaos,
		"edge/admit/hint.go", "case !p.Allows(", "case !BUG && !p.Allows("},
}
