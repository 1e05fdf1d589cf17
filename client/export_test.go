package client

import (
	"sync/atomic"
	"time"
)

// Suspendable lets a test say that the client's machine has been suspended for a while. It must come before any session.
func (c *Client) Suspendable() (suspend func(time.Duration)) {
	var total atomic.Int64
	c.renewer.lead = func() time.Duration { return time.Duration(total.Load()) }
	return func(d time.Duration) { total.Add(int64(d)) }
}

// Slew says that Go's clock and timers lose so much in each second that they count from now on. It must come before any session.
func (c *Client) Slew(perSecond time.Duration) (lost func() time.Duration) {
	began := time.Now()
	c.renewer.lead = func() time.Duration { return time.Duration(time.Since(began).Seconds() * float64(perSecond)) }
	return c.renewer.lead
}
