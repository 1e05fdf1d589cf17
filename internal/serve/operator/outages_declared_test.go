package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/core/plan"
)

func TestARerouteWaitsForAnElectionAndNoLonger(t *testing.T) {
	const inventory = `
max_ttl: 1h
services: [{id: vod, from: [head]}]
nodes: [{id: head}, {id: e0, edge: true}]
circuits: [{id: A, ends: [head, e0], capacity: 1Gbps}]`
	routed := placement.Found(must(routing.Parse("inventory", []byte(inventory))), "test")
	for election, follows := range map[time.Duration]bool{reroutePatience / 2: true, 2 * reroutePatience: false} {
		synctest.Test(t, func(t *testing.T) {
			f, p := newFleet(t)
			p = placement.Amend(p, func(p *plan.Plan) { p.Inventory, p.RoutedAt = routed.Inventory, 1 })
			for _, n := range f.nodes {
				n.plan.Store(p)
				n.edge.Clock.Trusted = true
			}
			began, leader := time.Now(), f.nodes[p.Stewards[plan.Arbiter].Founders[0]]
			defer time.AfterFunc(election, func() { leader.Do(func(Core) { f.seatAll(p) }) }).Stop()
			got := f.nodes[outsiders(p)[0]].rerouteDeclared(WithToken(t.Context(), "admin"), []string{"gone"})
			if got.Rerouted != follows || time.Since(began) > reroutePatience {
				t.Errorf("with an election of %v, the answer after %v is %v", election, time.Since(began), got)
			}
		})
	}
}
