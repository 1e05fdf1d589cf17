package chaos

import (
	"slices"
	"strings"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// features is a set of the things that requests and topologies may use beyond a plain Reserve.
// Like the faults, each is in only some of the runs.
type features uint16

const (
	groups features = 1 << iota
	classes
	options
	waits
	protection
	events
	revisions
	longNames // A copy then takes several frames and chunks, as a real one does.
	littleMemory
	tenants
	batches
	mixedReleases
	outages  // See drawsOutages.
	boxes    // See drawsBoxes.
	shortTTL // See drawsShortTTL.
)

func (t *trial) drawFeatures() (f features) {
	for one, share := groups, pick(t.rand, 0, 0.3, 0.3, 0.8); one <= mixedReleases; one <<= 1 {
		if t.chance(share) {
			f |= one
		}
	}
	if t.focus&(disks|clones|lists|medleys) != 0 && t.chance(0.7) {
		f |= revisions
	}
	if t.oneEdge() && t.chance(0.3) {
		f |= classes
	}
	if t.pairs && t.chance(0.8) { // An upgrade leaves a pair little time.
		f &^= mixedReleases
	}
	return f
}

func (t *trial) uses(f features) bool { return t.features&f != 0 }

func (t *trial) drawClasses() []plan.Class {
	if !t.uses(classes) {
		return nil
	}
	return []plan.Class{
		{Name: "emergency", UpTo: plan.Whole},
		{Name: "call", UpTo: pick[plan.Share](t.rand, 100, 98, 80) * plan.Percent},
		{Name: "tv", UpTo: t.drawLastShare()},
	}
}

func (t *trial) drawLastShare() plan.Share {
	return pick[plan.Share](t.rand, 80, 60, 30) * plan.Percent
}

// protect gives a path other links to move to.
func (t *trial) protect(net *topology.Topology, p *topology.Path) {
	if !t.uses(protection) || t.chance(0.3) {
		return
	}
	for _, l := range t.rand.Perm(len(net.Links))[:1+t.rand.IntN(min(2, len(net.Links)))] {
		p.Protect = append(p.Protect, unit.LinkID(l))
	}
	if !slices.ContainsFunc(p.Links, func(l unit.LinkID) bool { return !slices.Contains(p.Protect, l) }) {
		p.Protect = nil // It would protect nothing.
	}
}

func (t *trial) drawID() string {
	if t.Plan().HasTenants() {
		return t.inSomeTenant()
	}
	return t.lengthen(t.name("id"), call.MaxIDBytes)
}

func (t *trial) lengthen(name string, to int) string {
	if name == "" || !t.uses(longNames) {
		return name
	}
	return name + strings.Repeat("-", to-len(name))
}

// adorn adds the run's features to a Reserve or a Modify.
func (t *trial) adorn(edge unit.NodeID, r *request) {
	if t.uses(groups) && t.chance(0.6) {
		r.Group = t.drawGroup()
		if r.Op == call.Modify && t.chance(0.3) {
			r.Group, r.LeaveGroup = "", true
		}
	}
	if len(t.Plan().Classes) > 0 && r.Op == call.Reserve {
		r.Class = pick(t.rand, "", "tv", "call", "emergency")
	}
	if t.uses(events|longNames|tenants) && r.Op == call.Reserve {
		r.Owner = t.drawOwner()
	}
	r.Wait, r.Selective = t.Plan().Wait, t.Plan().Wait > 0 // The API gives this to a request that states none.
	if t.uses(waits) && t.chance(0.5) {
		r.Wait, r.Selective = t.between(time.Millisecond, 2*time.Second), false
	}
	if t.uses(options) && t.chance(0.5) {
		for range 1 + t.rand.IntN(3) {
			r.Options = append(r.Options, t.drawOption(edge))
		}
	}
}

func (t *trial) drawGroup() string { return pick(t.rand, "channel-1", "channel-2", "channel-3") }

func (t *trial) drawOwner() string {
	return t.lengthen(pick(t.rand, "", "home-1", "home-2"), call.MaxOwnerBytes)
}

func (t *trial) drawOption(edge unit.NodeID) call.Option {
	var route request
	if t.chance(0.4) {
		t.drawRoute(edge, &route)
	}
	o := call.Option{Path: route.Path, Links: route.Links, Rate: t.drawRate()}
	if t.uses(groups) && t.chance(0.3) {
		o.Group = t.drawGroup()
	}
	return o
}

// readEvents has a reader follow an edge's events, and sometimes go over them again.
func (t *trial) readEvents(m *world.Machine) {
	n := t.states[m]
	r := request{Op: call.ListEvents, After: n.cursor, Limit: pick(t.rand, 3, 100, call.MaxPageSize)}
	if t.chance(0.1) {
		r.After = call.EventCursor{}
	}
	if t.uses(waits) && t.chance(0.3) {
		r.Wait = t.between(time.Millisecond, time.Second)
	}
	t.AskOn(m, r, func(a *call.Answer) {
		if a.Outcome == call.OutOfRange {
			n.cursor = call.EventCursor{}
		} else if a.Outcome == call.OK && r.After == n.cursor {
			n.cursor = a.Page.After
		}
	})
}

// cutFibre declares a link down for a while.
func (t *trial) cutFibre() bool {
	link := unit.LinkID(t.rand.IntN(len(t.Plan().Links)))
	if !t.uses(protection) {
		return false
	}
	t.saw(linkDeclaredDown)
	t.Logf("%s is cut", t.Plan().Links[link].Name)
	t.SetLinkDown(link, true)
	t.later(2*t.spell(), func() { t.SetLinkDown(link, false) })
	return true
}

// mendFibres declares every link up that a ledger has as down.
func (t *trial) mendFibres() {
	for id := range t.Plan().Links {
		if link := unit.LinkID(id); t.Books(link).Down {
			t.SetLinkDown(link, false)
		}
	}
}
