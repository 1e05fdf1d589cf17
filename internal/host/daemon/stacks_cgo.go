//go:build cgo

package daemon

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// threadStacks is what the C library maps for threads in a build with cgo. Each gets a stack as large as the main one may grow.
func threadStacks() uint64 {
	const (
		blocked    = 8       // About so many threads wait in system calls, beside those that run.
		usualStack = 8 << 20 // It stands in for a stack that has no limit.
	)
	var stack unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_STACK, &stack) != nil || stack.Cur == unix.RLIM_INFINITY {
		stack.Cur = usualStack
	}
	return stack.Cur * uint64(runtime.GOMAXPROCS(0)+blocked)
}
