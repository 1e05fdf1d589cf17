package daemon

import (
	"runtime"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestAnEdgeHasAllItsProcessorsOnlyWhileItNeedsThem(t *testing.T) {
	t.Setenv("GOMAXPROCS", "3")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	var now unit.Mono
	var used time.Duration
	p := newProcessors(now)
	p.used = func() time.Duration { return used }
	for _, stage := range []struct {
		what    string
		length  time.Duration
		percent int
		want    int
	}{
		{"a start", calmAfter / 2, 0, 3},
		{"half a core", calmAfter, 50, 1},
		{"a short burst", loadPeriod / 4, 100, 1},
		{"a flood", 2 * loadPeriod, 100, 3},
		{"a lull", calmAfter / 2, 10, 3},
		{"two cores", 2 * calmAfter, 200, 3},
		{"the calm after it", calmAfter + 2*loadPeriod, 10, 1},
	} {
		for end := now.Add(stage.length); now < end; p.review(now) {
			now, used = now.Add(time.Millisecond), used+time.Duration(stage.percent)*time.Millisecond/100
		}
		if got := runtime.GOMAXPROCS(0); got != stage.want {
			t.Fatalf("after %s it has %d, not %d", stage.what, got, stage.want)
		}
	}
}
