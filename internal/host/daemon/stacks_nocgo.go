//go:build !cgo

package daemon

// threadStacks is zero, since the runtime's own stacks are small and mappedUnused covers them.
func threadStacks() uint64 { return 0 }
