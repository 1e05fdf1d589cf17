package uplink

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestTheFirstCallWaitsForTheDialHoweverLateItComes(t *testing.T) {
	c := &Conn{open: t.Context(), greeted: make(chan struct{})}
	c.watch.owedSince = time.Now().Add(-2 * silentAfter)
	ended, end := context.WithCancel(t.Context())
	end()
	if err := c.await(ended); !errors.Is(err, context.Canceled) {
		t.Errorf("the first call gave %v, and did not wait", err)
	}
	if err := c.await(ended); !errors.Is(err, ErrSilent) {
		t.Errorf("the second call gave %v", err)
	}
}
