package routes

import (
	"slices"
	"strings"

	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/work"
)

// Router says where reservations belong. What was booked by a path's name lies on that path's current
// links, whatever changed them, and the mover takes it there.
//
// A change to the plan or to a link's state only begins a new binding. Each route is bound again when it is
// next used, or when a sweep reaches it, so no step takes longer for the number of paths.
type Router struct {
	Config
	Usage *usage.Table
	mover *mover

	Plan     *plan.Plan
	Outdated bool             // The log was written under a later plan.
	paths    map[string]*path // Those that have been looked up in the present binding.
	pinned   int              // Their routes take so many bytes.
	swept    int              // The routes below this number are bound.
	sweeping bool

	Stranded     int // So many live entries are on routes that are astray.
	strandedLoad usage.Load
	behind       int // So many are on routes that their paths have left.

	formerNames map[string]bool // Nil until givenUp is first called in a binding.
	whole       wholePaths
}

// path is one of the plan's paths from this edge, in the present binding.
type path struct {
	name    string
	planned *plan.Path
	links   []unit.LinkID // Its current links.
	routes  []*Route      // New reservations take these, one for each class that was asked for while there was room.
}

// Rebind begins a new binding, given the newest plan that the log was written under.
func (rt *Router) Rebind(p *plan.Plan, logged plan.Rank) {
	rt.Routes.binding++
	rt.Outdated = logged.After(p.Rank())
	rt.Plan, rt.paths, rt.pinned, rt.swept, rt.sweeping = p, map[string]*path{}, 0, 0, true
	rt.formerNames = nil
	rt.mover.pause()
}

// Sweep binds some of the routes that nothing has used, and reports whether all are bound.
func (rt *Router) Sweep() (done bool) {
	for turn := rt.Pacer.Turn(); rt.sweeping && rt.swept < len(rt.Routes.ByNumber); rt.swept++ {
		if !turn.Lasts() {
			return false
		}
		rt.Pacer.Spend(work.Glance)
		switch r := rt.Routes.ByNumber[rt.swept]; {
		case r == nil:
		case r.live == 0:
			rt.Pacer.Spend(work.Lookup)
			rt.Routes.forgetUnused(r)
		default:
			rt.bound(r)
		}
	}
	rt.sweeping = false
	return true
}

// Path returns nil if the plan has no such path.
func (rt *Router) Path(name string) *path {
	if p := rt.paths[name]; p != nil {
		return p
	}
	planned := rt.Plan.Nodes[rt.Self].Paths
	i, ok := slices.BinarySearchFunc(planned, name, func(p plan.Path, name string) int { return strings.Compare(p.Name, name) })
	if !ok {
		return nil
	}
	p := &path{name: planned[i].Name, planned: &planned[i], links: planned[i].Current(func(l unit.LinkID) bool { return rt.Quota.Share(l).Down })}
	rt.Pacer.Spend(work.Change)
	rt.paths[p.name] = p
	return p
}

// pathRoute returns the route that a class now takes on a path. Keeping it with the path only saves time,
// so past a small part of the memory a route lasts no longer than its reservations.
func (rt *Router) pathRoute(p *path, class string) *Route {
	for _, r := range p.routes {
		if r.Class == class {
			return r
		}
	}
	r := rt.Route(p.name, class, p.links)
	if rt.pinned < rt.Routes.PathRoom {
		rt.pinned, p.routes = rt.pinned+r.memory(), append(p.routes, rt.Routes.pin(r))
	}
	return r
}

// Route returns the bound route with these links, under their present names. It is not filed if it is
// new, so a request that is refused leaves nothing behind.
func (rt *Router) Route(path, class string, links []unit.LinkID) *Route {
	names := record.Names{Path: path, Class: class, ShownClass: shownClass(rt.Plan, class), Links: links, LinkNames: make([]string, 0, 16)}
	for _, l := range links {
		names.LinkNames = append(names.LinkNames, PlannedName(rt.Plan, l))
	}
	rt.Pacer.Spend(2 * work.Lookup)
	return rt.bound(rt.Routes.find(&names))
}

func (rt *Router) bound(r *Route) *Route {
	if r.boundIn != rt.Routes.binding {
		rt.bind(r)
	}
	return r
}

