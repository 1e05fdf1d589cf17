package operator

import (
	"sync"
	"sync/atomic"
	"time"
)

// cache holds one costly value for clusterMaxAge. Callers that arrive while it is being made wait and share it.
type cache[T any] struct {
	mu    sync.Mutex
	value atomic.Pointer[T]
	begun time.Time
}

// get returns a value whose making began after a time, or with the zero time any that it holds.
func (c *cache[T]) get(after time.Time, produce func() *T) *T {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held := c.value.Load(); held != nil && c.begun.After(after) {
		return held
	}
	c.begun = time.Now()
	made := produce()
	c.value.Store(made)
	time.AfterFunc(clusterMaxAge, func() { c.value.CompareAndSwap(made, nil) })
	return made
}
