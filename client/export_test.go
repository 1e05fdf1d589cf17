package client

import (
	"sync/atomic"
	"time"
)

// Suspendable lets a test say that the client's machine has been suspended for a while. It must come before any session.
func (c *Client) Suspendable() (suspend func(time.Duration)) {
	var total atomic.Int64
	c.renewer.suspended = func() time.Duration { return time.Duration(total.Load()) }
	return func(d time.Duration) { total.Add(int64(d)) }
}
