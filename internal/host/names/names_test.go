package names

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// network is a mock in fake time. An address answers, refuses or drops packets as its text says.
type network struct {
	mu      sync.Mutex
	answer  []string
	delay   time.Duration
	lookups int
}

type mockConn struct {
	net.Conn
	to string
}

func (mockConn) Close() error { return nil }

func (n *network) set(delay time.Duration, answer ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delay, n.answer = delay, answer
}

func (n *network) lookUp(context.Context, string) ([]string, error) {
	n.mu.Lock()
	delay, answer := n.delay, n.answer
	n.lookups++
	n.mu.Unlock()
	if time.Sleep(delay); answer == nil {
		return nil, errors.New("no such host")
	}
	return answer, nil
}

func connect(ctx context.Context, _, address string) (net.Conn, error) {
	switch {
	case strings.HasPrefix(address, "refuses"):
		return nil, syscall.ECONNREFUSED
	case strings.HasPrefix(address, "drops"):
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return mockConn{to: address}, nil
}

// inFakeTime gives a test a function that dials for up to 2 s, and checks where that led and how long it took.
func inFakeTime(t *testing.T, test func(n *network, expect func(outcome string, took time.Duration))) {
	synctest.Test(t, func(t *testing.T) {
		n := new(network)
		b := book{lookUp: n.lookUp, connect: connect}
		test(n, func(outcome string, took time.Duration) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			began := time.Now()
			var got string
			if c, err := b.dial(ctx, "edge.test:1"); err == nil {
				got = c.(mockConn).to
			} else {
				got = err.Error()
			}
			if !strings.Contains(got, outcome) || time.Since(began) != took {
				t.Errorf("got %q after %v, want %q after %v", got, time.Since(began), outcome, took)
			}
		})
		time.Sleep(time.Minute) // The last lookup ends.
	})
}

func TestALookupOutlivesTheDialThatBeganIt(t *testing.T) {
	inFakeTime(t, func(n *network, expect func(string, time.Duration)) {
		n.set(5*time.Second, "a")
		expect("no name server has answered for edge.test", 2*time.Second)
		expect("no name server has answered for edge.test", 2*time.Second)
		expect("a:1", time.Second)
		if n.lookups != 1 {
			t.Errorf("there were %d lookups", n.lookups)
		}
		expect("a:1", freshWait)
		expect("a:1", 0)
	})
}

func TestTheLastAnswerOutlastsTheNameServers(t *testing.T) {
	inFakeTime(t, func(n *network, expect func(string, time.Duration)) {
		expect("no such host", 0)
		n.set(0, "a")
		expect("a:1", 0)
		n.set(0)
		expect("a:1", 0)
		expect("a:1", 0)
	})
}

func TestANameThatMovesIsFollowed(t *testing.T) {
	inFakeTime(t, func(n *network, expect func(string, time.Duration)) {
		n.set(time.Millisecond, "a")
		expect("a:1", time.Millisecond)
		n.set(time.Millisecond, "b")
		expect("b:1", time.Millisecond)
		n.set(5*time.Second, "c")
		expect("b:1", freshWait)
		time.Sleep(5 * time.Second)
		expect("c:1", freshWait)
	})
}

func TestEachAddressOfANameIsTried(t *testing.T) {
	inFakeTime(t, func(n *network, expect func(string, time.Duration)) {
		n.set(0, "drops", "refuses", "drops", "a")
		expect("a:1", 2*stagger)
		n.set(0, "refuses", "refuses")
		expect("refused", 0)
		n.set(0, "refuses", "drops")
		expect("deadline", 2*time.Second)
	})
}
