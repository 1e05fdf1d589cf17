package operator

import (
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestAStewardThatHasYetToHearOfALowerCapacityShowsNothingAsFrozen(t *testing.T) {
	p := &plan.Plan{Version: 3, Stewards: []plan.Steward{{Name: "s"}}, Links: []plan.Link{{Name: "l", Capacity: 300}}}
	for _, c := range []struct {
		name           string
		books          plan.Version
		link           view.Link
		frozen, excess float64
	}{
		{"one plan behind", 2, view.Link{Capacity: 1000, Quota: 375, Reserved: 100}, 0, 700},
		{"two plans behind", 1, view.Link{Capacity: 300, Quota: 200}, 0, 1},
		{"behind, with a fence and a silent edge", 2, view.Link{Capacity: 1000, Quota: 375, Silent: 75, Fenced: 50}, 125, 700},
		{"refounded", 3, view.Link{Capacity: 300, Quota: 100, Fenced: 200, Unknown: 1}, 201, 1},
	} {
		l := describeLink(p, &view.Steward{Plan: c.books}, c.link)
		if l.FrozenKbps != c.frozen || l.ExcessKbps != c.excess || l.ReservedKbps+l.SlackKbps+l.FrozenKbps+l.PoolKbps != l.CapacityKbps+l.ExcessKbps {
			t.Errorf("%s: %v", c.name, l)
		}
	}
}

func TestAMovedLinkIsDescribedWithAllOfItsHoldersOrNotAtAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		root := p.Links[0].Steward
		deputy, others := unit.StewardID(len(p.Stewards)), outsiders(p)
		p.Stewards = append(p.Stewards, plan.Steward{Name: "deputy", Founders: others[:1]})
		p.Links[0].Blocks = []plan.Block{{Steward: deputy, Sharers: []unit.NodeID{7}}}
		f.seat(p.Stewards[root].Founders[0], view.Steward{Steward: root, Links: []view.Link{{Capacity: 1000, Quota: 500, Blocks: []view.Block{{Steward: deputy, Lent: 500}}}}})
		f.seat(others[0], view.Steward{Steward: deputy, Borrowed: []view.Link{{Holders: []view.Holder{{Node: 7, Quota: 400}}}}})
		ask := func() (*v1.GetLinkResponse, error) {
			return f.nodes[others[1]].GetLink(t.Context(), &v1.GetLinkRequest{Id: "shared"})
		}
		if l, err := ask(); len(l.GetHolders()) != 1 || l.Holders[0].Edge != "e7" {
			t.Fatalf("with both stewards: %v, %v", l, err)
		}
		f.nodes[others[0]].dead = true
		if l, err := ask(); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), `"deputy"`) {
			t.Errorf("without the deputy: %v, %v", l, err)
		}
	})
}
