package operator

import (
	"sync"
	"time"
)

// cache holds one costly value for a while. Callers that arrive while it is being made wait
// and share it.
type cache[T any] struct {
	mu    sync.Mutex
	value T
	made  time.Time
}

func (c *cache[T]) get(maxAge time.Duration, produce func() T) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.made.IsZero() || time.Since(c.made) >= maxAge {
		c.value = produce()
		c.made = time.Now()
	}
	return c.value
}
