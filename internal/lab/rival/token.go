package rival

import (
	"slices"
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// ring is the circulating token. Links that would share a steward share a token, which goes round
// their sharers without rest. At each stop the edge resets its slack to its part of what is free.
type ring struct {
	metered
	visits []visit
	lap    time.Duration // the longest lately
	held   []*token
}

// visit is what an edge last added to a token's sums for a link.
type visit struct {
	at     unit.Mono
	used   unit.Kbps
	weight float64
	need   unit.Kbps // rejected since
}

type token struct {
	rebalancing
	stops []unit.NodeID
	at    int
	links map[unit.LinkID]*purse
}

// purse is what a token carries for one link.
type purse struct {
	pool, used unit.Kbps
	weight     float64
}

func newToken(n *Node) mover {
	n.splitEvenly()
	r := &ring{metered: newMetered(n), visits: make([]visit, len(n.shares))}
	for i := range r.visits {
		r.visits[i].weight = weigh(0)
	}
	tokens := make([]token, len(n.plan.Stewards))
	for id, l := range n.plan.Links {
		t := &tokens[l.Steward]
		if len(l.Sharers) < 2 {
			continue
		}
		if t.links == nil {
			t.links = map[unit.LinkID]*purse{}
		}
		t.links[unit.LinkID(id)] = &purse{weight: weigh(0) * float64(len(l.Sharers))}
		t.stops = append(t.stops, l.Sharers...)
	}
	for _, t := range tokens {
		if len(t.stops) > 0 && slices.Min(t.stops) == n.self {
			t.stops = slices.Compact(slices.Sorted(slices.Values(t.stops)))
			r.held = append(r.held, &t)
		}
	}
	return r
}

func (r *ring) decide(s *share, req policy.Request) (policy.Fit, time.Duration) {
	if req.Rate > s.slack() {
		return policy.Short, r.lap + time.Millisecond
	}
	return policy.Fits, 0
}

func (r *ring) rejected(s *share, req policy.Request, own, _ policy.Fit, _ time.Duration) {
	r.admitted(s, req)
	if own != policy.Fits {
		r.visits[s.index].need += req.Rate
	}
}

func (r *ring) receive(_ unit.NodeID, m wire.Message) {
	if t, ok := m.(*token); ok {
		r.held = append(r.held, t)
	}
}

func (r *ring) flush() unit.Mono {
	for _, t := range r.held {
		for _, s := range r.node.shares {
			if p := t.links[s.link]; p != nil {
				r.serve(s, p)
			}
		}
		t.at = (t.at + 1) % len(t.stops)
		r.node.env.Send(t.stops[t.at], t)
	}
	r.held = r.held[:0]
	return unit.Never
}

// serve gives an edge its part of nine tenths of the free capacity. One that is growing may also
// take from the rest what it would use in the next lap.
func (r *ring) serve(s *share, p *purse) {
	now, v := r.node.now.Mono, &r.visits[s.index]
	weight, growth := weigh(r.demand(s)), max(s.used-v.used, 0)
	p.used, p.weight = p.used+s.used-v.used, p.weight+weight-v.weight
	free := r.node.plan.Links[s.link].Capacity - p.used
	want := max(unit.Kbps(0.9*float64(free)*weight/p.weight), min(v.need, s.slack()+p.pool), min(2*growth, s.slack()+p.pool/2))
	take := min(want-s.slack(), p.pool)
	p.pool -= take
	r.node.move(s, take)
	if v.at > 0 {
		r.lap = max(now.Sub(v.at), r.lap-r.lap/64)
	}
	*v = visit{at: now, used: s.used, weight: weight}
}
