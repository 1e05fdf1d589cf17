package placement_test

import (
	"fmt"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// An edge holds 80 of its uplink, and 50 of the last link of each of three paths. All are rerouted over one link, and the first over another too.
func TestPathsThatShareALinkKeepNoMoreRoomThanItsCharge(t *testing.T) {
	const up, forAll, forFirst, firstLast unit.LinkID = 0, 1, 2, 3
	planOf := func(version plan.Version, features plan.Features, added ...unit.LinkID) *plan.Plan {
		p := &plan.Plan{Version: version, Features: features, Stewards: make([]plan.Steward, 2), Nodes: make([]plan.Node, 1)}
		p.Links = []plan.Link{{Capacity: 100, Steward: 1}, {Capacity: 900}, {Capacity: 900}, {Capacity: 100}, {Capacity: 100}, {Capacity: 100}}
		for i := range unit.LinkID(3) {
			p.Nodes[0].Paths = append(p.Nodes[0].Paths, plan.Path{Name: fmt.Sprint(i), Links: append([]unit.LinkID{up, firstLast + i}, added...)})
			added = added[:min(len(added), 1)]
		}
		return p
	}
	holds := func(link unit.LinkID, kbps unit.Kbps) view.Link {
		return view.Link{Link: link, Holders: []view.Holder{{Quota: kbps}}}
	}
	uplink := func(version plan.Version) *view.Steward {
		return &view.Steward{Plan: version, Links: []view.Link{holds(up, 80)}}
	}
	ends := &view.Steward{Plan: 2, Links: []view.Link{holds(firstLast, 50), holds(firstLast+1, 50), holds(firstLast+2, 50)}}
	for features, together := range map[plan.Features]unit.Kbps{plan.GrowthFeatures: 150, plan.MendedFeatures: 80} {
		p := planOf(2, features, forAll, forFirst)
		placement.CopyCharges(planOf(1, features), p, placement.Books{ends, uplink(1)})
		for _, step := range []struct {
			when   string
			uplink *view.Steward
			want   unit.Kbps
		}{{"may still grant", uplink(1), 150}, {"has the detour", uplink(2), together}, {"is silent", nil, together}} {
			p = placement.SettleDetours(p, placement.Books{ends, step.uplink})
			if kept := p.UncountedAtWorst(0, plan.Rank{}); kept[forAll] != step.want || kept[forFirst] != 50 {
				t.Errorf("at feature version %d, when the uplink's steward %s, %v is kept", features, step.when, kept)
			}
		}
	}
}
