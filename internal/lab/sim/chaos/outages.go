package chaos

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// drawsOutages gives one seed in seven an inventory. That replaces all links and paths, so it is rarer than the other features.
func (t *trial) drawsOutages(seed uint64) bool {
	return seed%7 == 5 && !t.longTerms() && t.beginsGrown()
}

const outageOrdered = "outage ordered"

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
	if t.settles {
		t.every(300*time.Millisecond, &t.calm, t.settleDetours)
	}
	if !t.uses(outages) {
		return
	}
	t.every(t.millis(300, 700, 2000), &t.calm, func() { t.inflict(fault{name: outageOrdered, strike: (*trial).orderOutage}) })
	t.every(100*time.Millisecond, &t.calm, func() {
		if next := t.scheduled(); next != nil && t.Now() >= t.lullUntil {
			t.propose(next)
		}
	})
}

// drawsSettling has one seed in seven keep detours without an inventory, for protect lists and for changes of paths.
func drawsSettling(seed uint64) bool { return seed%7 == 3 }

func (t *trial) settleDetours() {
	if p := t.Plan(); p.KeepsDetours && t.Now() >= t.lullUntil {
		if next := placement.SettleDetours(p, t.LeadersBooks()); next != p {
			t.counts["detours settled without an inventory"]++
			t.propose(t.Unsigned(next))
		}
	}
}

func (t *trial) orderOutage() bool {
	p := t.Plan()
	inv, err := routing.Unpack(p.Inventory)
	if err != nil {
		t.Check.Fail(check.Stuck, "version %d of the plan has lost the inventory", p.Version)
		return false
	}
	if t.chance(0.15) {
		return t.applyMetric(inv)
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
	return t.order(order)
}

// applyMetric has an admin change paths, by giving one circuit another metric.
func (t *trial) applyMetric(inv *topology.Inventory) bool {
	inv.Base = *placement.Topology(t.Plan())
	for i := range inv.Base.Edges {
		inv.Base.Edges[i].Paths = nil
	}
	for i, site := range inv.Sites { // An edge that is leaving only carries others' traffic.
		inv.Sites[i].Edge = slices.ContainsFunc(inv.Base.Edges, func(e topology.Edge) bool { return e.ID == site.ID })
	}
	inv.Circuits[t.rand.IntN(len(inv.Circuits))].Metric = pick[topology.Metric](t.rand, 1, 2, 5, 20)
	next := t.Plan()
	net, err := routing.ToKeep(inv)
	if err == nil {
		next, _, err = placement.Change(t.Plan(), net, t.Time())
	}
	if err != nil {
		t.Check.Fail(check.Stuck, "the inventory cannot be applied again: %v", err)
	}
	if err != nil || next == t.Plan() {
		return false
	}
	t.propose(t.Applied(next))
	return true
}

// order proposes the plan that some orders make of the newest, and reports whether they change anything.
func (t *trial) order(orders ...placement.OutageOrder) bool {
	next, _, err := placement.OrderOutages(t.Plan(), orders, "operator", t.Time())
	if err != nil {
		t.Check.Fail(check.Stuck, "the orders %+v cannot be routed: %v", orders, err)
	}
	if err != nil || next == t.Plan() {
		return false
	}
	t.propose(t.Rerouted(next))
	return true
}

// scheduled returns the plan that is due because an outage's time has come or a detour is over, or nil.
func (t *trial) scheduled() *plan.Plan {
	if due, ever := placement.NextAdvance(t.Plan()); !ever || due > t.Time() {
		if slices.ContainsFunc(t.Plan().Detours, plan.Detour.MayRise) && t.chance(0.3) {
			return t.Reread()
		}
		if len(t.Plan().Detours) == 0 || t.chance(0.95) {
			return nil
		}
		if next := placement.SettleDetours(t.Plan(), t.LeadersBooks()); next != t.Plan() {
			return t.Unsigned(next)
		}
		return nil
	}
	next, err := placement.Advance(t.Plan(), t.Time())
	if err != nil {
		t.Check.Fail(check.Stuck, "the outages cannot be routed: %v", err)
		return nil
	}
	return t.Rerouted(next)
}

// repair orders the end of every outage, and reports whether there is any.
func (t *trial) repair() bool {
	var orders []placement.OutageOrder
	for _, o := range t.Plan().Outages {
		orders = append(orders, placement.OutageOrder{Name: o.Name, End: true, From: o.From})
	}
	if len(orders) > 0 {
		t.order(orders...)
	}
	return len(orders) > 0
}

// endOutages ends them all in the healed cluster. It then takes the inventory away, so that what follows can edit the links.
func (t *trial) endOutages() {
	if t.settles {
		t.cutUnheard()
		t.await(patience, "the end of the detours", func() string {
			if t.settleDetours(); len(t.Plan().Detours) > 0 {
				return fmt.Sprintf("the plan has %+v", t.Plan().Detours)
			}
			return ""
		})
		t.awaitOrder()
	}
	if !t.uses(outages) {
		return
	}
	t.await(patience, "the repair of every circuit", func() string {
		if t.repair() {
			return "the cluster has not taken the change"
		}
		return ""
	})
	t.awaitOrder()
	t.cutUnderTraffic()
	t.await(patience, "the end of the outages", func() string {
		p := t.Plan()
		switch _, settling := placement.NextAdvance(p); {
		case t.repair():
		case settling: // A forecast outlasts its outage by a moment.
			if next := t.scheduled(); next != nil {
				t.propose(next)
			}
		case p.HasInventory():
			t.propose(placement.Amend(p, func(next *plan.Plan) { next.Inventory, next.Detours, next.RoutedAt = nil, nil, 0 }))
		default:
			return ""
		}
		return "the cluster has not taken the change"
	})
	t.awaitOrder()
}
