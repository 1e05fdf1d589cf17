package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

const (
	// takeoverPatience is how long a call waits for either half of a pair to take it.
	takeoverPatience = 2 * time.Second
	// A half that has lost the lead, and has never been heard to claim it, has answerGrace to say so.
	answerGrace = 100 * time.Millisecond
)

// ErrLeadPassed ends a call that one half of a pair had left unanswered when the other took over. It has codes.Unavailable.
var ErrLeadPassed = status.Error(codes.Unavailable, "the other half of the edge's pair has taken over, and the call may have taken effect")

var errLineClosed = status.Error(codes.Canceled, "the client has been closed")

// Line is the way to one edge. If that has a standby, it has a connection to each half of the pair, and gives calls to the one that leads.
// Every Client has one, so only a program that connects by itself needs these methods. journal/following-the-leader.md has the design.
type Line struct {
	connect func(*Node) (*grpc.ClientConn, error)
	learns  bool // No directory lists the halves, so the edge's own word does.
	unnamed bool // The caller's options name no edge,
	vague   bool // nor a subscriber.
	lead    atomic.Pointer[Lead]
	paired  atomic.Bool
	use     use

	mu      sync.Mutex
	halves  []*half   // Empty once it is closed.
	edge    edgeNames // A line that learns its halves is for this edge,
	settled bool      // and that is no guess.
}

// half is an edge's own node or its standby.
type half struct {
	node  *Node
	conn  *grpc.ClientConn
	open  context.Context // It ends when the line drops the half.
	drop  context.CancelFunc
	claim atomic.Pointer[uint64] // This is its last word on its lead, or nil if it does not answer.

	// The line's lock guards these.
	id, url    string    // It has given these as its own,
	edge       edgeNames // and this as its edge.
	refuses    bool      // It will not say whether it leads, as for a wrong token,
	wrongEdge  bool      // or since the client's options name another edge.
	watched    bool
	handedOver bool // It says that the last leader stopped cleanly.
	// These are readings of use.last: when its connection last ended, and when the line ceased to open another.
	lostAfter, leftAfter int64
}

// Lead is the time for which a Line takes one half for the leader.
type Lead struct {
	half      *half
	passed    chan struct{}
	abandoned context.Context
	abandon   context.CancelFunc
}

// Node is the half.
func (l *Lead) Node() *Node { return l.half.node }

// Confirmed reports whether the half says that it leads. Otherwise it is only the best guess.
func (l *Lead) Confirmed() bool { return l.half.claimed() > 0 }

// Context ends once the other half leads, and this one has had its time to answer the calls that it was given.
func (l *Lead) Context() context.Context { return l.abandoned }

func newLine(connect func(*Node) (*grpc.ClientConn, error), learns bool, halves []*Node) (*Line, error) {
	l := &Line{connect: connect, learns: learns, use: use{since: time.Now(), refused: make(chan struct{}, 1)}}
	if err := l.setHalves(halves); err != nil {
		return nil, err
	}
	return l, nil
}

// another returns a line to the same halves, with connections of its own.
func (l *Line) another() (*Line, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.halves) == 0 {
		return nil, errLineClosed
	}
	next, err := newLine(l.connect, l.learns, l.nodes())
	if err == nil {
		next.unnamed, next.vague, next.edge, next.settled = l.unnamed, l.vague, l.edge, l.settled
	}
	return next, err
}

func (l *Line) nodes() (nodes []*Node) {
	for _, h := range l.halves {
		nodes = append(nodes, h.node)
	}
	return nodes
}

// follow takes the halves from a later directory.
func (l *Line) follow(edge *Node) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.halves) == 0 {
		return errLineClosed
	}
	return l.setHalves(edge.Halves())
}

// setHalves keeps the connections that are still good, with their calls. It needs the lock.
func (l *Line) setHalves(nodes []*Node) error {
	var next []*half
	for _, n := range nodes {
		if i := slices.IndexFunc(l.halves, func(h *half) bool { return h.node.IsReachedLike(n) }); i >= 0 {
			next = append(next, l.halves[i])
			continue
		}
		conn, err := l.connect(n)
		if err != nil {
			dropAllBut(l.halves, next)
			return err
		}
		h := &half{node: n, conn: conn, id: n.ID, url: n.URL}
		h.open, h.drop = context.WithCancel(context.Background())
		next = append(next, h)
	}
	dropAllBut(next, l.halves)
	l.halves = next
	l.paired.Store(len(next) > 1)
	l.choose()
	l.startWatching()
	return nil
}

func dropAllBut(kept, halves []*half) {
	for _, h := range halves {
		if !slices.Contains(kept, h) {
			h.drop()
			go h.conn.Close() //nolint:errcheck // It fails only the second time, but may wait for seconds to say goodbye to a dead node.
		}
	}
}

// choose gives the lead to the half with the highest claim. A leader that has been replaced may not know it yet, but
// its claim is the lower. It needs the lock.
func (l *Line) choose() {
	old, best := l.lead.Load(), l.halves[0]
	if old != nil && slices.Contains(l.halves, old.half) {
		best = old.half
	}
	for _, h := range l.halves {
		if !l.isStranger(h) && (l.isStranger(best) || h.claimed() > best.claimed()) {
			best = h
		}
	}
	l.turnTo(best)
}

