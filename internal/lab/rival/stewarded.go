package rival

import (
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// estimator and allocator are the two halves of a steward's policy, as package policy describes them.
type estimator interface {
	Decide(now unit.Mono, req policy.Request, slack unit.Kbps) policy.Fit
	Admitted(now unit.Mono, req policy.Request)
	Rejected(now unit.Mono, req policy.Request, own, worst policy.Fit, retryAfter time.Duration)
	Freed(now unit.Mono, rate unit.Kbps)
	Advised(now unit.Mono, a policy.Advice, refill time.Duration)
	Review(now unit.Mono, used, slack unit.Kbps) policy.Move
	Signal(now unit.Mono, used unit.Kbps) policy.Signal
	RetryAfter() time.Duration
	PastPromise(used unit.Kbps) bool
}

type allocator interface {
	Hear(now unit.Mono, node unit.NodeID, sig policy.Signal, used, quota unit.Kbps, urgent bool)
	Allocate(now unit.Mono, b policy.Books, sharers int, orders []policy.Order) ([]policy.Order, unit.Mono)
}

// report and statement hold one line for each link with news, as the node's messages do.
type report struct {
	rebalancing
	lines  []reportLine
	sentAt unit.Mono
}

type reportLine struct {
	link           unit.LinkID
	returned, used unit.Kbps
	signal         policy.Signal
	urgent         bool
}

type statement struct {
	rebalancing
	lines   []statementLine
	askedAt unit.Mono // of the report that it answers, or zero
}

type statementLine struct {
	link unit.LinkID
	policy.Order
}

// client is an edge that gets its quota from stewards. Each steward is a single node, where a
// commit is a fixed delay.
type client struct {
	node     *Node
	steward  *steward
	watches  []watch
	dirty    []*share
	wake     unit.Mono
	activity policy.Activity
	past     int // links of the present request that are past the promised fill
	reports  outbox[report]
}

type watch struct {
	estimator
	leader     unit.NodeID
	dirty, owe bool // it needs a Review; it must send a line
	next       unit.Mono
}

func stewarded(newEstimator func(*policy.Activity) estimator, newAllocator func() allocator) func(Config) (sharing, error) {
	return func(config Config) (sharing, error) {
		return func(n *Node) mover {
			c := &client{node: n, steward: newSteward(n, config.Commit, newAllocator), wake: unit.Never}
			for _, s := range n.shares {
				c.watches = append(c.watches, watch{estimator: newEstimator(&c.activity), leader: leaderOf(n, s.link), owe: true})
				c.touch(s)
			}
			return c
		}, nil
	}
}

func leaderOf(n *Node, link unit.LinkID) unit.NodeID {
	return n.plan.Stewards[n.plan.Links[link].Steward].Founders[0]
}

func (c *client) touch(s *share) *watch {
	w := &c.watches[s.index]
	if !w.dirty {
		w.dirty, c.dirty = true, append(c.dirty, s)
	}
	return w
}

func (c *client) touchAll() {
	for _, s := range c.node.shares {
		c.touch(s)
	}
}

func (c *client) begin(route []*share) {
	if c.activity.Request(c.node.now.Mono) {
		c.touchAll()
	}
	c.past = 0
	for _, s := range route {
		if c.watches[s.index].PastPromise(s.used) {
			c.past++
		}
	}
}

func (c *client) decide(s *share, req policy.Request) (policy.Fit, time.Duration) {
	w := &c.watches[s.index]
	req.Contested = c.past > 1 || c.past == 1 && !w.PastPromise(s.used)
	return w.Decide(c.node.now.Mono, req, s.slack()), w.RetryAfter()
}

func (c *client) rejected(s *share, req policy.Request, own, worst policy.Fit, retryAfter time.Duration) {
	c.touch(s).Rejected(c.node.now.Mono, req, own, worst, retryAfter)
}

func (c *client) admitted(s *share, req policy.Request) { c.touch(s).Admitted(c.node.now.Mono, req) }
func (c *client) freed(s *share, rate unit.Kbps)        { c.touch(s).Freed(c.node.now.Mono, rate) }

func (c *client) receive(from unit.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *report:
		c.steward.hear(from, m)
	case *statement:
		var refill time.Duration
		if m.askedAt != 0 {
			refill = c.node.now.Mono.Sub(m.askedAt)
		}
		for _, line := range m.lines {
			s := c.node.byLink[line.link]
			c.node.move(s, line.Grant)
			w := c.touch(s)
			w.Advised(c.node.now.Mono, line.Advice, refill)
			w.owe = w.owe || line.Send == policy.Urgent
		}
	}
}

func (c *client) flush() unit.Mono {
	now := c.node.now.Mono
	changed, lullAt := c.activity.Review(now)
	if changed {
		c.touchAll()
	}
	if now >= c.wake {
		c.wake = unit.Never
		for _, s := range c.node.shares {
			if next := c.watches[s.index].next; next <= now {
				c.touch(s)
			} else {
				c.wake = min(c.wake, next)
			}
		}
	}
	for _, s := range c.dirty {
		w := &c.watches[s.index]
		move := w.Review(now, s.used, s.slack())
		c.node.move(s, -move.Return)
		if move.Send != policy.Silent || w.owe {
			r := c.reports.to(w.leader)
			r.sentAt = now
			r.lines = append(r.lines, reportLine{s.link, move.Return, s.used, w.Signal(now, s.used), move.Send == policy.Urgent})
		}
		w.dirty, w.owe, w.next = false, false, move.Next
		c.wake = min(c.wake, move.Next)
	}
	c.dirty = c.dirty[:0]
	c.reports.drain(func(to unit.NodeID, r *report) { c.node.env.Send(to, r) })
	return min(c.wake, lullAt, c.steward.flush())
}

// outbox gathers one message for each peer.
type outbox[M any] struct {
	peers    []unit.NodeID
	messages map[unit.NodeID]*M
}

func (o *outbox[M]) to(peer unit.NodeID) *M {
	if o.messages == nil {
		o.messages = map[unit.NodeID]*M{}
	}
	if o.messages[peer] == nil {
		o.peers, o.messages[peer] = append(o.peers, peer), new(M)
	}
	return o.messages[peer]
}

func (o *outbox[M]) drain(send func(unit.NodeID, *M)) {
	for _, peer := range o.peers {
		send(peer, o.messages[peer])
		delete(o.messages, peer)
	}
	o.peers = o.peers[:0]
}
