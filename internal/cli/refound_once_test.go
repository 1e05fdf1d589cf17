package cli

import (
	"net/http/httptest"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestARefoundingThatGoesThroughAnotherEdgeIsANewOrder(t *testing.T) {
	e, a := newScriptedEdge(t)
	other := httptest.NewServer(e)
	t.Cleanup(other.Close)
	commit, first := e.propose, unit.Time(0)
	e.propose = func(next *plan.Plan) error {
		e.propose, first = commit, next.Stewards[plan.Arbiter].FoundedAt
		a.lines.mu.Lock()
		defer a.lines.mu.Unlock()
		a.lines.use(&connection{url: other.URL})
		return errAnswerLost
	}
	now := plan.FirstFounding
	_, err := a.change(true, func(old *plan.Plan, _ []string) (*plan.Plan, error) {
		now++
		return placement.Refound(old, plan.Arbiter, nil, now)
	})
	if got := e.plan.Stewards[plan.Arbiter].FoundedAt; err != nil || got <= first {
		t.Errorf("the first order has the date %d and the second %d, and the command gave %v", first, got, err)
	}
}
