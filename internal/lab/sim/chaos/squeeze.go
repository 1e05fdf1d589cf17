package chaos

import (
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// squeeze fills a link of the healed cluster with sessions of every class, and lowers it.
// Its steward's leader and one of its edges restart meanwhile. It is the last thing that a trial does.
func (t *trial) squeeze() {
	const ttl, tries = 8 * time.Second, 40
	p, id := t.Plan(), t.rand.IntN(len(t.Plan().Links))
	link := p.Links[id]
	if link.Capacity == 0 || len(link.Sharers) == 0 || t.Check.Violation() != nil {
		return
	}
	t.awaitUnused(unit.LinkID(id))
	t.impose(func(net *topology.Topology) { net.MaxTTL = ttl })
	var sessions []*rig.Session
	for range tries {
		r := request{Links: []string{link.Name}, Rate: link.Capacity / unit.Kbps(20+t.rand.IntN(80)), TTL: ttl, Group: pick(t.rand, "", "", "", "news", "sport")}
		if len(p.Classes) > 0 {
			r.Class = pick(t.rand, p.Classes...).Name
		}
		if s := t.OpenSession(pick(t.rand, link.Sharers...), r); s != nil {
			sessions = append(sessions, s)
		}
	}
	capacity := max(t.Carried(sessions)*unit.Kbps(20+t.rand.IntN(75))/100, unit.Mbps)
	t.Logf("FAULT %s is lowered to %d kbps under %d", link.Name, capacity, t.Carried(sessions))
	t.impose(func(net *topology.Topology) {
		net.Links[slices.IndexFunc(net.Links, func(l topology.Link) bool { return l.ID == link.Name })].Capacity = capacity
	})
	t.counts[squeezes]++
	if len(sessions) > 0 {
		t.After(t.between(ttl/50, ttl), func() { t.restartAtOnce(t.half(pick(t.rand, sessions...).Edge).ID) })
	}
	t.After(t.between(ttl/50, ttl), func() {
		if leader, _, led := t.Leader(link.Steward); led {
			t.restartAtOnce(leader)
		}
	})
	t.ExpectRelief(sessions, t.Plan().ClassLimits(unit.LinkID(id)), capacity, 2*time.Second)
}

// restartAtOnce crashes a node's process or stops it cleanly, which hands over what it leads.
func (t *trial) restartAtOnce(id unit.NodeID) {
	m := t.Machines[id]
	if !m.Up() || m.Stopping() {
		return
	}
	t.Logf("FAULT %v restarts while a link gives way", m)
	if t.chance(0.5) {
		m.Stop(func() { t.StartOn(m) })
		return
	}
	m.Kill()
	t.StartOn(m)
}

// isInUse reports whether any running edge has a reservation on a link.
func (t *trial) isInUse(link unit.LinkID) bool {
	uses := func(a view.Account) bool {
		return slices.ContainsFunc(a.Links, func(s view.Share) bool { return s.Link == link && s.Used > 0 })
	}
	return slices.ContainsFunc(t.Machines, func(m *world.Machine) bool {
		return rig.NodeOn(m) != nil && slices.ContainsFunc(rig.NodeOn(m).Edge().Accounts, uses)
	})
}

// impose applies an edited topology until some node has adopted it.
func (t *trial) impose(edit func(*topology.Topology)) {
	adopted := func() bool {
		net := placement.Topology(t.Plan())
		edit(net)
		next, _, err := placement.Change(t.Plan(), net, t.Time())
		if err == nil && next != t.Plan() {
			t.propose(next)
		}
		return next == t.Plan()
	}
	if !t.Await(patience, poll, adopted) {
		t.Check.Fail(check.Stuck, "the healed cluster takes no change of its topology")
	}
}
