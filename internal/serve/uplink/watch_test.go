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

func TestAnIdleConnectionLearnsThatItsServerIsSilent(t *testing.T) {
	server := new(Server)
	idle, _ := dialScriptOf(t, server)
	<-idle.greeted
	used, s := dialScriptOf(t, server)
	s.start(used)
	for !idle.Silent() {
		if used.Context().Err() != nil {
			t.Fatal("the connection with a call has given up, and the other would still take one")
		}
		time.Sleep(pingAfter)
	}
}
