package chaos

import (
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
)

// squeeze fills a link of the healed cluster with sessions of every class, and lowers it. It is the last thing that a trial does.
func (t *trial) squeeze() {
	const ttl, tries = 8 * time.Second, 40
	p, id := t.Plan(), t.rand.IntN(len(t.Plan().Links))
	link := p.Links[id]
	if link.Capacity == 0 || len(link.Sharers) == 0 || t.Check.Violation() != nil {
		return
	}
	t.Run(p.MaxTTL + time.Second) // What has filled the links expires.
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
	t.ExpectRelief(sessions, t.Plan().ClassLimits(unit.LinkID(id)), capacity, 2*time.Second)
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
