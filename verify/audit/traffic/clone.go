package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"headroom/verify/audit/history"
)

// line makes the connections to one edge, wherever it now is.
type line struct {
	mu      sync.Mutex
	address string
	made    []net.Conn
}

func (l *line) dial(ctx context.Context, _ string) (net.Conn, error) {
	l.mu.Lock()
	address := l.address
	l.mu.Unlock()
	made, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if address != l.address {
		_ = made.Close()
		return nil, net.ErrClosed
	}
	l.made = append(l.made, made)
	return made, nil
}

// Redirect breaks the connections to an edge, and makes all later ones to another address.
func (l *Load) Redirect(edge, address string) {
	line := l.conns[edge].line
	line.mu.Lock()
	defer line.mu.Unlock()
	for _, made := range line.made {
		_ = made.Close() // most are closed already
	}
	line.address, line.made = address, nil
}

// AskOriginal sends new ids to the original of a redirected edge until the load ends, as callers
// beyond a partition would. It asks the clone about each one that is admitted.
func (l *Load) AskOriginal(edge string) error {
	clone := l.conns[edge]
	original, err := dial(edge, clone.url, nil, clone.headers)
	if err != nil {
		return err
	}
	original.original = true
	random := rand.New(rand.NewPCG(0, 0))
	l.workers.Go(func() {
		defer original.close() //nolint:errcheck // Nothing depends on it any more.
		for n := 0; l.sleep(time.Second / (2 * BaseRate)); n++ {
			s := l.newSession(original, fmt.Sprint("o", n), random.Uint64())
			s.send, s.timeout = (*conn).unary, 2*time.Second
			l.workers.Go(func() {
				if s.call(s.reserve).Outcome == history.Live {
					caller{l, clone, (*conn).unary, s.id, s.timeout}.call(history.Op{Call: history.Get})
				}
			})
		}
	})
	return nil
}
