package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

type request = call.Request

// remembered is how many of an edge's latest Reserves its clients come back to.
const remembered = 20

// startClients sends requests to every edge, with a hot one that keeps changing so that quota must move.
func (t *trial) startClients() {
	r := t.rand
	t.share = pick[unit.Kbps](r, 1, 1, 3, 3, 8)
	t.every(2*time.Second, &t.quiet, t.moveLoad)
	if t.uses(tenants) {
		t.startTenants()
	}
	if t.uses(batches) {
		t.startBatches()
	}
	if t.uses(boxes) {
		t.startBoxes()
	}
	if drawsHints(t.Seed) {
		t.startHints()
	}
	t.every(t.millis(8, 15, 25, 50), &t.quiet, func() {
		m := t.half(pick(r, t.hot, t.hot, t.anyEdge()))
		if t.chance(0.3) {
			m = t.target()
		}
		for range pick(r, 1, 1, 1, 1, 1, 4) {
			t.send(m, t.drawRequest(m))
		}
		if t.uses(events) && t.chance(0.3) {
			t.readEvents(m)
		}
		for _, m := range t.Originals { // Some clients have not heard of the failover.
			if m.Up() && t.chance(0.5) {
				t.send(m, t.drawRequest(m))
			}
		}
	})
}

// moveLoad makes another edge the busiest. Refoundings need one edge to meet several faults in a row,
// and the assumptions allow most of those only if it holds no replica.
func (t *trial) moveLoad() {
	if t.pairs && t.chance(0.85) { // The first edge has a standby, or may get one.
		t.hot = 0
		return
	}
	if !t.oneEdge() || t.calm {
		t.hot = t.anyEdge()
		return
	}
	for tries := 0; tries < len(t.Machines) && t.isMember(t.hot); tries++ {
		t.hot = t.anyEdge()
	}
}

// send asks, and sometimes asks again: as a client that retries, or as a copy that was delayed.
func (t *trial) send(m *world.Machine, r request) {
	if t.chance(0.1) {
		late := t.copyOf(r)
		t.After(t.between(100*time.Microsecond, 10*time.Second), func() {
			if !t.quiet {
				t.AskOn(m, late, nil)
			}
		})
	}
	if r.Wait > 0 && t.chance(0.3) { // Its caller loses patience, and asks again.
		again := r
		again.Wait = pick(t.rand, 0, r.Wait, r.Wait/10)
		t.After(t.between(10*time.Microsecond, 20*time.Millisecond), func() { t.AskOn(m, again, nil) })
	}
	t.AskOn(m, r, func(a *call.Answer) {
		switch t.noteRevision(m, r, a); {
		case t.quiet:
		case a.Page != nil && a.Page.Next != 0:
			r.Cursor = a.Page.Next
			t.send(m, r)
		case a.Outcome == call.MaybeLost && r.Op != call.Reserve && t.chance(0.5):
			t.reserveAgain(m, r.ID)
		case a.Reason == call.QuotaOnItsWay && t.chance(0.7):
			t.After(a.RetryAfter, func() { t.send(m, r) })
		}
	})
}

// copyOf returns a request that is being made now, as it would arrive later. Some callers give no date.
func (t *trial) copyOf(r request) request {
	switch {
	case r.Op != call.Reserve, r.Made != 0:
	case r.Rate%2 == 0:
		r.Made = rig.Undated
	default:
		r.Made = t.Time().Add(-2 * check.Allowance)
	}
	return r
}

