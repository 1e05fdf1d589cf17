package chaos

import (
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
)

// drawsOutages gives one seed in seven an inventory. That replaces all links and paths, so it is rarer than the other features.
func (t *trial) drawsOutages(seed uint64) bool {
	return seed%7 == 5 && !t.longTerms() && !t.uses(mixedReleases)
}

// The circuits between the two hubs and the head end.
var coreCircuits = []string{"east-head", "west-head", "east-west"}

// drawInventory joins a topology's edges to a head end, by way of one hub or two.
func (t *trial) drawInventory(net *topology.Topology) *topology.Topology {
	const head, east, west topology.SiteID = 0, 1, 2
	inv := &topology.Inventory{Base: *net, Sites: []topology.Site{{ID: "head"}, {ID: "east"}, {ID: "west"}}}
	join := func(id string, a, b topology.SiteID, capacity unit.Kbps) {
		c := topology.Circuit{Link: topology.Link{ID: id, Capacity: capacity}, Ends: [2]topology.SiteID{a, b}, Metric: pick[topology.Metric](t.rand, 1, 2, 5)}
		if len(inv.Circuits) == 0 || t.chance(0.2) {
			c.Ducts = []string{"river"}
		}
		inv.Circuits = append(inv.Circuits, c)
	}
	join(coreCircuits[0], east, head, t.drawCapacity())
	join(coreCircuits[1], west, head, t.drawCapacity())
	join(coreCircuits[2], east, west, t.drawCapacity())
	for i := range net.Edges {
		net.Edges[i].Paths, inv.Sites = nil, append(inv.Sites, topology.Site{ID: net.Edges[i].ID, Edge: true})
		for _, hub := range t.rand.Perm(2)[:pick(t.rand, 1, 1, 2)] {
			join(t.name("access"), topology.SiteID(len(inv.Sites)-1), east+topology.SiteID(hub), 250*unit.Mbps)
		}
	}
	inv.Services = []topology.Service{{ID: "a", Sites: []topology.SiteID{head}}}
	switch t.rand.IntN(4) {
	case 0:
		inv.Services = append(inv.Services, topology.Service{ID: "b", Sites: []topology.SiteID{head}, Outbound: true})
	case 1:
		inv.Services = append(inv.Services, topology.Service{ID: "b", Sites: []topology.SiteID{head}, Lineup: 10 * unit.Mbps})
	}
	routed, err := routing.ToKeep(inv)
	if err != nil {
		panic(err) // Every node is joined to the head end.
	}
	return routed
}

// startOutages changes the outages on a clock of its own, so that every other fault meets a reroute. It also stands in for the schedule.
func (t *trial) startOutages() {
	if !t.uses(outages) {
		return
	}
	t.every(t.millis(300, 700, 2000), &t.calm, func() { t.inflict(fault{name: "outage ordered", strike: (*trial).orderOutage}) })
	t.every(100*time.Millisecond, &t.calm, func() {
		if next := t.Scheduled(); next != nil && t.Now() >= t.lullUntil {
			t.propose(next)
		}
	})
}

func (t *trial) orderOutage() bool {
	p := t.Plan()
	inv, err := routing.Unpack(p.Inventory)
	if err != nil {
		t.Check.Fail(check.Stuck, "version %d of the plan has lost the inventory", p.Version)
		return false
	}
	order := placement.OutageOrder{Name: pick(t.rand, pick(t.rand, coreCircuits...), pick(t.rand, coreCircuits...), pick(t.rand, inv.Circuits...).ID, "river", "east")}
	switch {
	case len(p.Outages) > 0 && t.chance(0.5):
		o := pick(t.rand, p.Outages...)
		order = placement.OutageOrder{Name: o.Name, End: true, From: o.From}
	case t.chance(0.6):
		order.From = t.Time().Add(t.between(200*time.Millisecond, 5*time.Second))
		order.Until = order.From.Add(t.spell())
	}
	next, _, err := placement.OrderOutages(p, []placement.OutageOrder{order}, "operator", t.Time())
	if err != nil {
		t.Check.Fail(check.Stuck, "the order %+v cannot be routed: %v", order, err)
	}
	if err != nil || next == p {
		return false
	}
	t.propose(next)
	return true
}

// endOutages ends them all, in the healed cluster.
func (t *trial) endOutages() {
	if !t.uses(outages) {
		return
	}
	t.Commit(patience, t.propose, func() *plan.Plan {
		var orders []placement.OutageOrder
		for _, o := range t.Plan().Outages {
			orders = append(orders, placement.OutageOrder{Name: o.Name, End: true, From: o.From})
		}
		return t.Ordered(orders...)
	})
	t.awaitOrder()
}

// maintainAndForget sometimes plays a maintenance. It then takes the inventory away, so that what follows can edit the links.
func (t *trial) maintainAndForget() {
	if !t.uses(outages) {
		return
	}
	if t.chance(0.5) && t.Check.Violation() == nil {
		t.maintain()
		t.endOutages()
	}
	t.Commit(patience, t.propose, func() *plan.Plan {
		if t.Plan().Inventory == nil {
			return nil
		}
		return placement.Amend(t.Plan(), func(next *plan.Plan) { next.Inventory = nil })
	})
	t.awaitOrder()
}

// maintain plans an outage, and crashes one node before it begins.
func (t *trial) maintain() {
	inv, _ := routing.Unpack(t.Plan().Inventory)
	unrouted := func(n plan.Node) bool {
		return len(n.Paths) > 0 && !routing.PartsOf(inv).Has(routing.NodePrefix+n.Name)
	}
	if slices.ContainsFunc(t.Plan().Nodes, unrouted) { // An edit has added it, as no operator could.
		return
	}
	t.Run(t.Plan().Reach + t.Plan().MaxTTL) // What the clients have left expires.
	t.impose(func(net *topology.Topology) { net.MaxTTL = rig.MaintenanceTTL })
	t.awaitOrder()
	t.counts[maintenances]++
	t.After(t.between(time.Second, 3*time.Second), func() {
		if m := t.anyMachine(); m.Up() && !m.Stopping() {
			t.Logf("FAULT %v crashes before a maintenance", m)
			m.Kill()
			t.StartOn(m)
		}
	})
	t.ExpectMaintenance(pick(t.rand, coreCircuits[:2]...), t.propose)
}
