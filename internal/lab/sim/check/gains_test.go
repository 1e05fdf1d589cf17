package check

import (
	"testing"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestLostGrantsAreRecoveredOnlyOutOfWhatIsWithheld(t *testing.T) {
	old := page{0, &view.Link{Withheld: 10}, []view.Standing{{Node: 0, Unreported: true}, {Node: 1, Unreported: true}, {Node: 2}}}
	for name, c := range map[string]struct {
		now   view.Link
		gains bool
	}{
		"all of it":              {view.Link{Holders: []view.Holder{{Quota: 10}}}, false},
		"in two charges":         {view.Link{Holders: []view.Holder{{Quota: 5}, {Quota: 5, Fence: true}}}, false},
		"more than that":         {view.Link{Holders: []view.Holder{{Quota: 11}}}, true},
		"what is still withheld": {view.Link{Withheld: 1, Holders: []view.Holder{{Quota: 10}}}, true},
		"the same by two edges":  {view.Link{Holders: []view.Holder{{Quota: 6}, {Node: 1, Quota: 6}}}, true},
		"by one that lost none":  {view.Link{Holders: []view.Holder{{Node: 2, Quota: 1}}}, true},
	} {
		if _, gains := gainer(old, &c.now, func(unit.NodeID) unit.Kbps { return 0 }); gains != c.gains {
			t.Errorf("%s: counted as a gain: %v", name, gains)
		}
	}
}
