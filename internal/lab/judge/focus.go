package judge

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// Demand sums up a trace, to find where the action is when nobody has said.
type Demand struct {
	net    *record.Network
	asked  []float64 // by path: kbps asked for during the run
	moment []float64 // by path: the same, each weighted by when it was due
	all    []float64 // by path: kbps asked for, standing reservations too
}

// NewDemand returns an empty sum.
func NewDemand(net *record.Network) *Demand {
	n := len(net.Paths)
	return &Demand{net, make([]float64, n), make([]float64, n), make([]float64, n)}
}

// Add counts one row of the trace.
func (d *Demand) Add(r *record.Request) {
	d.all[r.Path] += float64(r.Rate)
	if !r.Standing() {
		d.asked[r.Path] += float64(r.Rate)
		d.moment[r.Path] += float64(r.Rate) * r.Due.Seconds()
	}
}

// Focus fills in whichever of a header's Focus and HotEdge is missing: the edge of the path
// whose demand grows most, and the link on that path with most demand for its capacity.
func (d *Demand) Focus(h *record.Header) {
	link, haveLink := d.net.FindLink(h.Focus)
	edge, haveEdge := d.net.FindEdge(h.HotEdge)
	offered := make([]float64, len(d.net.Links))
	var hot *record.Path
	var most float64
	for i := range d.net.Paths {
		p := &d.net.Paths[i]
		for _, l := range p.Links {
			offered[l] += share(d.all[i], float64(d.net.Links[l].Capacity))
		}
		if haveLink && !p.Crosses(link) || haveEdge && p.Edge != edge {
			continue
		}
		if growth := d.moment[i] - d.asked[i]*h.Duration.Seconds()/2; hot == nil || growth > most {
			hot, most = p, growth
		}
	}
	if hot == nil {
		hot = &d.net.Paths[0]
	}
	if !haveEdge {
		h.HotEdge = d.net.Edges[hot.Edge].Name
	}
	if !haveLink {
		link = hot.Links[0]
		for _, l := range hot.Links {
			if offered[l] > offered[link] {
				link = l
			}
		}
		h.Focus = d.net.Links[link].Name
	}
}

func (t *trial) chooseFocus() {
	d := NewDemand(t.net)
	for i := range t.Requests {
		d.Add(&t.Requests[i])
	}
	h := t.Header
	if most := slices.MaxFunc(t.res.PerLink, func(a, b Link) int { return cmp.Compare(a.RefusedRate, b.RefusedRate) }); most.Refused > 0 && !h.Pinned {
		h.Focus = most.Name
		worst, _ := t.net.FindLink(most.Name)
		if !slices.ContainsFunc(t.net.Paths, func(p record.Path) bool { return t.net.Edges[p.Edge].Name == h.HotEdge && p.Crosses(worst) }) {
			h.HotEdge = ""
		}
	}
	d.Focus(&h)
	t.focus, _ = t.net.FindLink(h.Focus)
	t.hot, _ = t.net.FindEdge(h.HotEdge)
	t.onFocus = make([]bool, len(t.net.Paths))
	for i, p := range t.net.Paths {
		t.onFocus[i] = p.Crosses(t.focus)
	}

	capacity := t.net.Links[t.focus].Capacity
	f := &t.res.Focus
	*f = Focus{Link: h.Focus, HotEdge: h.HotEdge, Sharers: t.sharers[t.focus], CapacityGbps: share(capacity, unit.Gbps)}
	for at := time.Duration(0); at <= t.Duration; at += t.fillStep() {
		f.Fill = append(f.Fill, FillPoint{At: seconds(at)})
	}
	for _, s := range t.LinkSamples {
		if s.Link == t.focus && s.At >= 0 && s.At <= t.Duration {
			f.Books = append(f.Books, BookPoint{seconds(s.At), share(s.Pool, capacity), share(s.Fenced, capacity)})
		}
	}
}

// asksOfFocus reports whether a request would lie on the focus link when it is due. A protection link
// carries nothing of a path until that is cut.
func (t *trial) asksOfFocus(r *record.Request) bool {
	if !t.onFocus[r.Path] {
		return false
	}
	route, ok := t.usable(r.Path, func(l unit.LinkID) bool { return t.fibre.mayBeDown(l, r.Due, 0) })
	if !ok { // It is refused, and counts against the links that it wanted.
		route = routeOf(r.Path, working)
	}
	return slices.Contains(t.routes.all[route].links, t.focus)
}

// fillStep is the time between points of the focus link's plot.
func (t *trial) fillStep() time.Duration { return max(100*time.Millisecond, t.Duration/1000) }
