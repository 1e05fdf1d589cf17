package cli

import (
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "headroom/api/headroomv1"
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

// An earlier refounding by a fast clock has left generations to be counted, and a failed order has used the next one up.
func TestRefoundCountsPastAGenerationThatIsPromised(t *testing.T) {
	e, a := newScriptedEdge(t)
	s := &e.plan.Stewards[plan.Arbiter]
	s.FoundedAt = unit.TimeOf(time.Now().Add(time.Hour))
	s.Generation = unit.Generation(s.FoundedAt.Std().Unix())
	lost, commit := s.Generation, e.propose
	e.propose = func(next *plan.Plan) error {
		if next.Rank().Arbiter == lost+1 {
			return connect.NewError(connect.CodeAborted, nil)
		}
		return commit(next)
	}
	serveStatus(t, a, scriptedStatus{steward: func() *v1.Steward { return &v1.Steward{Id: s.Name} }})
	if _, err := (&refounding{admin: a, id: plan.Arbiter}).replace(lost); err != nil || e.plan.Rank().Arbiter != lost+2 {
		t.Errorf("the generation went from %d to %d, and the command gave %v", lost, e.plan.Rank().Arbiter, err)
	}
}
