package operator

import (
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

func TestALinkReadsAsDrainedOnlyIfItWillGoOnFitting(t *testing.T) {
	p := &plan.Plan{Version: 6, Links: []plan.Link{{Name: "core", Capacity: 100}}, Stewards: make([]plan.Steward, 1)}
	for why, c := range map[string]struct {
		version plan.Version
		books   view.Link
		drained bool
	}{
		"it fits":                                 {6, view.Link{Capacity: 100, Quota: 100}, true},
		"more is held":                            {6, view.Link{Capacity: 100, Quota: 60, Fenced: 41}, false},
		"a fence's amount is unknown":             {6, view.Link{Capacity: 100, Fenced: 100, Unknown: 1}, false},
		"the steward has yet to hear of a raise":  {5, view.Link{Capacity: 50}, true},
		"it has yet to hear of a lower capacity":  {5, view.Link{Capacity: 200}, false},
		"it may yet hear of any capacity between": {4, view.Link{Capacity: 50}, false},
	} {
		link := DescribeLinks(p, &view.Steward{Plan: c.version, Links: []view.Link{c.books}})[0]
		if (link.ExcessKbps == 0) != c.drained {
			t.Errorf("%s, and the link reads %v", why, link)
		}
	}
}
