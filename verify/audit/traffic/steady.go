package traffic

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"headroom/verify/audit/history"
)

const (
	steadyCapacity = 4 * gbps
	steadyTTL      = 4 * time.Second
)

// Tiered adds the class Middle to an enriched network, and the links Steady and Refuge.
func Tiered(n history.Network) history.Network {
	n.Tiered, n.Protect[history.Steady] = true, []string{history.Refuge}
	for _, link := range []string{history.Steady, history.Refuge} {
		n.Links[link] = history.Link{Capacity: steadyCapacity, Thin: true}
		for _, edge := range n.Edges {
			edge.Paths[link] = []string{link}
		}
	}
	return n
}

// Crowd is steady sessions of one class, which together take so many percent of the link Steady or Refuge.
type Crowd struct {
	Path, Class string
	Percent     history.Kbps
	Edges       []string
	Relayed     bool // Each is a group that lasts by new members, and never renews.
}

// Settle places the crowds. Their sessions renew until they lapse, or the result is called, and none is replaced.
func (l *Load) Settle(name string, crowds ...Crowd) (disperse func()) {
	var placing, staying sync.WaitGroup
	var over atomic.Bool
	for i, crowd := range crowds {
		for n, left := 0, steadyCapacity*crowd.Percent/100; left > 0; n++ {
			to, kbps := l.conns[crowd.Edges[n%len(crowd.Edges)]], min(left, []history.Kbps{2000, 5000, 8000, 15_000, 25_000}[n%5])
			left -= kbps
			c := caller{l, to, (*conn).unary, fmt.Sprint(name, "-", i, "-", n), time.Second}
			placing.Add(1)
			staying.Go(func() {
				l.sleep(steadyTTL / 3 * time.Duration(n%37) / 37)
				reserve := history.Op{Call: history.Reserve, Asked: history.Terms{Path: crowd.Path, Kbps: kbps}, Tags: history.Tags{Class: crowd.Class}, TTL: steadyTTL}
				if crowd.Relayed {
					reserve.Asked.Group = c.id
				}
				l.insist(to.edge, c.id, reserve)
				if placing.Done(); crowd.Relayed {
					c.relayUntil(&over, reserve)
					return
				}
				c.renewUntil(&over)
				c.release()
			})
		}
	}
	placing.Wait()
	return func() { over.Store(true); staying.Wait() }
}

// relayUntil adds a member to a group after each third of its ttl, and leaves them all to expire.
func (c caller) relayUntil(over *atomic.Bool, reserve history.Op) {
	for n := 0; c.sleep(steadyTTL/3) && !over.Load(); n++ {
		c.id = fmt.Sprint(reserve.Asked.Group, "-", n)
		c.call(reserve)
	}
}

// renewUntil extends the id after each third of its ttl, and tries again until it has expired.
func (c caller) renewUntil(over *atomic.Bool) {
	for rest := steadyTTL / 3; c.sleep(rest) && !over.Load(); {
		switch c.call(history.Op{Call: history.Extend, TTL: steadyTTL}).Outcome {
		case history.Live:
			rest = steadyTTL / 3
		case history.NotFound:
			return
		default:
			rest = 200 * time.Millisecond
		}
	}
}
