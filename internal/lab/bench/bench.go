// Package bench replays a workload against real edge processes, open loop, and records what
// its clients sent and got back. Package judge says what the record means.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"headroom/client"
	"headroom/internal/core/unit"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/report"
	"headroom/internal/lab/workload"
)

// Config says what to replay, and against what.
type Config struct {
	Workload  *workload.Workload
	Addresses map[string]string // each edge's API, by its id
	Client    client.Options
	Transport Transport
	Ensure    bool // The clients admit and renew with Ensure.
	Retries   record.RetryMode
	Wait      time.Duration // see record.Header
	record.Habits

	// Only lists the edges whose clients run here. Nil means all.
	Only []unit.NodeID

	// Fault applies one of the workload's events. If it is nil, faults are left out.
	Fault func(context.Context, workload.Event) error

	// OwnEdges says that this part runs its edges. Fault then does only their share of an event,
	// and one that is not ready after ReadyWait is used as it is.
	OwnEdges bool

	// FollowEvents has the clients read every event, for the judge to set beside the answers. A fibre cut has them do so anyway.
	FollowEvents bool

	// CheckLinks compares the edges' links with the workload's, for a cluster that was not made from it.
	CheckLinks bool

	// ReadyWait is how long the edges have to become ready. Zero means DefaultReadyWait.
	ReadyWait time.Duration

	// TraceOver, if set, is called when nothing more is being timed.
	TraceOver func()

	// Sample is the time between readings of each edge's metrics.
	Sample time.Duration

	Progress io.Writer
}

// Bench is one run. Call Place, Replay and, unless the cluster is thrown away, Clear.
type Bench struct {
	cfg     Config
	ids     idMaker
	edges   []*edge // nil for those whose clients run elsewhere
	mine    []*edge
	onFocus []bool // by path
	cancel  context.CancelFunc

	// Instants are counted from zero, and stated expiries from rec.Start. Both move once, when
	// Replay learns the start time.
	zero time.Time

	mu  sync.Mutex // guards rec, the pacer and the edges once Replay has begun
	rec record.Record
	pacer
	meter    meter
	refusals *judge.Refusals
	wantRead chan *edge // has room for every edge
}

// edge is the client of one edge, or of a steward machine, of which it only reads the state.
type edge struct {
	*endpoint
	id       unit.NodeID
	name     string
	requests []uint32 // its rows, standing ones first
	follower

	owed    []uint32 // releases that failed, and wait for the edge to answer again
	probing bool     // one of them is scheduled to find out
	failing bool     // its last call got no answer
	reading bool     // a read-back is under way
	reread  bool     // and another is wanted after it
}

