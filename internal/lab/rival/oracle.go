package rival

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
	"headroom/internal/lab/workload"
)

// The oracle is the best estimate of how few false rejects edges that decide alone could have. It cannot be built.
// It knows each flow's true rate, its sizes and the law of its clumps, though not when the next request comes.
// It sees what the edges do one refill late, pays nothing for messages, and leaves nothing in a pool or on its way.
// Before each request it deals all free capacity so as to lose the fewest.

const (
	oracleRefresh = 250 * time.Millisecond // It reads the true rates this often.
	// A flow that also crosses a link past the promised fill counts for this much, since its rejects are not false.
	blockedWeight = 0.01
)

// oracle is what all nodes share: the network as it was one refill ago.
type oracle struct {
	Config
	links  []oracleLink
	routes [][]*oracleShare // by flow
	curves *curves

	unseen    []sighting
	idling    work.Agenda[*oracleShare]
	refreshAt time.Duration
}

type oracleLink struct {
	capacity, used unit.Kbps
	shares         map[unit.NodeID]*oracleShare
	ample          bool              // Even its last twentieth gives every sharer all that it could use.
	wanted         [grades]unit.Kbps // the sum of its shares' offers
}

type oracleShare struct {
	link  *oracleLink
	flows []int
	used  unit.Kbps
	rank  float64 // Shares at the margin are served in this order.
	outlook
	gap    float64 // the mean seconds between the requests of a clump
	offers []offer
	alarm  work.Alarm
}

// sighting is a request at an edge, or else a change in its use.
type sighting struct {
	at    unit.Mono
	share *oracleShare
	more  unit.Kbps
}

func prepareOracle(c Config) (sharing, error) {
	w := c.Workload
	if w.Flows == nil {
		return nil, errors.New("the oracle needs the true rates, which only a scenario has")
	}
	flows := w.Flows()
	o, ranks := &oracle{Config: c, links: make([]oracleLink, len(c.Plan.Links)), curves: newCurves(flows, c.Refill)}, rand.New(rand.NewPCG(1, 2))
	for id, l := range c.Plan.Links {
		sharers := unit.Kbps(len(l.Sharers))
		o.links[id] = oracleLink{capacity: l.Capacity, shares: map[unit.NodeID]*oracleShare{}, ample: sharers <= 1 || l.Capacity/20 >= sharers*cell*cells}
	}
	for i, f := range flows {
		var route []*oracleShare
		for _, id := range w.Links(workload.Row{Edge: f.Edge, Path: f.Path}) {
			l := &o.links[id]
			if l.shares[f.Edge] == nil {
				l.shares[f.Edge] = &oracleShare{link: l, rank: ranks.Float64(), outlook: outlook{idle: len(idleEnds)}}
			}
			s := l.shares[f.Edge]
			s.flows, route = append(s.flows, i), append(route, s)
		}
		o.routes = append(o.routes, route)
	}
	free := capacities(c.Plan)
	return func(n *Node) mover { return oracleEdge{newFloor(n, free), o} }, nil
}

// catchUp takes in all that happened until a time.
func (o *oracle) catchUp(until unit.Mono) {
	for {
		switch idleAt := o.idling.Next(); {
		case len(o.unseen) > 0 && o.unseen[0].at <= min(until, idleAt):
			o.see(o.unseen[0])
			o.unseen = o.unseen[1:]
		case idleAt <= until:
			if s, due := o.idling.Take(idleAt); due {
				o.setIdle(idleAt, s, s.idle+1)
			}
		default:
			return
		}
	}
}

func (o *oracle) see(v sighting) {
	s := v.share
	s.used, s.link.used = s.used+v.more, s.link.used+v.more
	if v.more == 0 {
		o.setIdle(v.at, s, 0)
	}
}

