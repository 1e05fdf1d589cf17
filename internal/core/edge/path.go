package edge

import (
	"slices"
	"strings"

	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/work"
)

// router says where reservations belong. What was booked by a path's name lies on that path's current
// links, whatever changed them, and the mover takes it there.
//
// A change to the plan or to a link's state only begins a new binding. Each route is bound again when it is
// next used, or when a sweep reaches it, so no step takes longer for the number of paths.
type router struct {
	routerConfig
	usage *usage.Table
	mover *mover

	plan     *plan.Plan
	outdated bool             // The log was written under a later plan.
	paths    map[string]*path // Those that have been looked up in the present binding.
	pinned   int              // Their routes take so many bytes.
	swept    int              // The routes below this number are bound.
	sweeping bool
	stranded int // So many live entries are on routes that are astray.

	formerNames map[string]bool // Nil until givenUp is first called in a binding.
}

// path is one of the plan's paths from this edge, in the present binding.
type path struct {
	name    string
	planned *plan.Path
	links   []unit.LinkID // Its current links.
	routes  []*route      // New reservations take these, one for each class that was asked for while there was room.
}

// rebind begins a new binding, given the newest plan that the log was written under.
func (rt *router) rebind(p *plan.Plan, logged plan.Rank) {
	rt.routes.binding++
	rt.outdated = logged.After(p.Rank())
	rt.plan, rt.paths, rt.pinned, rt.swept, rt.sweeping = p, map[string]*path{}, 0, 0, true
	rt.formerNames = nil
	rt.mover.pause()
}

// sweep binds some of the routes that nothing has used, and reports whether all are bound.
func (rt *router) sweep() (done bool) {
	for turn := rt.pacer.Turn(); rt.sweeping && rt.swept < len(rt.routes.byNumber); rt.swept++ {
		if !turn.Lasts() {
			return false
		}
		rt.pacer.Spend(work.Glance)
		switch r := rt.routes.byNumber[rt.swept]; {
		case r == nil:
		case r.live == 0:
			rt.pacer.Spend(work.Lookup)
			rt.routes.forgetUnused(r)
		default:
			rt.bound(r)
		}
	}
	rt.sweeping = false
	return true
}

// path returns nil if the plan has no such path.
func (rt *router) path(name string) *path {
	if p := rt.paths[name]; p != nil {
		return p
	}
	planned := rt.plan.Nodes[rt.self].Paths
	i, ok := slices.BinarySearchFunc(planned, name, func(p plan.Path, name string) int { return strings.Compare(p.Name, name) })
	if !ok {
		return nil
	}
	p := &path{name: planned[i].Name, planned: &planned[i], links: planned[i].Current(func(l unit.LinkID) bool { return rt.quota.share(l).down })}
	rt.pacer.Spend(work.Change)
	rt.paths[p.name] = p
	return p
}

// pathRoute returns the route that a class now takes on a path. Keeping it with the path only saves time,
// so past a small part of the memory a route lasts no longer than its reservations.
func (rt *router) pathRoute(p *path, class string) *route {
	for _, r := range p.routes {
		if r.Class == class {
			return r
		}
	}
	r := rt.route(p.name, class, p.links)
	if rt.pinned < rt.routes.pathRoom {
		rt.pinned, p.routes = rt.pinned+r.memory(), append(p.routes, rt.routes.pin(r))
	}
	return r
}

// route returns the bound route with these links, under their present names. It is not filed if it is
// new, so a request that is refused leaves nothing behind.
func (rt *router) route(path, class string, links []unit.LinkID) *route {
	names := record.Names{Path: path, Class: class, ShownClass: shownClass(rt.plan, class), Links: links, LinkNames: make([]string, 0, 16)}
	for _, l := range links {
		names.LinkNames = append(names.LinkNames, plannedName(rt.plan, l))
	}
	rt.pacer.Spend(2 * work.Lookup)
	return rt.bound(rt.routes.find(&names))
}

