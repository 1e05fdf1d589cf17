package peer

import (
	"strings"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

func TestOthersAreHeardWhileALargePlanIsDecodedAndItIsDecodedOnce(t *testing.T) {
	c := newCluster(t, 3)
	to, name := c.nodes[0], strings.Repeat("c", largePlan)
	to.largePlans.mu.Lock() // Decoding takes this long.
	for _, from := range c.nodes[1:] {
		from.Send(0, &wire.NewPlan{Plan: &plan.Plan{Cluster: name}})
		from.Send(0, &wire.Ping{})
		if a := next(t, to.arrivals); isPlan(a.message) {
			t.Fatalf("a %T came before the ping", a.message)
		}
	}
	await(t, "both plans waited", func() bool { return to.largePlans.waiting.Load() == 2 })
	to.largePlans.mu.Unlock()
	first, second := next(t, to.arrivals), next(t, to.arrivals)
	if first.from == second.from || first.message != second.message || first.message.(*wire.NewPlan).Plan.Cluster != name {
		t.Fatalf("nodes %d and %d did not give the one plan", first.from, second.from)
	}
	if to.largePlans.decoded != nil {
		t.Fatal("the plan is still held")
	}
}

func isPlan(m wire.Message) bool {
	_, is := m.(*wire.NewPlan)
	return is
}
