package quota

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestAMarginKeepsNoMoreThanTheWidestFilmOfALinkThatWasLowered(t *testing.T) {
	const capacity, widest = unit.Gbps, 30 * unit.Mbps
	var m margin
	m.note(0, 5*widest, 5*widest, 10*widest)
	if b, _ := m.band(unit.Mono(time.Minute), capacity/2, capacity, widest, 0, 2); b.least != widest || b.most != widest {
		t.Errorf("the band is %+v", b)
	}
}
