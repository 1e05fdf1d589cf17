package planlog_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
)

func TestOnlyItsProposerObeysALargeOrderAtOnce(t *testing.T) {
	for name, rerouted := range map[string]int{"a whole plan": 1000, "a large change": 200} {
		t.Run(name, func(t *testing.T) {
			old := fleet(1000, 8<<10)
			next := edited(old, func(p *plan.Plan) {
				for i := range p.Nodes[1 : 1+rerouted] {
					p.Nodes[1+i].Region = "moved"
				}
			})
			p, err := planlog.Propose(old, next)
			if err != nil {
				t.Fatal(err)
			}
			leader, told, forsaken := start(t, machine, old), start(t, machine, old), start(t, machine, old)
			leader.Expect(p)
			m := leader.Obey(p.Order)
			if m == nil || m.Change == nil && m != p.Whole || (m.Change == nil) != (rerouted == 1000) {
				t.Fatal("the proposer did not take its own plan")
			}
			for _, k := range []*keeper{told, forsaken, told, forsaken} {
				if k.Obey(p.Order) != nil {
					t.Fatal("a follower read the order in its step")
				}
				k.now = k.now.Add(2 * time.Second)
			}
			if !told.hear(t, m) || told.Obey(p.Order) != nil {
				t.Fatal("a follower did not take the plan from its leader")
			}
			if forsaken.Obey(p.Order) == nil || forsaken.Newest().Rank() != next.Rank() {
				t.Fatal("a follower that nobody tells never read the order")
			}
		})
	}
}
