package main

import (
	"cmp"
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/exchange"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// run is one workload being played.
type run struct {
	w        *workload.Workload
	rows     []request
	links    []*link
	routes   [][][]*share // by edge, then by path
	batches  map[unit.StewardID]*batch
	now      unit.Mono
	zero     unit.Mono // when the timed rows begin; zero until then
	queue    queue
	rand     *rand.Rand
	activity []policy.Activity
	ends     []end
	sync     time.Duration
	accounts map[envelope]*exchange.End
	watching []bool
	tally
}

type request struct {
	workload.Row
	live, ideal, missed bool
}

type event struct {
	at  unit.Mono
	seq int
	do  func()
}

type queue struct {
	events []event
	seq    int
}

func (q *queue) Len() int      { return len(q.events) }
func (q *queue) Swap(i, j int) { q.events[i], q.events[j] = q.events[j], q.events[i] }
func (q *queue) Push(e any)    { q.events = append(q.events, e.(event)) }
func (q *queue) Pop() any {
	e := q.events[len(q.events)-1]
	q.events = q.events[:len(q.events)-1]
	return e
}

func (q *queue) Less(i, j int) bool {
	a, b := &q.events[i], &q.events[j]
	return a.at < b.at || a.at == b.at && a.seq < b.seq
}

func (r *run) at(t unit.Mono, do func()) {
	r.queue.seq++
	heap.Push(&r.queue, event{t, r.queue.seq, do})
}

func (r *run) until(t unit.Mono) {
	for r.queue.Len() > 0 && r.queue.events[0].at <= t {
		e := heap.Pop(&r.queue).(event)
		r.now = max(r.now, e.at)
		e.do()
	}
	r.now = t
}

func newRun(w *workload.Workload) (*run, error) {
	r := &run{w: w, now: unit.Mono(time.Hour), sync: min(*refill/5, 600*time.Microsecond), tally: newTally(len(w.Topology.Edges))}
	r.rand, r.activity = rand.New(rand.NewPCG(1, 1)), make([]policy.Activity, len(w.Topology.Edges))
	if err := r.read(); err != nil {
		return nil, err
	}
	links := placement.Found(w.Topology, "").Links // Pruning may leave a path empty, which no plan has.
	if *tight {
		prune(w, r.rows, r.ends)
	}
	r.watching = make([]bool, len(w.Topology.Edges))
	r.accounts = map[envelope]*exchange.End{}
	r.batches = map[unit.StewardID]*batch{}
	for _, l := range links {
		r.batches[l.Steward] = &batch{due: unit.Never}
		r.links = append(r.links, &link{
			name: l.Name, capacity: l.Capacity, pool: l.Capacity, steward: l.Steward, shares: map[unit.NodeID]*share{},
			thin: topology.IsThin(l.Capacity, len(l.Sharers), w.Largest), dealAt: unit.Never,
		})
	}
	for e, edge := range w.Topology.Edges {
		var routes [][]*share
		for _, p := range edge.Paths {
			var route []*share
			for _, id := range p.Links {
				l, node := r.links[id], unit.NodeID(e)
				if l.shares[node] == nil {
					s := &share{link: l, node: node, reviewAt: unit.Never}
					key := envelope{node: node, steward: l.steward}
					r.accounts[key] = cmp.Or(r.accounts[key], new(exchange.End))
					s.end = r.accounts[key]
					l.shares[node], s.estimator.Edge = s, &r.activity[e]
					s.estimator.Trusted = w.Topology.TrustDisk == plan.TrustAlways
					r.at(r.now, func() { r.send(s, 0, true, "first") })
				}
				route = append(route, l.shares[node])
			}
			routes = append(routes, route)
		}
		r.routes = append(r.routes, routes)
	}
	return r, nil
}

// hop draws the time of one message. With jitter it is log-normal.
func (r *run) hop() time.Duration {
	mean := (*refill - r.sync) / 4
	if *bulk && r.placing > 0 {
		mean *= bulkSlowdown
	}
	if *jitter == 0 {
		return mean
	}
	return time.Duration(float64(mean) * math.Exp(*jitter*(r.rand.NormFloat64()-*jitter/2)))
}

func (r *run) read() error {
	rows, err := r.w.Open()
	if err != nil {
		return err
	}
	for row, ok := rows.Next(); ok; row, ok = rows.Next() {
		r.rows = append(r.rows, request{Row: row})
	}
	r.ends = r.sortEnds()
	return cmp.Or(rows.Err(), rows.Close())
}

// play places the standing rows, and then sends the rest.
func (r *run) play() {
	r.until(r.now.Add(time.Second / 4))
	next := int(r.w.Size.Standing)
	if *bulk {
		r.placeInBulk(next)
	} else {
		r.placeEvenly(next)
	}
	r.zero = r.now
	for _, end := range r.ends {
		for ; next < len(r.rows) && r.rows[next].At <= end.at; next++ {
			r.until(r.zero.Add(r.rows[next].At))
			r.first(next)
		}
		r.until(r.zero.Add(end.at))
		if end.row >= 0 {
			r.releaseIdeally(&r.rows[end.row])
			r.release(end.row)
		}
	}
}

type end struct {
	at  time.Duration
	row int // negative for the end of the run
}

func (r *run) sortEnds() []end {
	ends := []end{{r.w.Duration + time.Second/2, -1}}
	for i := range r.rows {
		if at := r.endOf(&r.rows[i]); at < r.w.Duration {
			ends = append(ends, end{at, i})
		}
	}
	slices.SortFunc(ends, func(a, b end) int { return cmp.Compare(a.at, b.at) })
	return ends
}

func (r *run) endOf(q *request) time.Duration {
	at, released := q.ReleaseAt()
	if expiry := max(q.At, 0) + q.TTL; !released || expiry < at {
		at = expiry
	}
	return min(at, r.w.Duration)
}

func (r *run) route(q *request) []*share { return r.routes[q.Edge][q.Path] }

// first sends a timed row for the first time.
func (r *run) first(i int) {
	q := &r.rows[i]
	r.decideIdeally(q)
	room := r.hasRoom(q)
	if *why {
		r.sight(i, room)
	}
	worst, blame, retry := r.reserve(i)
	r.count(q, worst, blame, room)
	switch {
	case worst == policy.Fits:
	case worst.Full():
		r.settle(q, false)
	case *wait > 0:
		r.repeat(i, r.now.Add(retry), r.now.Add(*wait))
	default:
		r.at(r.now.Add(retry), func() {
			worst, _, _ := r.reserve(i)
			r.settle(q, worst == policy.Fits)
			r.at(r.now.Add(r.sync), func() { r.release(i) })
		})
	}
}

// repeat tries a waiting request again as soon as slack covers it, or when its retry is due.
func (r *run) repeat(i int, due, deadline unit.Mono) {
	r.at(r.now.Add(time.Millisecond), func() {
		q := &r.rows[i]
		if r.now >= due || !slices.ContainsFunc(r.route(q), func(s *share) bool { return s.slack() < q.Rate }) {
			worst, _, retry := r.reserve(i)
			if worst == policy.Fits && r.now.Sub(r.zero) >= r.endOf(q) {
				defer r.release(i)
			}
			if worst == policy.Fits {
				r.settle(q, true)
				return
			}
			due = r.now.Add(retry)
		}
		if r.now >= deadline {
			r.settle(q, false)
			return
		}
		r.repeat(i, due, deadline)
	})
}

// stir counts a request in its edge's activity.
func (r *run) stir(edge unit.NodeID) {
	if r.activity[edge].Request(r.now) {
		r.reviewAll(edge)
	}
	if !r.watching[edge] {
		r.watch(edge)
	}
}

// watch reviews an edge's activity for as long as that asks for it.
func (r *run) watch(edge unit.NodeID) {
	changed, next := r.activity[edge].Review(r.now)
	if changed {
		r.reviewAll(edge)
	}
	if r.watching[edge] = next != unit.Never; r.watching[edge] {
		r.at(next, func() { r.watch(edge) })
	}
}

func (r *run) reviewAll(edge unit.NodeID) {
	for _, path := range r.routes[edge] {
		for _, s := range path {
			r.review(s)
		}
	}
}

func (r *run) reserve(i int) (worst policy.Fit, blame *share, retry time.Duration) {
	q := &r.rows[i]
	req, route := policy.Request{ID: uint64(i), Rate: q.Rate}, r.route(q)
	past := 0
	for _, s := range route {
		if s.estimator.PastPromise(s.used) {
			past++
		}
	}
	r.stir(q.Edge)
	verdicts := make([]policy.Fit, 0, 16)
	for _, s := range route {
		req.Contested = past > 1 || past == 1 && !s.estimator.PastPromise(s.used)
		v := s.estimator.Decide(r.now, req, s.slack())
		if verdicts = append(verdicts, v); v > worst {
			worst, blame = v, s
		}
		if v != policy.Fits {
			retry = max(retry, s.estimator.RetryAfter())
		}
	}
	if blame != nil {
		r.cause = r.causeOf(blame, q.Rate, worst)
	}
	for n, s := range route {
		if worst == policy.Fits {
			r.use(s, q.Rate)
			s.admittedAt = r.now
			s.estimator.Admitted(r.now, req)
		} else {
			s.estimator.Rejected(r.now, req, verdicts[n], worst, retry)
		}
		r.review(s)
	}
	q.live = worst == policy.Fits
	return worst, blame, retry
}

func (r *run) release(i int) {
	q := &r.rows[i]
	if !q.live {
		return
	}
	q.live = false
	for _, s := range r.route(q) {
		r.use(s, -q.Rate)
		s.estimator.Freed(r.now, q.Rate)
		r.review(s)
	}
}