func (t *trial) drawRequest(m *world.Machine) request {
	r, n, edge := t.rand, t.states[m], m.ID
	kind := r.IntN(100)
	if kind < 40 || len(n.recent) == 0 {
		fresh := request{Op: call.Reserve, ID: t.drawID(), Rate: t.drawRate(), TTL: t.drawTTL()}
		t.drawRoute(edge, &fresh)
		t.adorn(edge, &fresh)
		t.rememberAt(m, t.copyOf(fresh))
		if kind == 0 { // a Release that overtakes its Reserve
			return request{Op: call.Release, ID: fresh.ID}
		}
		return fresh
	}
	old := pick(r, n.recent...)
	change := request{ID: old.ID}
	switch {
	case kind < 56:
		change.Op, change.Note = call.Release, call.Note(kind)%(call.MaxNote+1)
	case kind < 62:
		change.Op, change.TTL = call.Extend, t.drawTTL()
	case kind < 66:
		change.Op, change.Until = call.Extend, t.Time().Add(t.drawTTL())
	case kind < 72:
		change.Op, change.Rate = call.Modify, t.drawRate()
		t.adorn(edge, &change)
	case kind < 76:
		change.Op, change.Rate = call.Modify, pick(r, 0, t.drawRate())
		t.drawRoute(edge, &change)
		t.adorn(edge, &change)
	case kind < 89:
		change.Op = call.Get
	case kind < 92:
		return request{Op: call.List, Limit: pick(r, 2, call.MaxPageSize), Owner: pick(r, "", "", t.drawOwner())}
	case kind < 98:
		return old
	default:
		old.Rate++
		return old
	}
	if change.Op == call.Modify || change.Op != call.Get && t.chance(0.5) {
		change.Revision = t.drawRevision(old.ID)
	}
	return change
}

func (n *machineState) remember(r request) {
	if len(n.recent) == remembered {
		n.recent = n.recent[1:]
	}
	n.recent = append(n.recent, r)
}

func (t *trial) drawRate() unit.Kbps {
	return pick[unit.Kbps](t.rand, 1, 2, 5, 8, 8, 12, 25, 35)*unit.Mbps/t.share + unit.Kbps(t.rand.IntN(2)*t.rand.IntN(1000))
}

func (t *trial) drawTTL() time.Duration {
	longest := t.Plan().MaxTTL
	if short := t.Plan().ShortTTL; short > 0 && t.chance(0.5) {
		longest = short
	}
	return pick(t.rand, longest, t.between(50*time.Millisecond, longest))
}

// drawRoute names one of an edge's paths, or some links of one. The edge may have another plan.
func (t *trial) drawRoute(edge unit.NodeID, r *request) {
	p := t.Plan()
	if edge = p.EdgeOf(edge); len(p.Nodes[edge].Paths) == 0 {
		r.Path = "a"
		return
	}
	path := pick(t.rand, p.Nodes[edge].Paths...)
	if t.chance(0.8) {
		r.Path = path.Name
		return
	}
	for _, l := range path.Links[t.rand.IntN(len(path.Links)):] {
		r.Links = append(r.Links, p.Links[l].Name)
	}
}

// admitLittle asks for so little that an edge which may admit at all will do so.
func (t *trial) admitLittle(edge unit.NodeID) {
	r := request{Op: call.Reserve, ID: t.name("id"), Rate: 1, TTL: t.drawTTL()}
	t.drawRoute(edge, &r)
	t.Ask(edge, r, nil)
}

// admitOnEachLink gives an edge a lasting reservation with each of its stewards alone.
func (t *trial) admitOnEachLink(m *world.Machine) {
	p := t.Plan()
	for _, l := range p.Links {
		if slices.Contains(l.Sharers, t.edgeOf(m)) {
			r := request{Op: call.Reserve, ID: t.name("id"), Links: []string{l.Name}, Rate: 1, TTL: p.MaxTTL}
			t.states[m].remember(r)
			t.AskOn(m, r, nil)
		}
	}
}

// audit reads back what a machine was last asked for, as its clients would after a fault.
func (t *trial) audit(m *world.Machine) {
	for _, r := range t.states[m].recent {
		t.AskOn(m, pick(t.rand, r, request{Op: call.Get, ID: r.ID}, request{Op: call.Get, ID: r.ID}), nil)
		if named := t.drawRevision(r.ID); named != 0 && t.Check.View(m).InDoubt { // Its session renews, perhaps from the tail.
			t.send(m, request{Op: call.Extend, ID: r.ID, TTL: t.drawTTL(), Revision: named})
		}
	}
	t.AskOn(m, request{Op: call.List, Limit: call.MaxPageSize}, nil)
}
