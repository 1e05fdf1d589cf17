package edge_test

import (
	"path"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// allocatedBy returns how many bytes the functions of some of the core's packages have allocated, themselves or by a library.
func allocatedBy(packages ...string) map[string]int64 {
	runtime.GC()
	runtime.GC() // The profile is a collection behind.
	n, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, 2*n)
	n, _ = runtime.MemProfile(records, true)
	bytes := map[string]int64{}
	for _, r := range records[:n] {
		for frames, more := runtime.CallersFrames(r.Stack()), true; more; {
			var f runtime.Frame
			if f, more = frames.Next(); strings.HasPrefix(f.Function, "headroom/") && !strings.Contains(f.Function, "/work.") {
				if slices.Contains(packages, path.Base(path.Dir(f.File))) {
					bytes[f.Function] += r.AllocBytes
				}
				break
			}
		}
	}
	return bytes
}

// This counts what the edge and its backups allocate, and not what the simulator does to keep their frames and messages.
func TestStoringAndCopyingABusyLogMakesNoGarbage(t *testing.T) {
	const warmUp, measured, callsPerTurn, mostPerCall = 5000, 2500, 32, 4
	l := newLoaded(t, "", 1000, plain)
	for range warmUp {
		l.turnOver()
	}
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	storage := []string{"commitlog", "durable", "record", "events", "shelf", "backup"}
	before := allocatedBy(storage...)
	for range measured {
		l.turnOver()
	}
	made, sum := allocatedBy(storage...), int64(0)
	for function, bytes := range made {
		if made[function] = bytes - before[function]; made[function] == 0 {
			delete(made, function)
		}
		sum += made[function]
	}
	if sum > mostPerCall*measured*callsPerTurn {
		t.Errorf("%d calls have allocated %d bytes: %v", measured*callsPerTurn, sum, made)
	}
}
