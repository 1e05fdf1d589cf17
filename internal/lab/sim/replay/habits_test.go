package replay_test

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/sim/replay"
)

func TestEachHabitAvoidsMostFalseRejects(t *testing.T) {
	t.Parallel()
	falseRejects := func(h record.Habits) int64 {
		w, err := scenario.New("rings", scenario.Options{Edges: 16, Rate: 800, Duration: 13 * time.Second, Hold: 16 * time.Second, Seed: 21})
		if err != nil {
			t.Fatal(err)
		}
		res := judge.Judge(play(t, w, replay.Options{Refill: replay.DefaultRefill, ReadBack: true, Habits: h}))
		if !res.Pass || h.Lowest > 0 && res.Habits.Raised.N == 0 {
			t.Errorf("with %+v the judge found %+v, and %+v", h, res.Violations, res.Habits)
		}
		return res.FalseRejects.Whole.All.N
	}
	plain := falseRejects(record.Habits{})
	for _, h := range []record.Habits{{Hint: 30 * time.Millisecond}, {Hint: 300 * time.Millisecond}, {TopologyWait: 50 * time.Millisecond}, {Lowest: 2 * unit.Mbps}} {
		if got := falseRejects(h); 4*got >= plain {
			t.Errorf("with %+v there are %d false rejects, and %d without", h, got, plain)
		}
	}
}