// New reads the workload's rows and prepares the connections.
func New(ctx context.Context, cfg Config) (*Bench, error) {
	w := cfg.Workload
	if w.Duration > record.MaxDuration || w.Size.Rows() > record.MaxRows {
		return nil, fmt.Errorf("a run is limited to %v and %d rows", record.MaxDuration, record.MaxRows)
	}
	if w.Largest > math.MaxUint32 {
		return nil, fmt.Errorf("the trace asks for %d kbps, and the API takes at most %d", w.Largest, uint32(math.MaxUint32))
	}
	// Connections outlive ctx, so that Clear works after an interrupt.
	connCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	b := &Bench{cfg: cfg, ids: newIDMaker(), edges: make([]*edge, len(w.Topology.Nodes())), cancel: cancel, zero: time.Now()}
	b.rec.Header = record.HeaderOf(w)
	b.rec.Source, b.rec.Retries, b.rec.ReadBack = "real processes, transport "+string(cfg.Transport), cfg.Retries, true
	b.rec.Wait, b.rec.Habits, b.refusals = cfg.Wait, cfg.Habits, judge.NewRefusals(&b.rec.Network)
	err := b.connect(connCtx)
	if err == nil {
		err = b.loadRows(ctx)
	}
	if err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

func (b *Bench) connect(ctx context.Context) error {
	for i, e := range b.rec.Network.Edges {
		id := unit.NodeID(i)
		if b.cfg.Only != nil && !slices.Contains(b.cfg.Only, id) {
			continue
		}
		address := b.cfg.Addresses[e.Name]
		if address == "" {
			return fmt.Errorf("the cluster has no api address for %s, which the workload has", e.Name)
		}
		options := b.cfg.Client
		if other := e.Partner; other != nil && *other > id { // A standby's own endpoint only reads its status and its metrics.
			options.Standby = b.cfg.Addresses[b.rec.Network.Edges[*other].Name]
		}
		point, err := dial(ctx, address, b.cfg.Transport, options)
		if err != nil {
			return err
		}
		b.edges[i] = &edge{endpoint: point, id: id, name: e.Name}
		b.mine = append(b.mine, b.edges[i])
	}
	return nil
}

func (b *Bench) followsEvents() bool { return b.cfg.FollowEvents || b.cfg.Workload.CutsFibre() }

func (b *Bench) loadRows(ctx context.Context) error {
	w, net := b.cfg.Workload, &b.rec.Network
	// Finding the focus takes every edge's rows, so that all parts find the same.
	rows, err := w.OpenEdges(func(e unit.NodeID) bool { return w.Focus == nil || b.edges[e] != nil })
	if err != nil {
		return err
	}
	defer rows.Close()
	if b.whole() {
		b.rec.Requests = make([]record.Request, 0, w.Size.Rows()*21/20)
	}
	demand := judge.NewDemand(net)
	for row, ok := rows.Next(); ok && ctx.Err() == nil; row, ok = rows.Next() {
		r := net.Request(row)
		demand.Add(&r)
		if e := b.edges[row.Edge]; e != nil {
			e.requests = append(e.requests, uint32(len(b.rec.Requests)))
			b.rec.Requests = append(b.rec.Requests, r)
		}
	}
	demand.Focus(&b.rec.Header)
	focus, _ := net.FindLink(b.rec.Focus)
	for _, p := range net.Paths {
		b.onFocus = append(b.onFocus, p.Crosses(focus))
	}
	b.rec.Parts = []record.Part{{Edges: b.cfg.Only, Planned: len(b.rec.Requests)}}
	return errors.Join(rows.Err(), ctx.Err())
}

// Close drops the connections.
func (b *Bench) Close() {
	b.cancel()
	for _, e := range b.mine {
		e.close()
	}
}

// Replay runs the trace from a start time, reads the reservations back, and returns the
// record. The start is given on this process's monotonic clock and on the common calendar.
func (b *Bench) Replay(ctx context.Context, start time.Time, calendar unit.Time) (*record.Record, error) {
	// A slightly late start shows as latency. A very late one would make the figures nonsense.
	if late := time.Since(start); late > patience {
		return nil, fmt.Errorf("the start time passed %v before the standing reservations were placed", late.Round(time.Millisecond))
	}
	// On a core shared with an edge, every collection is latency. This makes them rare.
	ballast := make([]byte, 64<<20)
	defer runtime.KeepAlive(ballast)
	// Growing this amid the read-back that follows a fault would hold up the load.
	b.rec.Reads = slices.Grow(b.rec.Reads, len(b.rec.Requests)*b.readsExpected())
	runtime.GC()

	b.moveZero(start, calendar)
	restore := b.narrow()
	err := b.play(ctx)
	if restore(); err != nil {
		return nil, err
	}
	if b.cfg.TraceOver != nil {
		b.cfg.TraceOver()
	}
	if b.followsEvents() {
		b.finishFollowing(ctx)
	}
	b.say("Reading back %s ids", report.Count(len(b.rec.Requests)))
	b.rec.Reads = slices.Grow(b.rec.Reads, len(b.rec.Requests))
	began := time.Now()
	b.eachEdge(func(e *edge) { b.readBack(ctx, e, atOnce) })
	b.say("Read back in %.1f s", time.Since(began).Seconds())
	return &b.rec, ctx.Err()
}

// narrow keeps a part with a light load to one thread, until restore is called. With more, each
// request wakes a second thread to look for work, on a core that an edge could have used.
func (b *Bench) narrow() (restore func()) {
	const light = 10_000 // rows in the busiest second; one thread sends several times as many
	if b.whole() && !b.cfg.OwnEdges {
		return func() {}
	}
	var second time.Duration
	rows := 0
	for i := range b.rec.Requests {
		r := &b.rec.Requests[i]
		if due := r.Due.Truncate(time.Second); due != second {
			second, rows = due, 0
		}
		if !r.Standing() {
			rows++
		}
		if rows > light {
			return func() {}
		}
	}
	runtime.GOMAXPROCS(1)
	return runtime.SetDefaultGOMAXPROCS
}

func (b *Bench) moveZero(start time.Time, calendar unit.Time) {
	by := start.Sub(b.zero)
	move := func(t *time.Duration, by time.Duration) {
		if *t != record.Never {
			*t -= by
		}
	}
	for i := range b.rec.Requests {
		r := &b.rec.Requests[i]
		move(&r.Sent, by)
		move(&r.Answered, by)
		move(&r.Admitted, by)
		move(&r.Expires, calendar.Sub(b.rec.Start))
	}
	b.zero, b.rec.Start = start, calendar
}

func (b *Bench) now() time.Duration { return time.Since(b.zero) }

func (b *Bench) whole() bool { return len(b.mine) == len(b.edges) }

// leads reports whether this part does what only one part should. The last edge is taken
// for that because it is seldom a busy one.
func (b *Bench) leads() bool { return b.edges[len(b.cfg.Workload.Topology.Edges)-1] != nil }

func (b *Bench) edgeOf(r *record.Request) *edge { return b.edges[b.rec.Network.Paths[r.Path].Edge] }

func (b *Bench) eachEdge(do func(*edge)) {
	var wg sync.WaitGroup
	for _, e := range b.mine {
		wg.Go(func() { do(e) })
	}
	wg.Wait()
}

func (b *Bench) say(format string, args ...any) { fmt.Fprintf(b.cfg.Progress, format+"\n", args...) }
