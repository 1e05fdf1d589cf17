package pair

import (
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/core/edge/durable"
	"headroom/internal/core/edge/store"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Another machine with this one's id can refill the other half, which then speaks as a follower and names no shift.
func TestAHalfsWordThatItHasNoLogLapsesOnceItShowsOne(t *testing.T) {
	const own, others wire.Shift = 1, 3
	log := durable.NewReplayed(store.Memory{}, func() disk.Space { return disk.Space{} })
	s := NewStandby(StandbyConfig{Partner: 1, Shift: own, Shown: new(Shown), Plan: func() *plan.Plan { return new(plan.Plan) }}, log)

	s.Receive(&wire.Mirrored{Shift: others, Heard: own})
	s.Receive(&wire.Mirrored{Shift: others}) // This one was sent first.
	if !s.MayBreak() {
		t.Fatal("it may not break, although the other has no log")
	}
	s.Receive(&wire.Mirrored{Shift: others, End: unit.Mark{Number: 1}, Fit: true})
	if s.MayBreak() {
		t.Error("it may break, although the other has a log now")
	}
}
