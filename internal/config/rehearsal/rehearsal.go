// Package rehearsal estimates what a change of plan would do to the reservations that are live now.
// It sees sums and not single reservations, so it shares a full link among the edges in proportion.
package rehearsal

import (
	"cmp"
	"math"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// Outcome is what would not fit.
type Outcome struct {
	Overfilled []Overfill `json:"overfilled,omitempty"` // The largest excess comes first.
	Stranded   []Stranded `json:"stranded,omitempty"`   // The most important class comes first.

	// Limited lists the edges at which a tenant's or an owner's limit may bar a move. Sums cannot tell whether one will.
	Limited []string `json:"edgesWhereLimitsMayStrand,omitempty"`

	// StrandedOn has the links on which the reservations of Stranded and Limited would stay.
	StrandedOn map[unit.LinkID]bool `json:"-"`
}

// Overfill is a link, or a class's limit on one, that is asked for more than it would have.
type Overfill struct {
	Link     string    `json:"link"`
	Class    string    `json:"class,omitempty"`
	Wanted   unit.Kbps `json:"wantedKbps"`
	Capacity unit.Kbps `json:"capacityKbps"`
}

// Stranded is what one class could not move to its paths' new links, or would be left with no path for.
type Stranded struct {
	Class        string    `json:"class,omitempty"`
	Kbps         unit.Kbps `json:"kbps"`
	Reservations int       `json:"reservations"`
}

// load is what a flow takes of each link and limit.
type load map[unit.LinkID]float64

// flow is the reservations of one class on one route of one edge.
type flow struct {
	view.Use
	class    int
	from, to load
	limited  bool    // A limit may bar its move.
	homeless bool    // No links will take it.
	left     float64 // This part of it is not yet where it should be.
}

type rehearsal struct {
	next   *plan.Plan
	limits map[unit.LinkID][]plan.Limit // By link.
	flows  []*flow
}

// Rehearse moves what each edge uses to the links that its paths have in next, the most important class first.
func Rehearse(old, next *plan.Plan, uses map[unit.NodeID]view.Uses, frozen map[unit.LinkID]unit.Kbps, down func(unit.LinkID) bool) Outcome {
	r := newRehearsal(next)
	var limited []string
	for id := range next.Nodes {
		first := len(r.flows)
		r.addEdge(&next.Nodes[id], uses[unit.NodeID(id)], down)
		if mayPassALimit(r.flows[first:], old, next, uses[unit.NodeID(id)].WithinLimits) {
			limited = append(limited, next.Nodes[id].Name)
			for _, f := range r.flows[first:] {
				f.limited = f.left > 0
			}
		}
	}
	wanted := load{}
	for _, f := range r.flows {
		wanted.add(f.to, 1)
	}
	r.moveAll(r.taken(frozen))
	return Outcome{Overfilled: r.overfilled(wanted), Stranded: r.stranded(), Limited: limited, StrandedOn: r.strandedOn()}
}

func newRehearsal(next *plan.Plan) *rehearsal {
	r := &rehearsal{next: next, limits: map[unit.LinkID][]plan.Limit{}}
	for _, l := range next.Limits {
		r.limits[l.Link] = append(r.limits[l.Link], l)
	}
	return r
}

// taken is what is held of each link and limit before anything moves.
func (r *rehearsal) taken(frozen map[unit.LinkID]unit.Kbps) load {
	taken := load{}
	for id, kbps := range frozen {
		taken[id] = float64(kbps)
		for _, limit := range r.limits[id] { // It may be of any class.
			taken[limit.ID] = float64(kbps)
		}
	}
	for _, f := range r.flows {
		taken.add(f.from, 1)
	}
	return taken
}

func (r *rehearsal) moveAll(taken load) {
	// What moves frees its old links, which may let more move.
	const rounds = 20
	for range rounds {
		for class := range max(1, len(r.next.Classes)) {
			r.move(class, taken)
		}
	}
}

func (l load) add(other load, times float64) {
	for id, kbps := range other {
		l[id] += kbps * times
	}
}

func (r *rehearsal) addEdge(edge *plan.Node, uses view.Uses, down func(unit.LinkID) bool) {
	shared := map[unit.LinkID]bool{}
	for _, p := range edge.Paths {
		for _, l := range slices.Concat(p.Links, p.Protect) {
			shared[l] = true
		}
	}
	unusable := func(l unit.LinkID) bool { return !shared[l] || down(l) }
	goals := make([][]unit.LinkID, len(uses.Routes))
	streamsBefore, streamsAfter := load{}, load{}
	for i, u := range uses.Routes {
		goals[i] = u.Links
		at, named := plan.FindPath(edge.Paths, u.Path)
		if named {
			goals[i] = edge.Paths[at].Current(down)
		}
		if slices.ContainsFunc(goals[i], unusable) {
			goals[i] = nil
		}
		streamsBefore.addEach(u.Links, float64(u.Streams))
		streamsAfter.addEach(goals[i], float64(u.Streams))
	}
	for i, u := range uses.Routes {
		class, known := r.next.ClassNamed(u.Class)
		if !known {
			class, _ = r.next.ClassNamed("")
		}
		f := &flow{Use: u, class: class, homeless: goals[i] == nil}
		f.from, f.to = r.loadOf(f, u.Links, streamsBefore, uses.Streams), r.loadOf(f, goals[i], streamsAfter, uses.Streams)
		if !slices.Equal(u.Links, goals[i]) {
			f.left = 1
		}
		r.flows = append(r.flows, f)
	}
}

// mayPassALimit reports whether some link that one edge's flows move to could then have more of one holder than its limit.
// Flows that cross a link together now fit anywhere, if all holders are within their limits and those are no tighter.
func mayPassALimit(flows []*flow, old, next *plan.Plan, within bool) bool {
	wanted, gained, common := load{}, map[unit.LinkID]bool{}, map[unit.LinkID][]unit.LinkID{}
	for _, f := range flows {
		for id := range f.to {
			if _, seen := wanted[id]; !seen {
				common[id] = slices.Clone(f.Links)
			}
			wanted[id] += float64(f.Plain + f.Streams)
			gained[id] = gained[id] || !plan.IsLimit(id) && !slices.Contains(f.Links, id)
			common[id] = slices.DeleteFunc(common[id], func(l unit.LinkID) bool { return !slices.Contains(f.Links, l) })
		}
	}
	var most, mostMerged float64
	for id, kbps := range wanted {
		if gained[id] {
			most = max(most, kbps)
		}
		if gained[id] && len(common[id]) == 0 {
			mostMerged = max(mostMerged, kbps)
		}
	}
	passes := func(was, is unit.Kbps) bool {
		mayBeAbove := plan.Tighter(is, was) || !within
		return is != 0 && (mostMerged > float64(is) || mayBeAbove && most > float64(is))
	}
	return passes(old.OwnerLimit, next.OwnerLimit) || slices.ContainsFunc(next.Tenants, func(t plan.Tenant) bool {
		was := old.Tenant(t.ID)
		return was != nil && passes(was.EdgeLimit, t.EdgeLimit)
	})
}

func (l load) addEach(links []unit.LinkID, kbps float64) {
	for _, id := range links {
		l[id] += kbps
	}
}

// loadOf counts a group once on a link that several of its routes cross, by scaling them down to all that the edge's groups take.
func (r *rehearsal) loadOf(f *flow, links []unit.LinkID, streams load, allStreams unit.Kbps) load {
	l := load{}
	for _, id := range links {
		l[id] = float64(f.Plain) + float64(f.Streams)*min(1, float64(allStreams)/max(1, streams[id]))
		for _, limit := range r.limits[id] {
			if limit.Class <= f.class {
				l[limit.ID] = l[id]
			}
		}
	}
	return l
}

// capacity returns what a link or a limit would have.
func (r *rehearsal) capacity(id unit.LinkID) unit.Kbps {
	if plan.IsLimit(id) {
		return r.next.Limit(id).Capacity
	}
	return r.next.Links[id].Capacity
}

// move gives each flow of a class the same part of what it lacks on its fullest new link.
func (r *rehearsal) move(class int, taken load) {
	var movers []*flow
	asked := load{}
	for _, f := range r.flows {
		if f.class != class || f.left == 0 || f.homeless {
			continue
		}
		movers = append(movers, f)
		for id, kbps := range f.to {
			asked[id] += f.left * max(0, kbps-f.from[id])
		}
	}
	granted := load{}
	for id, kbps := range asked {
		granted[id] = max(0, float64(r.capacity(id))-taken[id]) / max(kbps, math.SmallestNonzeroFloat64)
	}
	for _, f := range movers {
		part := 1.0
		for id, kbps := range f.to {
			if kbps > f.from[id] {
				part = min(part, granted[id])
			}
		}
		taken.add(f.to, part*f.left)
		taken.add(f.from, -part*f.left)
		f.left -= part * f.left
	}
}

func (r *rehearsal) overfilled(wanted load) (over []Overfill) {
	for id, kbps := range wanted {
		o := Overfill{Wanted: unit.Kbps(math.Round(kbps)), Capacity: r.capacity(id)}
		if o.Wanted <= o.Capacity {
			continue
		}
		if limit := r.next.Limit(id); limit != nil {
			id, o.Class = limit.Link, r.next.Classes[limit.Class].Name
		}
		o.Link = r.next.Links[id].Name
		over = append(over, o)
	}
	slices.SortFunc(over, func(a, b Overfill) int {
		return cmp.Or(cmp.Compare(b.Wanted-b.Capacity, a.Wanted-a.Capacity), cmp.Compare(a.Link, b.Link), cmp.Compare(a.Class, b.Class))
	})
	return over
}

// A part of a reservation that does not fit strands it whole, unless it is no more than this.
const roundingError = 1e-6

func (r *rehearsal) strandedOn() (links map[unit.LinkID]bool) {
	for _, f := range r.flows {
		if !f.limited && f.left*float64(f.Count) <= roundingError {
			continue
		}
		if links == nil {
			links = map[unit.LinkID]bool{}
		}
		for _, l := range f.Links {
			links[l] = true
		}
	}
	return links
}

func (r *rehearsal) stranded() (all []Stranded) {
	var kbps, count [plan.MaxClasses]float64
	for _, f := range r.flows {
		kbps[f.class] += f.left * float64(f.Plain+f.Streams)
		count[f.class] += f.left * float64(f.Count)
	}
	for class := range kbps {
		s := Stranded{Kbps: unit.Kbps(math.Round(kbps[class])), Reservations: int(math.Ceil(count[class] - roundingError))}
		if class < len(r.next.Classes) {
			s.Class = r.next.Classes[class].Name
		}
		if s.Reservations > 0 {
			all = append(all, s)
		}
	}
	return all
}
