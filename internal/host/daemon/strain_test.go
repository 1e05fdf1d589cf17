package daemon

import (
	"runtime"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestStrainIsJudgedByTheLastSecondAndTheNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var m strainMeter
	var used time.Duration
	for i, second := range []struct {
		cores    int
		used     time.Duration
		strained bool
	}{
		{1, 120 * time.Millisecond, false},
		{1, 350 * time.Millisecond, true},
		{1, 120 * time.Millisecond, false},
		{2, 350 * time.Millisecond, false},
	} {
		runtime.GOMAXPROCS(second.cores)
		used += second.used
		if got := m.strained(unit.Mono(time.Duration(i+1)*time.Second), func() time.Duration { return used }); got != second.strained {
			t.Errorf("second %d, %+v: strained is %v", i, second, got)
		}
	}
}
