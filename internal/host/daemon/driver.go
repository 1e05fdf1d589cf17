package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/bootmark"
	"headroom/internal/host/peer"
	"headroom/internal/host/pki"
	"headroom/internal/host/wal"
	"headroom/internal/serve/metrics"
	"headroom/internal/serve/server"
)

const (
	// stepRequests bounds how long one caller's batch keeps the node from everything else.
	stepRequests = 128

	// stepRounds bounds how often one step feeds the node the messages it sent to itself.
	stepRounds = 8
)

// driver runs a node. Whichever goroutine has an event for the node runs a step, under the
// lock, so nothing is queued or copied on the way in.
type driver struct {
	self      unit.NodeID
	log       *slog.Logger
	binder    *binder
	store     *wal.Store
	transport *peer.Transport
	identity  *pki.Identity
	api       *server.Server
	timings   *metrics.Timings
	pace      diskPace

	plan         atomic.Pointer[plan.Plan]
	newPlan      chan struct{} // The channel is signalled when plan changes.
	newAddresses chan struct{} // So is this, for the listeners.
	unflushed    chan struct{} // The channel is signalled by endSoon.
	closing      chan struct{}
	binding      sync.WaitGroup // It waits for the binder.

	mu         sync.Mutex
	node       *node.Node
	now        unit.Instant // The present step began at this time.
	began      time.Time    // This is the same time, on a clock that is cheaper to read.
	timer      *time.Timer
	due        unit.Mono // The timer is set for this time.
	tickets    tickets
	pair       pairing
	yielder    yielder
	processors *processors // It is nil on a steward machine, whose bursts all of its edges wait for.
	toSelf     []wire.Message
	syncs      bool          // The step has written a frame that is synced at once.
	receiver   peer.Receiver // It is receive.
	delay      *delayLine
	closed     bool
	mark       *bootmark.Mark // Nil if the node has none.
	marked     bool           // The mark was intact when it was last looked at.
	stop       func(error)    // It ends Run with a cause.
}

// exitOnPanic ends the process if a step of the node panics. The node's state can no longer be trusted and
// its lock is still held, so a server that recovered from the panic would leave the edge hanging. Every
// function that calls begin defers it.
func exitOnPanic() {
	if cause := recover(); cause != nil {
		fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", cause, debug.Stack())
		os.Exit(2) // Go gives a panic this status.
	}
}

// begin starts a step.
func (d *driver) begin() {
	d.mu.Lock()
	d.now, d.began = now()
	d.node.Advance(d.now)
}

// end lets out what the step produced, and finishes it.
func (d *driver) end() {
	d.takeHeld()
	due := d.node.Flush()
	for round := 0; len(d.toSelf) > 0; round++ {
		if round == stepRounds {
			due = d.now.Mono
			break
		}
		for i := 0; i < len(d.toSelf); i++ { //nolint:intrange // Receive may append
			d.node.Receive(d.self, d.toSelf[i])
		}
		clear(d.toSelf)
		d.toSelf = d.toSelf[:0]
		due = d.node.Flush()
	}
	due = min(due, d.followPair())
	d.takeCopies()
	if d.processors != nil {
		if d.node.Awaited() {
			d.processors.keepAll(d.now.Mono)
		}
		d.processors.review(d.now.Mono)
	}
	d.identity.CorrectClock(d.node.WallBehind(d.now.Wall))
	d.node.SetWallDisputed(d.identity.ClockDisputed())
	if due != d.due && !d.closed {
		d.due = due
		d.timer.Reset(due.Sub(d.now.Mono))
	}
	if p := d.node.Plan(); p != d.plan.Load() {
		d.setPlan(p)
		signal(d.newPlan)
		signal(d.newAddresses)
	}
	if err := d.node.Superseded(); err != nil {
		d.stop(err)
	}
	d.unlock()
}

func (d *driver) setPlan(p *plan.Plan) {
	d.plan.Store(p)
	d.pair.setPartner(p, d.self)
	d.transport.SetPlan(p)
	d.store.SetLayout(layoutOf(p, d.self))
}

func (d *driver) unlock() {
	d.store.Commit()
	d.timings.Turn(time.Since(d.began))
	d.mu.Unlock()
}

// endSoon leaves the flush until the goroutines that are ready to run have run, so
// that requests and messages which arrived together share one sync and one message to each peer.
func (d *driver) endSoon() {
	d.yielder.offer(d.now.Mono)
	d.unlock()
	signal(d.unflushed)
}

