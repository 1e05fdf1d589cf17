package daemon

import (
	"context"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// ManageMemory gives a service that is no node the memory limit and the collector of one, until ctx ends.
func ManageMemory(ctx context.Context) {
	limitMemory()
	go paceCollector(ctx)
}

// limitMemory returns how many bytes the process may use: the least of the machine's memory, its
// cgroup's limit, its resource limits and GOMEMLIMIT. It also has the collector keep garbage within that.
func limitMemory() int64 {
	given := debug.SetMemoryLimit(-1)
	limit := uint64(given)
	for _, source := range []memlimit.Provider{
		memlimit.FromSystem, memlimit.FromCgroup, resourceLimit(unix.RLIMIT_DATA),
		memlimit.ApplyRatio(resourceLimit(unix.RLIMIT_AS), 1.0/3), // Go reserves far more addresses than it uses.
	} {
		if bytes, err := source(); err == nil { // An error means that this source sets no limit.
			limit = min(limit, bytes)
		}
	}
	debug.SetMemoryLimit(min(given, int64(limit/4*3)))
	return int64(limit)
}

// mappedUnused is how much the runtime maps for threads and its own tables without touching it.
// Resource limits count that, although it takes no memory.
const mappedUnused = 160 << 20

func resourceLimit(resource int) memlimit.Provider {
	return func() (uint64, error) {
		var l unix.Rlimit
		err := unix.Getrlimit(resource, &l)
		return l.Cur - min(mappedUnused+threadStacks(), l.Cur/8*7), err
	}
}