func (rt *router) bound(r *route) *route {
	if r.boundIn != rt.routes.binding {
		rt.bind(r)
	}
	return r
}

// bind looks up a route's links and limits, and where its reservations belong.
func (rt *router) bind(r *route) {
	rt.pacer.Spend(work.Change + work.Cost(len(r.Links))*work.Lookup)
	r.boundIn, r.rank = rt.routes.binding, rankOf(rt.plan, r.Class)
	if r.span == nil {
		r.span = rt.usage.NewSpan(r.Links, r.Class)
	}
	r.compareNames(rt.plan, rt.outdated)
	rt.bindShares(r)

	if r.astray {
		rt.stranded -= r.live
	}
	r.home, r.astray, r.former = nil, r.down, false
	switch p := rt.path(r.Path); {
	case r.Path == "": // The caller chose the links.
	case !r.named: // The plan is older than the reservations, and so is its idea of the path.
	case p == nil: // The path is gone. Its reservations may stay for as long as their links do.
		r.astray = r.down || slices.ContainsFunc(r.shares, func(s *share) bool { return s.leaving })
	case !slices.Equal(p.links, r.Links):
		r.home, r.astray = rt.routes.pin(rt.pathRoute(p, r.Class)), true
		r.former = !slices.Equal(p.planned.Links, r.Links) && !slices.Equal(p.planned.Protect, r.Links)
	}
	if r.astray {
		rt.stranded += r.live
	}
	rt.mover.assign(r, rt.clock.Mono())
}

func (rt *router) bindShares(r *route) {
	r.shares, r.down = r.shares[:0], false
	for _, l := range r.Links {
		s := rt.quota.share(l)
		r.shares, r.down = append(r.shares, s), r.down || s.down
	}
	for _, link := range r.shares[:len(r.Links)] {
		for _, s := range slices.Backward(link.limits()) { // Of several full limits, a rejection names the first.
			if s.rank <= r.rank {
				r.shares = append(r.shares, s)
			}
		}
	}
}

// resolve finds the route that a caller names, or else the error to answer with. It is given
// the maker of the error for a name that the plan lacks.
func (rt *router) resolve(o *call.Option, class string, unknown func(string, ...any) *call.Answer) (*route, *call.Answer) {
	edge := rt.plan.Nodes[rt.self].Name
	switch {
	case o.Path != "" && len(o.Links) > 0:
		return nil, call.Invalidf("give a path or links, not both")
	case o.Path != "":
		if p := rt.path(o.Path); p != nil {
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
		s := rt.quota.linkNamed(name)
		if s == nil {
			return nil, unknown("link %.130q is on none of edge %s's paths", name, edge)
		}
		if slices.Contains(links, s.link) {
			return nil, call.Invalidf("link %q is given twice", name)
		}
		links = append(links, s.link)
	}
	return rt.route("", class, links), nil
}

// routerConfig is what a router works with.
type routerConfig struct {
	self   unit.NodeID
	routes *routeTable
	quota  *quota
	books  books
	clock  *clock.Clock
	pacer  *work.Pacer
}

// newRouter takes over the routes of a replayed log, and counts no entry on them yet. It must be bound before it is used.
func newRouter(c routerConfig) *router {
	rt := &router{routerConfig: c, mover: &mover{books: c.books, quota: c.quota, pacer: c.pacer, byKey: map[string]*move{}, unfound: true}}
	rt.usage = usage.New(func(number uint32) *usage.Span { return c.routes.byNumber[number].span }, func(class string) int { return rankOf(rt.plan, class) })
	for r := range c.routes.all {
		r.live = 0
	}
	return rt
}

// follow makes a plan the present one, which may rank the classes otherwise. A new binding must follow.
func (rt *router) follow(p *plan.Plan) {
	rt.plan = p
	rt.usage.Rerank()
}

// moveSome does a slice of the mover's work, and returns when to call it again.
func (rt *router) moveSome(now unit.Mono, bound bool) unit.Mono { return rt.mover.flush(now, bound) }
