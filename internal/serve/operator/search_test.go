package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/view"
)

func TestASearchFindsALeadThatChangedHandsWhileItRan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		f.seatAll(p)
		members := p.Stewards[0].Founders
		for _, id := range members {
			f.nodes[id].stewards[0] = view.Steward{Voters: members}
		}
		f.nodes[members[2]].dead = true
		time.AfterFunc(time.Millisecond, func() {
			f.nodes[members[1]].Do(func(Core) { f.seat(members[1], view.Steward{Voters: members}) })
		})
		if h := f.nodes[members[0]].gather(t.Context(), p)[0]; h.err != nil || h.from != members[1] {
			t.Errorf("it found node %d: %v", h.from, h.err)
		}
	})
}
