package chaos

import (
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
)

// expectRoomForWrongRoutes judges a plan whose detours have settled, by what each running edge really believes.
// If one has quota on another route than its traffic takes, and does not know that, the plan must keep room for it.
func (t *trial) expectRoomForWrongRoutes() {
	p, books := t.Plan(), t.LeadersBooks()
	if placement.SettleDetours(p, books) != p {
		return
	}
	links := map[unit.LinkID]view.Link{}
	for _, b := range books {
		if b == nil || b.Generation > 0 || b.Plan != p.Version { // A refounded steward may have lost its links' states.
			return
		}
		for _, l := range b.Links {
			links[l.Link] = l
		}
	}
	down := func(l unit.LinkID) bool { return links[l].Down }
	for edge := range unit.NodeID(min(len(p.Nodes), len(t.Machines))) {
		n := rig.NodeOn(t.Serving(edge))
		if n == nil || len(p.Nodes[edge].Paths) == 0 || !n.Edge().Ready { // One that starts may have forgotten what it told its stewards.
			continue
		}
		idle := func(l unit.LinkID) bool {
			return !slices.ContainsFunc(links[l].Holders, func(h view.Holder) bool { return h.Node == edge && h.Quota > 0 })
		}
		kept := p.Uncounted(edge, n.Plan().Rank())
		for _, own := range n.Plan().Nodes[edge].Paths {
			i, stays := plan.FindPath(p.Nodes[edge].Paths, own.Name)
			if !stays || len(own.Protect) == 0 {
				continue
			}
			believed, taken := own.Current(func(l unit.LinkID) bool { return t.Share(edge, l).Down }), p.Nodes[edge].Paths[i].Current(down)
			if slices.ContainsFunc(believed, idle) || slices.ContainsFunc(taken, down) {
				continue
			}
			for _, l := range taken {
				if !slices.Contains(believed, l) && kept[l] == 0 {
					t.Check.Fail(check.Overbooked, "n%d books path %s on %v, its traffic takes %v, and no room is kept on %d", edge, own.Name, believed, taken, l)
				}
			}
		}
	}
}

// cutUnheard declares a link of a protected path down in the healed cluster, while its steward's leader cannot reach the path's edge.
// The faults leave few moments at which every steward has a leader and the detours have settled.
func (t *trial) cutUnheard() {
	p := t.Plan()
	for _, edge := range t.Active() {
		i := slices.IndexFunc(p.Nodes[edge].Paths, func(path plan.Path) bool { return len(path.Protect) > 0 })
		if i < 0 || !p.KeepsDetours {
			continue
		}
		link := pick(t.rand, p.Nodes[edge].Paths[i].Links...)
		leader, _, led := t.Leader(p.Links[link].Steward)
		if !led || leader == edge {
			continue
		}
		heal := t.Cut([]unit.NodeID{leader}, []unit.NodeID{edge})
		t.SetLinkDown(link, true)
		for range 6 {
			t.Run(300 * time.Millisecond)
			t.settleDetours()
			t.expectRoomForWrongRoutes()
		}
		heal()
		t.await(patience, "the link's repair", func() string {
			if t.mendFibres(); t.Books(link).Down {
				return "it is down"
			}
			return ""
		})
		t.Run(time.Second)
		return
	}
}

// releaseProtected ends the reservations that may have moved with a cut. The checker counts such a one only on the links that
// its two routes share, so no link can be shown to be full until it has ended. With ordinary terms it expires in time.
func (t *trial) releaseProtected() {
	for _, edge := range t.Active() {
		m, paths := t.Serving(edge), t.Plan().Nodes[edge].Paths
		listed := t.answerTo(m, request{Op: call.List, Limit: call.MaxPageSize})
		if listed.Outcome != call.OK {
			t.Check.Fail(check.Stuck, "%v lists nothing: %+v", m, *listed)
			return
		}
		for _, r := range listed.Page.Reservations {
			if i, named := plan.FindPath(paths, r.Path); named && len(paths[i].Protect) > 0 {
				t.answerTo(m, request{Op: call.Release, ID: r.ID})
			}
		}
	}
}