func (d *driver) flushWhenAsked() {
	defer exitOnPanic()
	for {
		select {
		case <-d.unflushed:
		case <-d.closing:
			return
		}
		runtime.Gosched()
		select {
		case <-d.unflushed:
		default:
		}
		d.begin()
		d.end()
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (d *driver) wake() {
	defer exitOnPanic()
	d.begin()
	d.due = unset
	d.yielder.offer(d.now.Mono)
	d.endInput()
}

// unset differs from every time that the node may ask to be woken at.
const unset unit.Mono = -1

func (d *driver) saved(log disk.LogID, frames int) {
	d.committed([]wal.Saved{{Log: log, Frames: frames}})
}

func (d *driver) committed(logs []wal.Saved) {
	defer exitOnPanic()
	d.begin()
	for _, saved := range logs {
		if saved.Log.Kind == disk.Edge {
			d.yielder.unsaved -= saved.Frames
			d.transport.Foreground().End()
		}
		d.node.Saved(saved.Log, saved.Frames)
	}
	d.endInput()
}

func (d *driver) loaded(log disk.LogID, c disk.Contents) {
	d.with(func(n *node.Node) { n.Loaded(log, c) })
}

func (d *driver) with(f func(*node.Node)) {
	defer exitOnPanic()
	d.begin()
	d.node.Stir()
	f(d.node)
	d.end()
}

// close answers whoever still waits. The node may be driven afterwards, but to no effect.
func (d *driver) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	close(d.closing)
	d.timer.Stop()
	d.tickets.answerAll(&stopping)
	d.pair.refuseHeld()
}

var stopping = call.Answer{Outcome: call.Unavailable, Cause: "the edge is shutting down"}

// The methods below are peer.Handler and server.Backend.

func (d *driver) Receive(from unit.NodeID, batch []wire.Message) {
	defer exitOnPanic()
	d.begin()
	d.receive(from, batch)
	d.endSoon()
}

func (d *driver) ServePeer(ctx context.Context, from unit.NodeID, question []byte) ([]byte, error) {
	return d.api.ServePeer(ctx, from, question)
}

func (d *driver) Submit(requests []call.Request, to server.Answerer) {
	defer exitOnPanic()
	for i := 0; i < len(requests); {
		d.begin()
		last := min(i+stepRequests, len(requests))
		d.node.Expect(requests[i:last])
		for ; i < last; i++ {
			switch {
			case d.closed:
				to.Answer(i, &stopping)
			case d.holds():
				d.pair.held = append(d.pair.held, heldRequest{requests[i].Clone(), waiter{to, i}})
			default:
				d.take(&requests[i], waiter{to, i})
			}
		}
		d.endSoon()
	}
}

func (d *driver) take(r *call.Request, w waiter) {
	if kept := d.node.Take(d.tickets.issue(w.to, w.index), r); kept {
		w.to.Waits(w.index)
	}
}

func (d *driver) Do(f func(server.Core)) { d.with(func(n *node.Node) { f(n) }) }

func (d *driver) Self() unit.NodeID { return d.self }

func (d *driver) Plan() *plan.Plan { return d.plan.Load() }

func (d *driver) Call(ctx context.Context, to unit.NodeID, question []byte) ([]byte, error) {
	if to == d.self {
		return d.ServePeer(ctx, to, question)
	}
	return d.transport.Call(ctx, to, question)
}

func (d *driver) SuggestAddresses(addresses map[unit.NodeID]string) {
	d.transport.SuggestAddresses(addresses)
}

func (d *driver) Traffic() server.Traffic {
	t := d.transport.Traffic()
	return server.Traffic{Sent: t.Sent, SentBytes: t.SentBytes, Dropped: t.Dropped, Connections: t.Connections}
}

// effects is the node's env.Env. The node calls it only during a step.
type effects struct{ *driver }

func (e effects) Send(to unit.NodeID, m wire.Message) {
	switch {
	case e.closed:
	case to == e.self:
		e.toSelf = append(e.toSelf, m)
	case e.delay != nil:
		e.delay.add(to, m)
	default:
		e.transport.Send(to, m)
	}
}

func (e effects) Write(log disk.LogID, f disk.Frame) {
	if e.closed {
		return
	}
	if log.Kind == disk.Edge {
		e.yielder.wrote(e.now.Mono)
		e.transport.Foreground().Begin()
	}
	e.syncs = e.syncs || log.Kind == disk.Edge || log.Kind == disk.Replica
	e.store.Write(log, f)
}

func (e effects) Read(log disk.LogID) { e.ReadWindow(log, disk.Everything) }

func (e effects) ReadWindow(log disk.LogID, w disk.Window) {
	if !e.closed {
		e.store.ReadWindow(log, w)
	}
}

func (e effects) Answer(t call.Ticket, a *call.Answer) {
	if !e.closed {
		e.tickets.answer(t, a)
	}
}

// synced takes the news of how long a log's sync took.
func (d *driver) synced(kind disk.Kind, took time.Duration) {
	d.timings.Synced(kind, took)
	d.pace.synced(took)
}
