package uplink

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestTheFirstCallWaitsForTheDialHoweverLateItComes(t *testing.T) {
	c := &Conn{open: t.Context(), greeted: make(chan struct{})}
	c.watch.owedSince, c.watch.due = time.Now().Add(-2*silentAfter), time.Now()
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

func TestAStallOfThisProcessDoesNotCountAgainstTheServer(t *testing.T) {
	c, pinged := &Conn{open: t.Context(), ready: true}, time.Now().Add(-2*silentAfter)
	c.watch = watch{timer: time.NewTimer(time.Hour), pinged: true, owedSince: pinged, due: pinged.Add(pingAfter)}
	if c.Silent() {
		t.Error("it is silent before the look that is overdue")
	}
	if c.look(); c.Silent() {
		t.Error("it is silent after that look")
	}
}
