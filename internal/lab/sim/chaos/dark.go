package chaos

import (
	"slices"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// drawsShortTTL goes by the seed alone, so that the other seeds keep their stories.
func (t *trial) drawsShortTTL(seed uint64) bool { return seed%3 == 1 && !t.longTerms() }

// drawShortTTL mostly leaves some seconds between the two deadlines, in which only the long allowances are held.
func (t *trial) drawShortTTL(net *topology.Topology, features plan.Features) {
	if net.ShortTTL = 0; t.uses(shortTTL) && features >= plan.GrowthFeatures && t.chance(0.85) {
		net.MaxTTL, net.Lease = max(net.MaxTTL, t.millis(1000, 5000, 5000, 7000)), min(net.Lease, t.millis(1000, 1000, 5000))
		net.ShortTTL = min(t.millis(200, 500, 500, 1000, 2000), net.MaxTTL/2)
	}
}

// darken loads a shared link of the healed cluster with one edge's films and sessions, and has that edge go dark or lose its disk.
// Another must then get nearly all that the films leave. It is the last thing that a trial does.
func (t *trial) darken() {
	const ttl, short, lease = 30 * time.Second, time.Second, 2 * time.Second
	p := t.Plan()
	ids := slices.DeleteFunc(t.rand.Perm(len(p.Links)), func(id int) bool { return p.Links[id].Capacity == 0 || len(p.Links[id].Sharers) < 2 })
	if len(ids) == 0 || len(t.dark) > 0 || !p.Allows(plan.GrowthFeatures) || t.Check.Violation() != nil {
		return
	}
	id, link := unit.LinkID(ids[0]), p.Links[ids[0]]
	order := t.rand.Perm(len(link.Sharers))
	gone, other := link.Sharers[order[0]], link.Sharers[order[1]]
	t.awaitUnused(id)
	t.impose(func(net *topology.Topology) {
		net.MaxTTL, net.ShortTTL, net.Lease = ttl, short, lease
		for i := range net.Edges {
			net.Edges[i].TrustDisk = plan.TrustNever
		}
	})
	t.awaitOrder()
	t.Run(max(p.Reach, p.MaxTTL+p.Lease)) // No short deadline is brought forward, and the earlier terms may have set a later one.
	t.unaided = true
	long := t.loadWithFilms(gone, link)
	t.Run(3 * time.Second) // The allowance settles.
	voters := t.voters(link.Steward)
	switch stays := len(voters) >= 3 || !slices.Contains(voters, gone); {
	case !stays:
		return
	case t.chance(0.5):
		t.Logf("FAULT n%d goes dark", gone)
		t.powerSiteOff(gone)
		t.ExpectRoomOfDark(other, id, long)
	default:
		t.Logf("FAULT n%d loses power, and comes back with a disk that is not trusted", gone)
		t.powerSiteOff(gone)
		t.After(t.between(poll, short+lease+2*time.Second), func() { t.startSite(gone) })
		t.ExpectFenceToShrink(other, id, long)
	}
	t.counts[darkened]++
}

// loadWithFilms has an edge take about half of a link, and returns the rate of what is long.
func (t *trial) loadWithFilms(edge unit.NodeID, link plan.Link) (long unit.Kbps) {
	p := t.Plan()
	r := request{Links: []string{link.Name}, Rate: link.Capacity / 50}
	if len(p.Classes) > 0 {
		r.Class = p.Classes[0].Name
	}
	for range 25 {
		r.TTL, r.Group, r.Made = pick(t.rand, p.ShortTTL, p.ShortTTL, p.MaxTTL), "", t.Time()
		if r.TTL == p.ShortTTL {
			r.Group = pick(t.rand, "", "", "news")
		}
		s := t.OpenSession(edge, r)
		switch {
		case s != nil && r.TTL == p.MaxTTL:
			long += s.Rate
			t.Abandon(s)
		case s != nil:
			t.After(4*time.Second, func() { t.Abandon(s) }) // A restored session that is renewed would take room again.
		}
	}
	return long
}
