package daemon

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestTheHeapsPeakFollowsItsSizeAndItsLoad(t *testing.T) {
	const mebi = 1 << 20
	for _, c := range []struct {
		name                                     string
		live, scanned, stacks, made, least, most uint64 // These are in MiB.
	}{
		{"an edge that has just started", 1, 1, 1, 0, 1, 16},
		{"a stadium's edge", 24, 1, 1, 8, 32, 36},
		{"a hot edge whose tables are growing", 50, 1, 1, 3, 65, 70},
		{"an edge with a busy stream", 50, 1, 1, 20, 140, 160},
		{"an edge at its top rate", 40, 1, 1, 500, 140, 200},
		{"an edge with a million reservations", 200, 1, 1, 8, 210, 230},
		{"an edge with 9,000 links", 65, 15, 1, 1, 90, 100},
		{"an edge with 7,500 connections", 250, 60, 20, 7, 350, 380},
	} {
		if peak := c.live * uint64(100+gcPercent(c.live*mebi, c.scanned*mebi, c.stacks*mebi, c.made*mebi)) / 100; peak < c.least || peak > c.most {
			t.Errorf("the heap of %s peaks at %d MiB", c.name, peak)
		}
	}
}

func TestWhatIsScannedFollowsEachCollection(t *testing.T) {
	const held = 32 << 20
	var scanned atomic.Uint64
	watchScans(t.Context(), &scanned)
	collectUntil := func(what string, done func() bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !done(); runtime.GC() {
			if time.Now().After(deadline) {
				t.Fatalf("%s, %d bytes count as scanned", what, scanned.Load())
			}
		}
	}
	pointers := make([]*byte, held/8)
	collectUntil("with the pointers live", func() bool { return scanned.Load() >= held })
	runtime.KeepAlive(pointers)
	collectUntil("with the pointers dead", func() bool { return scanned.Load() < held })
}
