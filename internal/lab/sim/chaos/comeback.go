package chaos

import (
	"slices"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
)

// comeback loads a shared link of the healed cluster, has edges on it break, and judges who gets the room beside their fences.
// It is the last thing that a trial does.
func (t *trial) comeback() {
	const ttl = 15 * time.Second
	p := t.Plan()
	ids := slices.DeleteFunc(t.rand.Perm(len(p.Links)), func(id int) bool { return p.Links[id].Capacity == 0 || len(p.Links[id].Sharers) < 2 })
	if len(ids) == 0 || len(t.dark) > 0 || !p.Allows(plan.GrowthFeatures) || t.Check.Violation() != nil {
		return
	}
	id, link, unlimited := unit.LinkID(ids[0]), p.Links[ids[0]], t.chance(0.6)
	t.awaitUnused(id)
	order := t.rand.Perm(len(link.Sharers))
	one, other := link.Sharers[order[0]], link.Sharers[order[1]]
	t.impose(func(net *topology.Topology) {
		net.MaxTTL = ttl
		for i := range net.Classes {
			if unlimited { // A tight limit leaves the first class its room by itself.
				net.Classes[i].UpTo = plan.Whole
			}
		}
		for i := range net.Edges {
			net.Edges[i].TrustDisk = plan.TrustNever
		}
	})
	t.awaitOrder()
	t.unaided = true
	r := request{Links: []string{link.Name}, Rate: link.Capacity / 40, TTL: ttl}
	if len(p.Classes) > 0 {
		r.Class = p.Classes[len(p.Classes)-1].Name
	}
	if len(p.Classes) < 2 || t.chance(0.2) {
		t.comeBackUnrenewed(id, r, one, other)
	} else {
		t.comeBackInTurn(id, r, one, other)
	}
}

// comeBackUnrenewed has one edge restore what nobody renews, and another ask for the rest of the link.
func (t *trial) comeBackUnrenewed(link unit.LinkID, r request, broken, healthy unit.NodeID) {
	r.Op, r.Wait = call.Reserve, time.Second
	for range 8 + t.rand.IntN(12) {
		r.ID, r.Made = t.name("id"), t.Time()
		t.Ask(broken, r, nil)
		t.Run(poll)
	}
	if t.breakInTurn(r.TTL/3, broken) {
		t.counts[unrenewedBreaks]++
		t.Run(time.Second)
		t.ExpectRoomBesideFences(healthy, link, r.TTL/2)
	}
}

// comeBackInTurn has two edges break together, one with much of the last class and one with a little of the first.
func (t *trial) comeBackInTurn(link unit.LinkID, r request, viewers, callers unit.NodeID) {
	var sessions []*rig.Session
	open := func(edge unit.NodeID, r request) {
		r.Group, r.Made = pick(t.rand, "", "", "", "", "news", "sport"), t.Time()
		if s := t.OpenSession(edge, r); s != nil {
			sessions = append(sessions, s)
		}
	}
	for range 2 + t.rand.IntN(4) {
		open(callers, request{Links: r.Links, Class: t.Plan().Classes[0].Name, Rate: r.Rate, TTL: r.TTL})
	}
	for range 28 + t.rand.IntN(10) {
		open(pick(t.rand, viewers, viewers, viewers, viewers, callers), r)
	}
	t.Run(r.TTL / 2)
	edges := []unit.NodeID{viewers, callers}
	if t.chance(0.25) {
		slices.Reverse(edges)
	}
	broke := t.Time()
	if t.breakInTurn(r.TTL*2/5, edges...) { // Each session then has over a quarter of its ttl left.
		t.counts[rankedBreaks]++
		t.ExpectPrecedence(sessions, link, broke)
	}
}

// breakInTurn cuts the power of some edges at once, and starts them one after another. It reports whether they all served again within a limit.
func (t *trial) breakInTurn(limit time.Duration, edges ...unit.NodeID) (inTime bool) {
	t.Logf("FAULT %v lose power, and come back in that order", edges)
	for i, id := range edges {
		t.powerSiteOff(id)
		t.After(time.Duration(i)*t.between(limit/4, limit*3/4), func() { t.startSite(id) })
	}
	return t.Await(limit, poll, func() bool {
		return !slices.ContainsFunc(edges, func(id unit.NodeID) bool { return !t.Check.View(t.Serving(id)).Ready })
	})
}

// awaitUnused lets what has filled a link expire, some of it by an earlier max_ttl.
func (t *trial) awaitUnused(link unit.LinkID) {
	t.Run(t.Plan().MaxTTL + time.Second)
	if !t.Await(patience, poll, func() bool { return !t.isInUse(link) }) {
		t.Check.Fail(check.Stuck, "what has filled %s does not expire", t.Plan().Links[link].Name)
	}
}
