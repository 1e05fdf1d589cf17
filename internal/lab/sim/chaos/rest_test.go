package chaos

import (
	"fmt"
	"sync/atomic"
	"testing"
)

func TestWhatARoutineStepPassesOverHasNothingToDo(t *testing.T) {
	const first, seeds = 5000, 40
	var audited atomic.Uint64
	t.Cleanup(func() {
		if audited.Load() < 100*seeds {
			t.Errorf("only %d steps were routine", audited.Load())
		}
	})
	for seed := uint64(first); seed < first+seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			trial := newTrial(seed, nil)
			trial.AuditRests = true
			if v := trial.Play(trial.script); v != nil {
				t.Error(v)
			}
			audited.Add(trial.RestsAudited)
		})
	}
}
