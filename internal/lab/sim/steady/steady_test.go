package steady_test

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"

	"headroom/internal/lab/sim/steady"
)

var (
	first = flag.Uint64("steady.seed", 0, "the first seed")
	seeds = flag.Uint64("steady.seeds", 80, "how many seeds to play")
)

func TestUnderAHundredInAMillionSteadyRequestsAreRejected(t *testing.T) {
	var owed, rejected atomic.Int64
	t.Run("seed", func(t *testing.T) {
		for seed := *first; seed < *first+*seeds; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				c := steady.Draw(seed)
				r, err := steady.Play(c)
				if err != nil {
					t.Fatal(err)
				}
				owed.Add(int64(r.Owed))
				if rejected.Add(int64(len(r.Rejects))); len(r.Rejects) > 0 {
					t.Logf("%+v\n%d of %d are rejected, first %+v", c, len(r.Rejects), r.Owed, r.Rejects[0])
				}
			})
		}
	})
	t.Logf("%d of %d are rejected", rejected.Load(), owed.Load())
	if rejected.Load()*1_000_000 >= 100*owed.Load() {
		t.Error("that is too many; -v lists the cases")
	}
}