// bind looks up a route's links and limits, and where its reservations belong.
func (rt *Router) bind(r *Route) {
	rt.Pacer.Spend(work.Change + work.Cost(len(r.Links))*work.Lookup)
	r.boundIn, r.Rank = rt.Routes.binding, rankOf(rt.Plan, r.Class)
	if r.Span == nil {
		r.Span = rt.Usage.NewSpan(r.Links, r.Class)
	}
	r.compareNames(rt.Plan, rt.Outdated)
	rt.bindShares(r)

	if r.Astray {
		rt.Stranded, rt.strandedLoad = rt.Stranded-r.live, rt.strandedLoad.Minus(r.Span.Load())
	}
	r.Home, r.Astray, r.former = nil, r.Down, false
	p := rt.Path(r.Path)
	switch {
	case r.Path == "": // The caller chose the links.
	case !r.Named: // The plan is older than the reservations, and so is its idea of the path.
	case p == nil: // The path is gone. Its reservations may stay for as long as their links do.
		r.Astray = r.Down || slices.ContainsFunc(r.Shares, func(s *quota.Share) bool { return s.Leaving })
	case !slices.Equal(p.links, r.Links):
		r.Home, r.Astray = rt.Routes.pin(rt.pathRoute(p, r.Class)), true
		r.former = !slices.Equal(p.planned.Links, r.Links) && !slices.Equal(p.planned.Protect, r.Links)
	}
	if r.Astray {
		rt.Stranded, rt.strandedLoad = rt.Stranded+r.live, rt.strandedLoad.Plus(r.Span.Load())
	}
	if r.left {
		rt.behind -= r.live
	}
	if r.left = r.Home != nil || r.Path != "" && p == nil; r.left {
		rt.behind += r.live
	}
	if r.OffPath = p == nil || r.former; r.OffPath && r.Filed {
		rt.Quota.NoteOffPath(r.Shares)
	}
	rt.mover.assign(r, rt.Clock.Mono(), p != nil && rt.awaitsReroute(p), rt.Plan.Allows(plan.GrowthFeatures))
}

// awaitsReroute reports whether a path has a link that is declared down, and has no outage yet although it will get one.
// A caller may end its session when it reads that its reservation is stranded.
func (rt *Router) awaitsReroute(p *path) bool {
	isDown := func(l unit.LinkID) bool { return rt.Quota.Share(l).Down }
	return rt.Plan.HasInventory() && !slices.ContainsFunc(p.links, rt.Plan.IsOut) && slices.ContainsFunc(p.links, isDown)
}

func (rt *Router) bindShares(r *Route) {
	r.Shares, r.Down = r.Shares[:0], false
	for _, l := range r.Links {
		s := rt.Quota.Share(l)
		r.Shares, r.Down = append(r.Shares, s), r.Down || s.Down
	}
	for _, link := range r.Shares[:len(r.Links)] {
		for _, s := range slices.Backward(link.Limits()) { // Of several full limits, a rejection names the first.
			if s.Rank <= r.Rank {
				r.Shares = append(r.Shares, s)
			}
		}
	}
}

// Resolve finds the route that a caller names, or else the error to answer with. It is given
// the maker of the error for a name that the plan lacks.
func (rt *Router) Resolve(o *call.Option, class string, unknown func(string, ...any) *call.Answer) (*Route, *call.Answer) {
	edge := rt.Plan.Nodes[rt.Self].Name
	switch {
	case o.Path != "" && len(o.Links) > 0:
		return nil, call.Invalidf("give a path or links, not both")
	case o.Path != "":
		if p := rt.Path(o.Path); p != nil {
			return rt.pathRoute(p, class), nil
		}
		return nil, unknown("edge %s has no path %.130q", edge, o.Path)
	case len(o.Links) == 0:
		return nil, call.Invalidf("give a path or links")
	case len(o.Links) > call.MaxLinks:
		return nil, call.Invalidf("%d links are more than the limit of %d", len(o.Links), call.MaxLinks)
	}
	links := make([]unit.LinkID, 0, call.MaxLinks)
	for _, name := range o.Links {
		s := rt.Quota.LinkNamed(name)
		if s == nil {
			return nil, unknown("link %.130q is on none of edge %s's paths", name, edge)
		}
		if slices.Contains(links, s.Link) {
			return nil, call.Invalidf("link %q is given twice", name)
		}
		links = append(links, s.Link)
	}
	return rt.Route("", class, links), nil
}

// Config is what a router works with.
type Config struct {
	Self   unit.NodeID
	Routes *Table
	Quota  *quota.Accounts
	Books  books
	Clock  *clock.Clock
	Pacer  *work.Pacer
}

// NewRouter takes over the routes of a replayed log, and counts no entry on them yet. It must be bound before it is used.
func NewRouter(c Config) *Router {
	rt := &Router{Config: c, mover: &mover{books: c.Books, quota: c.Quota, pacer: c.Pacer, byKey: map[string]*Move{}, pledges: pledges{}, unfound: true}}
	rt.Usage = usage.New(func(number uint32) *usage.Span { return c.Routes.ByNumber[number].Span }, rt.RankOf)
	for r := range c.Routes.all {
		r.live = 0
	}
	return rt
}

// RankOf returns a class's place in the present plan.
func (rt *Router) RankOf(class string) int { return rankOf(rt.Plan, class) }

// Follow makes a plan the present one, which may rank the classes otherwise. A new binding must follow.
func (rt *Router) Follow(p *plan.Plan) {
	rt.Plan = p
	rt.Usage.Rerank()
}

// MoveSome does a slice of the mover's work, and returns when to call it again.
func (rt *Router) MoveSome(now unit.Mono, bound bool) unit.Mono {
	wake := rt.mover.flush(now, bound)
	if rt.mover.counted {
		rt.Quota.Counted(rt.behind > 0)
	}
	return wake
}

// Moving reports whether some reservations have yet to follow their paths.
func (rt *Router) Moving() bool { return len(rt.mover.moves) > 0 }
