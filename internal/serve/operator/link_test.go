package operator

import (
	"testing"

	"headroom/internal/core/plan"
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
