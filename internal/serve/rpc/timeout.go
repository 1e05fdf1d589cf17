package rpc

import (
	"time"

	"headroom/internal/serve/intake"
)

// A client cancels a call at its deadline, but the reset comes behind a message that was held up on its way.

// deadlineAfter counts a grpc-timeout from now. It is zero if there is none.
func deadlineAfter(text string) time.Time {
	timeout, ok := intake.ParseTimeout(text)
	if !ok {
		return time.Time{}
	}
	return time.Now().Add(timeout)
}

func (c *Call) overdue() bool { return !c.deadline.IsZero() && time.Until(c.deadline) <= 0 }
