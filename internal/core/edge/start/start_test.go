package start

import (
	"math/rand/v2"
	"testing"

	"headroom/internal/core/clock"
	"headroom/internal/core/edge/durable"
	"headroom/internal/core/edge/store"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestTwoBreaksAtOneInstantTakeDifferentNames(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	name := func() unit.IncarnationID {
		m := Machine{
			c:   Config{Clock: clock.New(unit.Instant{Wall: 1.8e18}, 1.8e18, rng), Rand: rng},
			run: wire.Run{ID: unit.RunID(rng.Uint64())},
			out: Outcome{Log: durable.NewReplayed(store.Memory{}, nil)},
		}
		return m.beginIncarnation()
	}
	if first, second := name(), name(); first == second {
		t.Errorf("both are called %d", first)
	}
}
