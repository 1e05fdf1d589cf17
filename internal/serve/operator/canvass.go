package operator

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/peer"
)

const (
	askTimeout = 1500 * time.Millisecond // It allows for a first connection across a wide network.
	// unheardTimeout is short, because every look at a cluster with a dead edge waits for it.
	unheardTimeout = askTimeout / 2

	// A question to one of many nodes takes a turn, and keeps it until it is answered or for waveDelay. All of a
	// node's callers share the turns, so silent nodes never leave more than ten questions open for each.
	waveDelay       = 150 * time.Millisecond
	turnsOnAnEdge   = 32
	turnsOnAMachine = 64 // That many in each waveDelay are about as many handshakes as one core makes.
)

// heard is one node's reply, or its failure.
type heard struct {
	from unit.NodeID
	reply
	err error
}

// isOtherRelease reports whether the node runs and is in reach, but cannot be understood.
func (h *heard) isOtherRelease() bool { return errors.Is(h.err, peer.ErrOtherRelease) }

// presence is what asking a node has shown.
type presence uint8

const (
	unasked  presence = iota // Nothing is known of the node, which may be well.
	awaited                  // It has not had its time to answer yet.
	answered                 // It runs.
	mute                     // It had its whole time, or its address turned the question away.
)

// canvass puts one question to many nodes, each at most once, in the order in which they are wanted.
// One goroutine uses it.
type canvass struct {
	s        *Service
	p        *plan.Plan
	question question
	patience time.Duration // Each node has this long.
	budget   int           // It may ask so many more nodes.

	queue    []unit.NodeID
	presence []presence
	open     int
	replies  chan heard
}

func (s *Service) newCanvass(p *plan.Plan, q question, budget int) *canvass {
	return &canvass{s: s, p: p, question: q, patience: askTimeout, budget: budget, presence: make([]presence, len(p.Nodes)), replies: make(chan heard)}
}

func (c *canvass) mayAsk(id unit.NodeID) bool {
	return int(id) < len(c.presence) && c.presence[id] == unasked && c.p.Nodes[id].State != plan.Retired
}

// turns returns the channel on which to take a turn for askNext, or nil if nobody is left to ask.
func (c *canvass) turns() chan<- struct{} {
	for len(c.queue) > 0 && !c.mayAsk(c.queue[0]) {
		c.queue = c.queue[1:]
	}
	if len(c.queue) == 0 || c.budget == 0 {
		return nil
	}
	return c.s.turns
}

func (c *canvass) askNext(ctx context.Context) {
	id, patience := c.queue[0], c.patience
	c.presence[id] = awaited
	c.budget--
	c.open++
	go func() {
		endTurn := sync.OnceFunc(func() { <-c.s.turns })
		defer time.AfterFunc(waveDelay, endTurn).Stop()
		r, err := c.s.askWithin(ctx, patience, id, c.question)
		endTurn()
		deliver(ctx, c.replies, heard{id, r, err})
	}()
}

// deliver drops a reply once nobody waits for it. A question that was cut short says nothing of its node.
func deliver[T any](ctx context.Context, to chan<- T, reply T) {
	if ctx.Err() != nil {
		return
	}
	select {
	case to <- reply:
	case <-ctx.Done():
	}
}

func (c *canvass) note(h heard) {
	c.open--
	if c.presence[h.from] = answered; h.err != nil {
		c.presence[h.from] = mute
	}
}

// askAll puts a question to every node, and fails unless each has had its time. It opens a connection
// to each, so it is only for rare admin calls.
func (s *Service) askAll(ctx context.Context, q question) ([]heard, error) {
	p := s.node.Plan()
	if s.leavesToMachines(p) {
		return nil, s.errNoMachine(p)
	}
	return s.askEach(ctx, p, p.Unretired(), q)
}

// askEach returns the replies in the order of the nodes, which are all different and not retired.
func (s *Service) askEach(ctx context.Context, p *plan.Plan, nodes []unit.NodeID, q question) ([]heard, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, replies := s.newCanvass(p, q, len(nodes)), map[unit.NodeID]heard{}
	c.queue = nodes
	for turns := c.turns(); turns != nil || c.open > 0; turns = c.turns() {
		select {
		case turns <- struct{}{}:
			c.askNext(ctx)
		case h := <-c.replies:
			c.note(h)
			replies[h.from] = h
		case <-ctx.Done():
			return nil, errOutOfTime(len(nodes)-len(replies), len(nodes))
		}
	}
	all := make([]heard, len(nodes))
	for i, id := range nodes {
		all[i] = replies[id]
	}
	return all, nil
}

// mixed reorders nodes so that any first part of them stands for all. The order is the same each time, so that
// a page which keeps asking does not come to hold a connection to every node.
func mixed(nodes []unit.NodeID) []unit.NodeID {
	rand.New(rand.NewPCG(0, 0)).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}
