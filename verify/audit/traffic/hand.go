package traffic

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	pb "headroom/api/headroomv1"
	"headroom/verify/audit/history"
)

var mostOfByHand = history.Terms{Path: history.ByHand, Kbps: gbps * 6 / 10}

// WithByHand adds the link ByHand to a network.
func WithByHand(n history.Network) history.Network {
	n.Links[history.ByHand] = history.Link{Capacity: gbps, Thin: true}
	for _, edge := range n.Edges {
		edge.Paths[history.ByHand] = []string{history.ByHand}
	}
	return n
}

// Take reserves 60% of ByHand on an edge, and gives the answer and a way to release it.
func (l *Load) Take(edge, id string, ttl time.Duration) (answer history.Op, release func()) {
	c := caller{l, l.conns[edge], (*conn).unary, id, 5 * time.Second}
	reserve := history.Op{Call: history.Reserve, Asked: mostOfByHand, TTL: ttl}
	for giveUp := l.Now() + 3*time.Second; answer.Outcome != history.Live && l.Now() < giveUp && l.sleep(25*time.Millisecond); {
		answer = c.call(reserve)
	}
	return answer, c.release
}

// Place reserves 1% of ByHand on an edge so many times, and stops at the first that is rejected for half a second.
func (l *Load) Place(edge, prefix string, count int, ttl time.Duration) (ids []string) {
	return l.PlaceIn("", edge, prefix, count, ttl)
}

// PlaceIn is Place for a class.
func (l *Load) PlaceIn(class, edge, prefix string, count int, ttl time.Duration) (ids []string) {
	for n := range count {
		id := fmt.Sprint(prefix, n)
		if !l.insist(edge, id, history.Op{Call: history.Reserve, Asked: history.Terms{Path: history.ByHand, Kbps: gbps / 100}, Tags: history.Tags{Class: class}, TTL: ttl}) {
			break
		}
		ids = append(ids, id)
	}
	return ids
}

// Renew extends the ids all at once, and tries each for half a second.
func (l *Load) Renew(edge string, ids []string, ttl time.Duration) {
	var renewing sync.WaitGroup
	for _, id := range ids {
		renewing.Go(func() { l.insist(edge, id, history.Op{Call: history.Extend, TTL: ttl}) })
	}
	renewing.Wait()
}

func (l *Load) insist(edge, id string, op history.Op) (admitted bool) {
	c := caller{l, l.conns[edge], (*conn).unary, id, 5 * time.Second}
	for range 20 {
		if c.call(op).Outcome == history.Live {
			return true
		}
		l.sleep(25 * time.Millisecond)
	}
	return false
}

// RepeatWaiting asks one edge after another for quota that another has just had, until the load ends. Each
// Reserve waits, and has a repeat that does not right behind it, in the tagged batches of one stream.
func (l *Load) RepeatWaiting() {
	n := 0
	l.every(30*time.Millisecond, func() {
		n++
		to := l.conns[l.network.Edges[n%len(l.network.Edges)].ID]
		c := caller{l, to, (*conn).unary, fmt.Sprint("p", n), time.Second}
		first := history.Op{Call: history.Reserve, Edge: to.edge, ID: c.id, Asked: mostOfByHand, TTL: 2 * time.Second}
		repeat := first
		first.Wait, first.Repeated, repeat.Repeat = UsualWait, true, true
		if !to.up() {
			return
		}
		c.callTagged([]history.Op{first, repeat}, time.Duration(n%4)*time.Millisecond)
		l.sleep(40 * time.Millisecond)
		c.call(history.Op{Call: history.Get})
		l.workers.Go(c.release)
	})
}

// callTagged sends each call in a batch of its own on one new stream, so far apart, and records the answers as they come.
func (c caller) callTagged(ops []history.Op, gap time.Duration) {
	ctx, cancel := context.WithTimeout(c.ctx, c.timeout)
	defer cancel()
	stream, err := c.conn.admission.BatchStream(ctx)
	if err != nil {
		return
	}
	for i := range ops {
		ops[i].Sent, ops[i].Outcome = c.Now(), history.Uncertain
		// A failure shows in Recv.
		_ = stream.Send(&pb.BatchRequest{Tag: new(uint32(i + 1)), Operations: []*pb.Operation{c.request(ops[i])}})
		time.Sleep(gap)
	}
	for range ops {
		response, err := stream.Recv()
		if err != nil {
			break
		}
		op := &ops[response.GetTag()-1]
		op.Done = c.Now()
		c.read(op, response.GetResults()[0], nil)
	}
	for _, op := range ops {
		op.Done = cmp.Or(op.Done, c.Now())
		c.noteOp(op)
	}
}

// ChainWaiting sends one edge after another a batch like those of Chain, until the load ends. Its Reserve
// and its Modify each need quota that another edge has just had, so the calls behind them must wait too.
func (l *Load) ChainWaiting() {
	const wait = 500 * time.Millisecond
	life := wholeLife(
		history.Op{Call: history.Reserve, Asked: mostOfByHand, TTL: 2 * time.Second, Wait: wait},
		history.Op{Call: history.Modify, Asked: history.Terms{Path: history.ByHand, Kbps: gbps * 9 / 10}, Wait: wait},
	)
	n := 0
	l.every(50*time.Millisecond, func() {
		n++
		l.callInOrder(l.conns[l.network.Edges[n%len(l.network.Edges)].ID], fmt.Sprint("w", n), life)
	})
}