func (o *oracle) setIdle(now unit.Mono, s *oracleShare, idle int) {
	if s.idle = idle; idle < len(idleEnds) {
		from, to := idleSpan(idle)
		o.idling.Set(&s.alarm, s, now.Add(time.Duration(s.gap*(to-from)*float64(time.Second))))
	}
	o.redraw(s)
}

func (o *oracle) redraw(s *oracleShare) {
	for _, x := range s.offers {
		s.link.wanted[x.grade] -= x.size
	}
	s.offers = o.curves.offers(s.outlook)
	for _, x := range s.offers {
		s.link.wanted[x.grade] += x.size
	}
}

// refresh reads the true rates at a time of the run.
func (o *oracle) refresh(at time.Duration) {
	rates := make([]float64, len(o.routes))
	for i := range rates {
		rates[i] = o.curves.flows[i].Rate(at)
	}
	for i := range o.links {
		if l := &o.links[i]; !l.ample {
			for _, s := range l.shares {
				o.appraise(s, rates)
			}
		}
	}
}

func (o *oracle) appraise(s *oracleShare, rates []float64) {
	var rate, weighted float64
	byKind := make([]float64, len(o.curves.kinds))
	for _, i := range s.flows {
		weight := 1.0
		if slices.ContainsFunc(o.routes[i], func(other *oracleShare) bool { return other != s && 20*other.link.used >= 19*other.link.capacity }) {
			weight = blockedWeight
		}
		rate, weighted = rate+rates[i], weighted+weight*rates[i]
		byKind[o.curves.kindOf[i]] += rates[i]
	}
	s.kind = o.curves.mainKind(byKind, rate)
	s.rate, s.weight, s.gap = logOf(rate), logOf(weighted)-logOf(rate), o.curves.kinds[s.kind].ClumpGap(rate)
	o.redraw(s)
}

// quota is what the share uses and is dealt.
func (s *oracleShare) quota() unit.Kbps {
	l, quota := s.link, s.used
	left, margin := l.capacity-l.used, grades-1
	for ; margin >= 0 && l.wanted[margin] <= left; margin-- {
		left -= l.wanted[margin]
	}
	for _, x := range s.offers {
		if x.grade > margin || x.grade == margin && s.rank*float64(l.wanted[margin]) < float64(left) {
			quota += x.size
		}
	}
	if margin < 0 {
		quota += left / unit.Kbps(len(l.shares))
	}
	return quota
}

// oracleEdge is one node under the oracle.
type oracleEdge struct {
	*floor
	oracle *oracle
}

func (e oracleEdge) now() unit.Mono { return unit.Mono(e.node.now.Wall) } // Only that clock is the same at all nodes.

func (e oracleEdge) seen(s *share) *oracleShare { return e.oracle.links[s.link].shares[e.node.self] }

func (e oracleEdge) show(s *share, more unit.Kbps) {
	e.oracle.unseen = append(e.oracle.unseen, sighting{e.now(), e.seen(s), more})
}

func (e oracleEdge) begin(route []*share) {
	o := e.oracle
	o.catchUp(e.now().Add(-o.Refill))
	at, timed := o.Clock()
	if !timed {
		return
	}
	if at >= o.refreshAt {
		o.refresh(at)
		o.refreshAt = at + oracleRefresh
	}
	for _, s := range route {
		if !o.links[s.link].ample {
			e.show(s, 0)
		}
	}
}

func (e oracleEdge) decide(s *share, req policy.Request) (policy.Fit, time.Duration) {
	if _, timed := e.oracle.Clock(); !timed || e.oracle.links[s.link].ample {
		return e.decideWith(e.free[s.link], s, req)
	}
	return e.decideWith(e.seen(s).quota()-s.used, s, req)
}

func (e oracleEdge) admitted(s *share, req policy.Request) {
	e.floor.admitted(s, req)
	e.show(s, req.Rate)
}

func (e oracleEdge) freed(s *share, rate unit.Kbps) { e.admitted(s, policy.Request{Rate: -rate}) }
