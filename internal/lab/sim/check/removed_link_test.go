package check_test

import (
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

func TestAdmitsOnARemovedLinkAreHeldToItsLastLimit(t *testing.T) {
	for rate, over := range map[unit.Kbps]bool{30: false, 31: true} {
		h := newHistory()
		h.plan.Classes = []plan.Class{{Name: "calls", UpTo: plan.Whole}, {Name: "tv", UpTo: plan.Whole * 3 / 10}}
		h.checker = check.New(h.World, h.plan)
		h.commit(60, 40)
		h.lower(0)
		h.checker.Stepped(h.Machines[0], h)
		h.take("r", rate, "l")
		if v := h.checker.Violation(); over != (v != nil) || over && v.Name != check.OverLimit {
			t.Errorf("%d kbps give %v", rate, v)
		}
	}
}
