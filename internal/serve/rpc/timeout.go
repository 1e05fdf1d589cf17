package rpc

import (
	"time"

	"headroom/internal/serve/intake"
)

// A client cancels a call at its deadline, but the reset comes behind a message that was held up on its way.

// startClock counts a grpc-timeout from now. A malformed one is left to the handler of a call that is not gRPC.
func (c *Call) startClock(timeout string) (err error) {
	if timeout == "" {
		return nil
	}
	if c.deadline, err = intake.Deadline(time.Now(), timeout); c.web {
		return nil
	}
	return err
}

func (c *Call) overdue() bool { return !c.deadline.IsZero() && time.Until(c.deadline) <= 0 }
