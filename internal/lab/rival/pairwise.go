package rival

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// pairwise has no pool. An edge that runs low asks the sharer it believes to be richest, and the
// two level their slack by demand. Each message also names the richest other sharer that its sender
// knows of. An edge that comes away still short backs off.
type pairwise struct {
	metered
	temper
	traders []trader
	dirty   []*share
	trip    time.Duration
}

// trader is one edge's dealings on one link.
type trader struct {
	known    []holding // the other sharers
	need     unit.Kbps
	level    unit.Kbps // its slack after the last trade
	asking   bool
	failures int
	notUntil unit.Mono
}

// holding is what a sharer was last known to have.
type holding struct {
	node   unit.NodeID
	slack  unit.Kbps
	weight float64
	at     unit.Time
}

// trade is an ask, or the gift that answers one.
type trade struct {
	rebalancing
	link       unit.LinkID
	own, other holding
	answer     bool
	amount     unit.Kbps // needed, or given
	askedAt    unit.Mono
}

// temper is how readily a pairwise edge trades. Two are offered, to set beside the stewards' traffic.
type temper struct {
	covers    unit.Kbps // it asks when slack is below so many refills' worth
	doublings int       // of its back-off
}

var (
	calm  = temper{covers: 1, doublings: 5}
	eager = temper{covers: 2, doublings: 3}
)

func (how temper) newPairwise(n *Node) mover {
	n.splitEvenly()
	p := &pairwise{temper: how, metered: newMetered(n), traders: make([]trader, len(n.shares)), trip: 10 * time.Millisecond}
	for i, s := range n.shares {
		t := &p.traders[i]
		t.level = s.quota
		for _, node := range n.plan.Links[s.link].Sharers {
			if node != n.self {
				t.known = append(t.known, holding{node: node, slack: s.quota, weight: weigh(0)})
			}
		}
		n.rand.Shuffle(len(t.known), func(a, b int) { t.known[a], t.known[b] = t.known[b], t.known[a] })
	}
	return p
}

func (p *pairwise) decide(s *share, req policy.Request) (policy.Fit, time.Duration) {
	switch {
	case req.Rate <= s.slack():
		return policy.Fits, 0
	case p.traders[s.index].failures > patientAsks:
		return policy.NoRoom, 4 * p.trip
	}
	return policy.Short, 4 * p.trip
}

// patientAsks is how many donors are tried before backing off.
const patientAsks = 3

func (p *pairwise) admitted(s *share, req policy.Request) {
	p.metered.admitted(s, req)
	p.traders[s.index].need = 0
	p.dirty = append(p.dirty, s)
}

func (p *pairwise) rejected(s *share, req policy.Request, own, _ policy.Fit, _ time.Duration) {
	if own != policy.Fits {
		p.admitted(s, req)
		p.traders[s.index].need = req.Rate
	}
}

func (p *pairwise) low(s *share) bool {
	t := &p.traders[s.index]
	return s.slack() < max(t.need, t.level/3, p.covers*cover(p.meters[s.index].largest, p.demand(s), p.trip))
}

func (p *pairwise) flush() unit.Mono {
	for _, s := range p.dirty {
		t := &p.traders[s.index]
		if t.asking || len(t.known) == 0 || p.node.now.Mono < t.notUntil || !p.low(s) {
			continue
		}
		t.asking = true
		p.send(t.donor().node, s, &trade{amount: t.need, askedAt: p.node.now.Mono})
	}
	p.dirty = p.dirty[:0]
	return unit.Never
}

// donor is the richest sharer known. After every other failure it is the one heard of longest ago,
// whose own releases may have made it rich since.
func (t *trader) donor() holding {
	if t.failures%2 == 1 {
		return slices.MinFunc(t.known, func(a, b holding) int { return cmp.Compare(a.at, b.at) })
	}
	return t.richest()
}

// richest goes by slack for demand.
func (t *trader) richest() holding {
	return slices.MaxFunc(t.known, func(a, b holding) int {
		return cmp.Compare(float64(a.slack)/a.weight, float64(b.slack)/b.weight)
	})
}

func (p *pairwise) send(to unit.NodeID, s *share, m *trade) {
	m.link, m.other = s.link, p.traders[s.index].richest()
	m.own = holding{p.node.self, s.slack(), weigh(p.demand(s)), p.node.now.Wall}
	p.node.env.Send(to, m)
}

func (p *pairwise) receive(from unit.NodeID, message wire.Message) {
	m, ok := message.(*trade)
	if !ok {
		return
	}
	now, s := p.node.now.Mono, p.node.byLink[m.link]
	t := &p.traders[s.index]
	t.learn(m.other)
	if !m.answer {
		both := float64(s.slack() + m.own.slack)
		fair := unit.Kbps(both * m.own.weight / (m.own.weight + weigh(p.demand(s))))
		gift := min(max(max(fair, m.amount)-m.own.slack, 0), max(s.slack()-t.need, 0))
		p.node.move(s, -gift)
		m.own.slack += gift
		t.learn(m.own)
		t.level = min(t.level, s.slack())
		p.send(from, s, &trade{answer: true, amount: gift, askedAt: m.askedAt})
		return
	}
	t.learn(m.own)
	p.node.move(s, m.amount)
	p.trip += (now.Sub(m.askedAt) - p.trip) / 8
	t.asking, t.level = false, s.slack()
	switch {
	case !p.low(s):
		t.failures = 0
	case t.failures < patientAsks:
		t.failures++
		p.dirty = append(p.dirty, s)
	default:
		t.notUntil = now.Add(p.trip << min(t.failures-patientAsks, p.doublings))
		t.failures++
	}
}

func (t *trader) learn(h holding) {
	for i, old := range t.known {
		if old.node == h.node && h.at >= old.at {
			t.known[i] = h
		}
	}
}
