package traffic

import (
	"fmt"
	"time"

	"headroom/verify/audit/history"
)

// ByHand is a link that carries only what a script puts on it, and a path of every edge.
const ByHand = "baton-by-hand"

var mostOfByHand = history.Terms{Path: ByHand, Kbps: gbps * 6 / 10}

// WithByHand adds that link to a network.
func WithByHand(n history.Network) history.Network {
	n.Links[ByHand] = history.Link{Capacity: gbps, Thin: true}
	for _, edge := range n.Edges {
		edge.Paths[ByHand] = []string{ByHand}
	}
	return n
}

// Take reserves 60% of ByHand on an edge, and gives the answer and a way to release it.
func (l *Load) Take(edge, id string, ttl time.Duration) (answer history.Op, release func()) {
	c := caller{l, l.conns[edge], l.conns[edge].unary, id, 5 * time.Second}
	reserve := history.Op{Call: history.Reserve, Asked: mostOfByHand, TTL: ttl}
	for giveUp := l.Now() + 3*time.Second; answer.Outcome != history.Live && l.Now() < giveUp && l.sleep(25*time.Millisecond); {
		answer = c.call(reserve)
	}
	return answer, c.release
}

// ChainWaiting sends one edge after another a batch like those of Chain, until the load ends. Its Reserve
// and its Modify each need quota that another edge has just had, so the calls behind them must wait too.
func (l *Load) ChainWaiting() {
	const wait = 500 * time.Millisecond
	life := wholeLife(
		history.Op{Call: history.Reserve, Asked: mostOfByHand, TTL: 2 * time.Second, Wait: wait},
		history.Op{Call: history.Modify, Asked: history.Terms{Path: ByHand, Kbps: gbps * 9 / 10}, Wait: wait},
	)
	n := 0
	l.every(50*time.Millisecond, func() {
		n++
		l.callInOrder(l.conns[l.network.Edges[n%len(l.network.Edges)].ID], fmt.Sprint("w", n), life)
	})
}
