package quota

import (
	"testing"

	"headroom/internal/core/unit"
)

func TestAClassSpendsOnlyItsOwnStandbyOfAForecast(t *testing.T) {
	for forecast, wants := range map[bool][]unit.Kbps{false: {300, 200, 0}, true: {100, 200, 0}} {
		link := &Share{forecast: forecast, band: 100, holding: holding{granted: 300}}
		link.Of, link.nest = link, []*Share{link, {Of: link, Rank: 1, band: 200}, {Of: link, Rank: 2}}
		link.KeepStandby()
		for rank, want := range wants {
			if got := link.standbyFor(rank); got != want {
				t.Errorf("with forecast %v, class %d may use %d kbps of the standby, and not %d", forecast, rank, got, want)
			}
		}
	}
}
