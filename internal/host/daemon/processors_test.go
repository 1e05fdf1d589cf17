package daemon

import (
	"runtime"
	"runtime/metrics"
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
		p.changing.Wait()
		if got := runtime.GOMAXPROCS(0); got != stage.want {
			t.Fatalf("after %s it has %d, not %d", stage.what, got, stage.want)
		}
	}
}

// Go changes the number only between collections, and a long collection is just what makes a quiet edge busy.
func TestAStepDoesNotWaitForACollectionToGiveItProcessors(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	p, now := newProcessors(0), unit.Mono(0).Add(calmAfter)
	p.used = func() time.Duration { return 0 }
	p.review(now)
	p.changing.Wait()

	type link struct{ next *link }
	var chain *link // It takes tens of milliseconds to follow, however many help.
	for range 4 << 20 {
		chain = &link{chain}
	}
	runtime.GC()
	began, ended := collections()
	go runtime.GC()
	for pauses := began; pauses == began; pauses, _ = collections() {
		runtime.Gosched()
	}
	p.used = func() time.Duration { return loadPeriod }
	p.review(now.Add(loadPeriod))
	if _, done := collections(); done != ended {
		t.Error("the step went on only after the collection")
	}
	if p.changing.Wait(); runtime.GOMAXPROCS(0) != 2 {
		t.Error("the edge did not get its processors")
	}
	runtime.KeepAlive(chain)
}

// collections returns how often the collector has stopped the world, as it does to begin, and how many of its rounds have ended.
func collections() (pauses, ended uint64) {
	samples := []metrics.Sample{{Name: "/sched/pauses/total/gc:seconds"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	for _, count := range samples[0].Value.Float64Histogram().Counts {
		pauses += count
	}
	return pauses, samples[1].Value.Uint64()
}

func TestAStandbyKeepsItsProcessorsOnlyWhileItIsAwaited(t *testing.T) {
	all := false
	p := &processors{used: func() time.Duration { return 0 }, useAll: func(use bool) { all = use }}
	p.one.Store(true)
	now := unit.Mono(0).Add(2 * calmAfter)
	p.keepAll(now)
	p.review(now)
	if p.changing.Wait(); !all {
		t.Error("an idle standby that is awaited has one processor")
	}
	p.review(now.Add(calmAfter))
	if p.changing.Wait(); all {
		t.Error("it has kept them all after that")
	}
}
