package traffic

import (
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

	pb "headroom/api/headroomv1"
	"headroom/verify/audit/history"
)

// pair is the highest claim to lead that either half of an edge has made.
type pair struct {
	mu      sync.Mutex
	highest history.Lead
}

// leading is the connection itself, or its twin while that one's half leads.
func (c *conn) leading() *conn {
	if c.pair == nil {
		return c
	}
	c.pair.mu.Lock()
	defer c.pair.mu.Unlock()
	if c.pair.highest.Half == c.twin.half {
		return c.twin
	}
	return c
}

// Halves gives the node that last took the lead of a paired edge, and the other.
func (l *Load) Halves(edge string) (leader, follower string) {
	c := l.conns[edge].leading()
	return c.half, c.twin.half
}

// AwaitPair reports whether an edge says within so long that it is paired. It must say so for half a second, in which it would notice a silent half.
func (l *Load) AwaitPair(edge string, patience time.Duration) (paired bool) {
	from := l.Now()
	for !paired && l.Now() < from+patience && l.sleep(50*time.Millisecond) {
		l.note(func(r *history.Record) {
			since := history.Never
			for _, seen := range r.Edges {
				switch {
				case seen.Edge != edge || seen.Done < from:
				case seen.Paired:
					since = min(since, seen.Done)
					paired = seen.Done > since+500*time.Millisecond
				default:
					since, paired = history.Never, false
				}
			}
		})
	}
	return paired
}

func (l *Load) watchPair(own *conn) {
	for _, c := range []*conn{own, own.twin} {
		l.workers.Go(func() { l.followLead(c) })
		l.every(50*time.Millisecond, func() {
			if c != c.leading() {
				l.list(c, history.Everybody, "")
			}
		})
		l.every(100*time.Millisecond, func() { _, _ = l.askLead(c, nil) }) // A half that is down claims nothing.
		n := 0
		l.every(40*time.Millisecond, func() {
			n++
			s := l.newSession(c, fmt.Sprint("at-", c.half, "-", n), uint64(n))
			l.workers.Go(s.askEitherHalf)
		})
	}
}

func (l *Load) followLead(c *conn) {
	var known *uint64
	for l.ctx.Err() == nil {
		if lead, err := l.askLead(c, known); err == nil {
			known = &lead
		} else {
			l.sleep(10 * time.Millisecond)
		}
	}
}

// askLead notes a half's claim. If one is known, it waits for another.
func (l *Load) askLead(c *conn, known *uint64) (uint64, error) {
	sent := l.Now()
	reply, err := pb.NewDirectoryServiceClient(c.grpc).GetLead(l.ctx, &pb.GetLeadRequest{Known: known}, grpc.WaitForReady(true))
	if err != nil {
		return 0, err
	}
	claim := history.Lead{Half: c.half, Lead: reply.GetLead(), Sent: sent, Done: l.Now()}
	l.note(func(r *history.Record) { r.Leads = append(r.Leads, claim) })
	c.pair.mu.Lock()
	defer c.pair.mu.Unlock()
	if claim.Lead > c.pair.highest.Lead {
		c.pair.highest = claim
	}
	return claim.Lead, nil
}

// askEitherHalf is the life of an id whose calls go to one half first, whether or not that leads, and to the leader if they have no answer at once.
// A deposed leader is so asked for new ids, and about those that the other half has since admitted, extended or released.
func (s *session) askEitherHalf() {
	s.send, s.timeout = (*conn).unary, 20*time.Second
	ask := func(op history.Op) {
		op.Stray = true
		s.workers.Go(func() { s.call(op) })
		s.sleep(s.between(20*time.Millisecond, 600*time.Millisecond))
	}
	reserve := history.Op{Call: history.Reserve, Asked: history.Terms{Path: "wide", Kbps: 100}, TTL: longestTTL / 2}
	ask(reserve)
	for _, op := range []history.Op{reserve, {Call: history.Extend, TTL: longestTTL}, {Call: history.Release}} {
		s.call(op)
		ask(history.Op{Call: history.Get})
	}
}
