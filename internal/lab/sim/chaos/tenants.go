package chaos

import (
	"fmt"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// This file spreads the clients over some tenants, changes what those may have, and sends atomic batches.

var everyTenant = []unit.Tenant{unit.DefaultTenant, "isp-a", "isp-b"}

// inSomeTenant names a new reservation. Each tenant gets each id in turn.
func (t *trial) inSomeTenant() string {
	t.named++
	return rig.NameIn(everyTenant[t.named%len(everyTenant)], t.lengthen(fmt.Sprint("own", t.named/len(everyTenant)), call.MaxIDBytes))
}

// drawTenants sets the tenants and the limits. The second tenant never has the first class, and is never without a limit. The first may be held to one path.
func (t *trial) drawTenants(net *topology.Topology) {
	limit := func() unit.Kbps { return pick[unit.Kbps](t.rand, 10, 25, 40) * unit.Mbps }
	net.OwnerLimit = pick(t.rand, 0, limit(), limit(), limit())
	net.Tenants = []plan.Tenant{{ID: everyTenant[1], EdgeLimit: pick(t.rand, 0, limit())}, {ID: everyTenant[2], EdgeLimit: limit()}}
	if len(net.Classes) > 0 {
		net.Tenants[1].Classes = pick(t.rand, []string{"call", "tv"}, []string{"call", "tv"}, []string{"call"}, []string{"tv"})
	}
	if edge := pick(t.rand, net.Edges...); len(edge.Paths) > 0 && t.chance(0.3) {
		net.Tenants[0].Paths = []string{pick(t.rand, edge.Paths...).Name}
	}
	if t.chance(0.15) {
		net.Tenants = net.Tenants[1:]
	}
}

func (t *trial) startTenants() {
	t.every(3*time.Second, &t.calm, func() {
		if t.Now() > time.Second {
			t.inflict(fault{name: "tenants changed", strike: func(t *trial) bool { return t.applyEdit(t.drawTenants) }})
		}
	})
	t.every(150*time.Millisecond, &t.quiet, func() {
		m := t.half(pick(t.rand, t.hot, t.anyEdge()))
		r := request{Op: call.List, Limit: call.MaxPageSize, Owner: pick(t.rand, "", "", t.drawOwner())}
		if t.uses(events) && t.chance(0.3) {
			r = request{Op: call.ListEvents, Limit: call.MaxPageSize, After: t.states[m].cursor}
		}
		t.ReadAsTenant(m, pick(t.rand, everyTenant...), r)
	})
}

// pair is the two directions of a call, which are only ever changed together.
type pair struct {
	edge unit.NodeID
	ids  [2]string
}

func (t *trial) startBatches() {
	var pairs []pair
	t.every(t.millis(20, 60), &t.quiet, func() {
		switch m := t.half(pick(t.rand, t.hot, t.hot, t.anyEdge())); {
		case t.Check.View(m).Unconfirmed > 0 && len(t.states[m].recent) > 0 && t.chance(0.1):
			t.swap(m)
		case t.chance(0.3):
			t.sendBatch(m, t.drawParts(m))
		case len(pairs) == 0 || t.chance(0.25):
			p, r := pair{m.ID, [2]string{t.drawID(), t.drawID()}}, request{Op: call.Reserve, Rate: t.drawRate(), TTL: t.drawTTL()}
			pairs = append(pairs[max(0, len(pairs)-remembered):], p)
			t.sendPair(p, r)
		case t.chance(0.4):
			t.sendPair(pick(t.rand, pairs...), pick(t.rand,
				request{Op: call.Modify, Rate: t.drawRate()}, request{Op: call.Extend, TTL: t.drawTTL()}, request{Op: call.Release}))
		default:
			t.readPair(pick(t.rand, pairs...))
		}
	})
}

// drawParts draws some of the usual requests, often with two about one id.
func (t *trial) drawParts(m *world.Machine) (parts []request) {
	for size := 2 + t.rand.IntN(3); len(parts) < size; {
		switch r := t.drawRequest(m); {
		case r.Op == call.List:
		case r.Op != call.Reserve && len(parts) > 0 && t.chance(0.5):
			r.ID, r.Revision = pick(t.rand, parts...).ID, 0
			fallthrough
		default:
			parts = append(parts, r)
		}
	}
	return parts
}

// swap puts one small reservation in the place of the latest, so that a share is overdrawn before the batch and not after it.
func (t *trial) swap(m *world.Machine) {
	var parts []request
	for _, old := range t.states[m].recent {
		parts = append(parts, request{Op: call.Release, ID: old.ID})
	}
	small := pick(t.rand, t.states[m].recent...)
	small.ID, small.Rate, small.Options = t.drawID(), 1, nil
	t.sendBatch(m, append(parts, small))
}

func (t *trial) sendPair(p pair, r request) {
	parts := []request{r, r}
	for i := range parts {
		if parts[i].ID = p.ids[i]; r.Op == call.Reserve {
			t.drawRoute(p.edge, &parts[i])
			t.adorn(p.edge, &parts[i])
			parts[i].Options = nil // They would give the two different rates.
		}
	}
	t.sendBatch(t.half(p.edge), parts)
}

func (t *trial) sendBatch(m *world.Machine, parts []request) {
	wait := pick(t.rand, 0, t.between(time.Millisecond, time.Second))
	t.AskAtomically(m, parts, wait, func(a *call.Answer) {
		t.counts["atomic batches made"] += count(a.Outcome == call.OK)
		t.counts["atomic batches that failed after their first part"] += count(a.Part(0).Outcome == call.Aborted)
		if !t.quiet && (a.Reason == call.QuotaOnItsWay && t.chance(0.7) || t.chance(0.1)) {
			t.later(max(a.RetryAfter, time.Millisecond), func() { t.sendBatch(m, parts) })
		}
	})
}

func (t *trial) readPair(p pair) {
	var first *call.Answer
	t.AskTogether(p.edge, []request{{Op: call.Get, ID: p.ids[0]}, {Op: call.Get, ID: p.ids[1]}}, func(_ request, a *call.Answer) {
		if first == nil {
			first = a
		} else {
			t.Check.CheckPair(p.edge, first, a)
		}
	})
}
