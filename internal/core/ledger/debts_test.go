package ledger

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestADebtThatDoesNotFitDrainsItsLink(t *testing.T) {
	l := New()
	l.Apply(Op{Adopt: &Adopt{Plan: plan.Rank{Version: 1}, Features: plan.BaseFeatures, Links: []Setting{{Capacity: 100}}}})
	debt := &Fence{Name: 1, Charge: Charge{Deadline: Deadline{Horizon: unit.Time(time.Hour)}, Totals: []Total{{Granted: 150}}}}
	l.Apply(Op{Adopt: &Adopt{Plan: plan.Rank{Version: 2}, Debts: []*Fence{debt}}})
	if link, err := l.Link(0), l.Audit(); err != nil || link.Fenced != 150 || !link.Draining() {
		t.Errorf("the link has %+v: %v", link, err)
	}
}