// tryUnclaimed leaves a half that has missed a call for one that will not say whether it leads. Only the leader
// tells a caller that its token or subscriber is wrong.
func (l *Line) tryUnclaimed(missed *Lead) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lead.Load() != missed || missed.half.claimed() > 0 {
		return
	}
	for _, h := range l.halves {
		if h != missed.half && h.refuses && (!l.isStranger(h) || l.edge == nil && l.isStranger(missed.half)) {
			l.turnTo(h)
			return
		}
	}
}

// turnTo needs the lock.
func (l *Line) turnTo(best *half) {
	old := l.lead.Load()
	if old != nil && old.half == best {
		return
	}
	next := &Lead{half: best, passed: make(chan struct{})}
	next.abandoned, next.abandon = context.WithCancel(context.Background())
	if l.lead.Store(next); old != nil {
		old.pass(best.handedOver)
	}
}

// pass gives a half that runs takeoverPatience to answer its last calls. One that still claims the lead which was taken from it gets no time.
func (l *Lead) pass(handedOver bool) {
	close(l.passed)
	go func() {
		if l.half.claim.Load() == nil && !handedOver {
			time.Sleep(answerGrace)
		}
		if claim := l.half.claim.Load(); handedOver || claim != nil && *claim == 0 {
			time.Sleep(takeoverPatience)
		}
		l.abandon()
	}()
}

// Lead returns the half that the line takes for the leader now.
func (l *Line) Lead() *Lead { return l.lead.Load() }

// Pursue runs an attempt at the half that leads. While that reports that it missed the leader, and so had no effect, Pursue
// runs it again, for as long as a takeover may take.
func (l *Line) Pursue(ctx context.Context, attempt func(*Lead) (missed bool)) {
	l.touch()
	var giveUp <-chan time.Time
	for pause := firstPause; ; pause = min(2*pause, answerGrace) {
		lead := l.lead.Load()
		if missed := attempt(lead); !missed {
			return
		}
		if giveUp == nil {
			giveUp = time.After(takeoverPatience)
		}
		select {
		case <-lead.passed:
		case <-time.After(pause): // The same half may come to lead again.
			l.tryUnclaimed(lead)
		case <-giveUp:
			return
		case <-ctx.Done():
			return
		}
	}
}

// bind returns a call's context, which also ends when the lead is abandoned.
func (l *Lead) bind(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(l.abandoned, func() { cancel(ErrLeadPassed) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// explainEnd takes the outcome of a call whose context is from bind.
func explainEnd(ctx context.Context, err error) error {
	if status.Code(err) == codes.Canceled && errors.Is(context.Cause(ctx), ErrLeadPassed) {
		return ErrLeadPassed
	}
	return err
}

// Invoke implements grpc.ClientConnInterface. It sends a call again only if that cannot have had any effect.
func (l *Line) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	err := l.invoke(ctx, method, request, reply, options)
	if response, ok := reply.(*v1.BatchResponse); ok && err == nil && slices.ContainsFunc(response.Results, missedLeader) {
		batch, _ := request.(*v1.BatchRequest)
		l.finishBatch(ctx, batch, response.Results, options)
	}
	return err
}

func (l *Line) invoke(ctx context.Context, method string, request, reply any, options []grpc.CallOption) (err error) {
	l.Pursue(ctx, func(lead *Lead) bool {
		ctx, named := l.naming(ctx, lead)
		if !l.paired.Load() {
			err = lead.half.conn.Invoke(ctx, method, request, reply, options...)
			l.noteOutcome(err)
			return api.IsNotLeader(err)
		}
		ctx, done := lead.bind(ctx)
		defer done()
		var reached peer.Peer
		err = explainEnd(ctx, lead.half.conn.Invoke(ctx, method, request, reply, append(slices.Clip(options), grpc.Peer(&reached))...))
		return api.IsNotLeader(err) || named && api.IsWrongEdge(err) || status.Code(err) == codes.Unavailable && reached.Addr == nil
	})
	return err
}

// NewStream implements grpc.ClientConnInterface. The stream stays with one half.
func (l *Line) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (stream grpc.ClientStream, err error) {
	l.Pursue(ctx, func(lead *Lead) bool {
		ctx, done := lead.bind(ctx)
		ctx, _ = l.naming(ctx, lead)
		context.AfterFunc(ctx, done)
		context.AfterFunc(ctx, l.Hold())
		ended := func(err error) error {
			if l.noteOutcome(err); api.IsNotLeader(err) {
				l.tryUnclaimed(lead)
			}
			if err = explainEnd(ctx, err); err != nil {
				done()
			}
			return err
		}
		if stream, err = lead.half.conn.NewStream(ctx, desc, method, options...); err != nil {
			err = ended(err)
		} else {
			stream = changedStream{stream, ended}
		}
		return l.paired.Load() && status.Code(err) == codes.Unavailable
	})
	return stream, err
}

// Close ends the line's connections. One that a Fleet gave is the fleet's to close.
func (l *Line) Close() (err error) {
	l.mu.Lock()
	halves := l.halves
	l.halves = nil
	l.mu.Unlock()
	for _, h := range halves {
		h.drop()
		err = errors.Join(err, h.conn.Close())
	}
	return err
}
