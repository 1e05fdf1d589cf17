package main

import (
	"cmp"
	"math"
	"slices"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// This file estimates how few false rejects a local policy could have had, at the fills of this very
// run. It is a yardstick and not a proof: its states are coarse, so a good policy can beat it by a little.
//
// An edge's slack can depend only on what was known one refill earlier. So a request needs its own
// size, and also what its edge has been asked for since then.
//
// The moments of every edge are sorted into states, by its request rate and by the time since its last
// known request. All free capacity is then dealt among the states, by the needs that each had over the whole run.
// That is more than a steward can know, and nothing is left in the pool or on its way.

const window = 2 * time.Second

// idleEnds are the longest times since the last known request of the states, in refills.
var idleEnds = [...]float64{0.5, 1.5, 4, 10, 25, 60, math.Inf(1)}

// sighting is a timed request, as one share of its path saw it.
type sighting struct {
	row        int
	at         unit.Mono
	need, free unit.Kbps
	room       bool // Rejecting it would have been false.
}

// change is a rise or a fall in what a share would have used, had no request been rejected falsely.
type change struct {
	at   unit.Mono
	more unit.Kbps
}

// watched reports whether a link is thin, or would be for requests four times as large.
func (r *run) watched(l *link) bool { return topology.IsThin(l.capacity, len(l.shares), 4*r.w.Largest) }

// use changes what a share and its link use.
func (r *run) use(s *share, more unit.Kbps) {
	r.noteChange(s, more)
	s.used, s.link.used = s.used+more, s.link.used+more
}

func (r *run) noteChange(s *share, more unit.Kbps) {
	if *why && r.watched(s.link) {
		for len(s.changes) > 0 && r.now.Sub(s.changes[0].at) > *refill {
			s.changes = s.changes[1:]
		}
		s.changes = append(s.changes, change{r.now, more})
	}
}

func (r *run) sight(row int, room bool) {
	q := &r.rows[row]
	for _, s := range r.route(q) {
		if !r.watched(s.link) {
			continue
		}
		need := q.Rate
		for _, c := range s.changes {
			if r.now.Sub(c.at) <= *refill {
				need += c.more
			}
		}
		s.sightings = append(s.sightings, sighting{row, r.now, need, s.link.capacity - s.link.used, room})
	}
}

type state struct{ rate, idle int }

// demand is all that happened in one state.
type demand struct {
	edges float64 // So many edges are in the state, on average.
	seen  []sighting
}

// hindsight returns how many requests some link would have left short. With no delay, only the size and the rate count.
func (r *run) hindsight(delayed bool) int {
	windows := int(r.w.Duration/window) + 1
	byEdge := make([][]float64, len(r.routes)) // by window, with all of the edge's rows last
	for e := range byEdge {
		byEdge[e] = make([]float64, windows+1)
	}
	rows := map[*share]float64{}
	for i := range r.rows {
		q := &r.rows[i]
		if byEdge[q.Edge][windows]++; !q.Standing() {
			byEdge[q.Edge][q.At/window]++
		}
		for _, s := range r.route(q) {
			rows[s]++
		}
	}
	var links []map[state]*demand
	lessons, missed := map[state]*lesson{}, map[int]bool{}
	for _, l := range r.links {
		if !r.watched(l) {
			continue
		}
		states := map[state]*demand{}
		for _, s := range l.shares {
			r.sortMoments(s, r.rates(s, rows[s], byEdge[s.node]), delayed, states)
		}
		r.learn(states, lessons)
		links = append(links, states)
	}
	for _, states := range links {
		r.dealStates(states, lessons, missed)
	}
	return len(missed)
}

// rates grades a share's rate in each window: its part of the edge's other rows, times the edge's rows in that window.
func (r *run) rates(s *share, rows float64, edge []float64) []int {
	own, grades := make([]float64, len(edge)-1), make([]int, len(edge)-1)
	for _, x := range s.sightings {
		own[x.at.Sub(r.zero)/window]++
	}
	for w := range grades {
		grades[w] = int(math.Floor(1.5 * math.Log2((rows-own[w]+0.5)/(edge[len(own)]-edge[w]+1)*(edge[w]+0.5))))
	}
	return grades
}

// sortMoments adds a share's time and its requests to the states that it was in.
func (r *run) sortMoments(s *share, rates []int, delayed bool, states map[state]*demand) {
	in := func(at unit.Mono, idle int) *demand {
		key := state{rates[min(int(at.Sub(r.zero)/window), len(rates)-1)], idle}
		if states[key] == nil {
			states[key] = &demand{}
		}
		return states[key]
	}
	end, next := r.zero.Add(r.w.Duration), 0
	pass := func(from, to unit.Mono, idle int) {
		for to = min(to, end); from < to; {
			upTo := min(to, r.zero.Add(from.Sub(r.zero).Truncate(window)+window))
			d := in(from, idle)
			d.edges, from = d.edges+upTo.Sub(from).Seconds()/r.w.Duration.Seconds(), upTo
			for ; next < len(s.sightings) && s.sightings[next].at < upTo; next++ {
				x := s.sightings[next]
				if !delayed {
					x.need = r.rows[x.row].Rate
				}
				d.seen = append(d.seen, x)
			}
		}
	}
	known := func(i int) unit.Mono {
		if i < len(s.sightings) && delayed {
			return s.sightings[i].at.Add(*refill)
		}
		return end
	}
	pass(r.zero, known(0), len(idleEnds)-1)
	for i := 0; known(i) < end; i++ {
		from := known(i)
		for idle, refills := range idleEnds {
			to := min(known(i).Add(time.Duration(min(refills*float64(*refill), float64(time.Hour)))), known(i+1))
			pass(from, to, idle)
			from = to
		}
	}
}

// lesson is what all links together have seen of one state. A single link sees too little, and
// dealing by its own requests would be dealing with hindsight.
type lesson struct {
	edges    float64
	backlogs []float64 // Each request needed so many of its link's mean requests beside itself.
}

func (r *run) sizesOf(states map[state]*demand) (sizes []unit.Kbps, mean float64) {
	for _, d := range states {
		for _, x := range d.seen {
			sizes, mean = append(sizes, r.rows[x.row].Rate), mean+float64(r.rows[x.row].Rate)
		}
	}
	slices.Sort(sizes)
	return sizes, mean / float64(len(sizes))
}

func (r *run) learn(states map[state]*demand, lessons map[state]*lesson) {
	_, mean := r.sizesOf(states)
	for key, d := range states {
		if lessons[key] == nil {
			lessons[key] = &lesson{}
		}
		l := lessons[key]
		l.edges += d.edges
		for _, x := range d.seen {
			l.backlogs = append(l.backlogs, float64(x.need-r.rows[x.row].Rate)/mean)
		}
	}
}

// bid is a step of slack for all edges in one state.
type bid struct {
	demand   *demand
	from, to unit.Kbps
	admits   float64 // for each edge
}

func (b bid) worth() float64 { return b.admits / float64(b.to-b.from) }

// dealStates gives out a link's steps, most admits for each kbps first, and notes the requests that its free capacity did not reach.
func (r *run) dealStates(states map[state]*demand, lessons map[state]*lesson, missed map[int]bool) {
	const draws = 4000
	sizes, mean := r.sizesOf(states)
	if len(sizes) == 0 {
		return
	}
	var bids []bid
	needs := make([]unit.Kbps, draws)
	for key, d := range states {
		l := lessons[key]
		for i := range needs {
			if needs[i] = sizes[i*len(sizes)/draws]; len(l.backlogs) > 0 {
				needs[i] += unit.Kbps(mean * l.backlogs[r.rand.IntN(len(l.backlogs))])
			}
		}
		bids = append(bids, hull(d, needs, float64(len(l.backlogs))/l.edges/draws)...)
	}
	slices.SortFunc(bids, func(a, b bid) int { return cmp.Compare(b.worth(), a.worth()) })
	dealt := 0.0
	for _, b := range bids {
		all := float64(b.to-b.from) * b.demand.edges
		for _, x := range b.demand.seen {
			// A step that is reached in part goes to that part of the state's edges.
			if x.room && x.need > b.from && x.need <= b.to && dealt+r.rand.Float64()*all > float64(x.free) {
				missed[x.row] = true
			}
		}
		dealt += all
	}
}

// hull returns steps from need to need, each of which admits fewer for each kbps than the one below.
func hull(d *demand, needs []unit.Kbps, each float64) (steps []bid) {
	slices.Sort(needs)
	var below unit.Kbps
	for _, need := range needs {
		if need <= 0 {
			continue
		}
		steps, below = append(steps, bid{d, below, need, each}), need
		for n := len(steps) - 1; n > 0 && steps[n].worth() >= steps[n-1].worth(); n-- {
			steps[n-1].to, steps[n-1].admits, steps = need, steps[n-1].admits+steps[n].admits, steps[:n]
		}
	}
	return append(steps, bid{d, below, 2 * below, 0})
}
