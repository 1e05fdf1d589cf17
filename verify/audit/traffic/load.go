// Package traffic drives a cluster through its public API, in an open loop, and records it.
package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"headroom/verify/audit/history"
)

// Load is a running load.
type Load struct {
	ctx     context.Context // ends calls and sessions
	cancel  context.CancelFunc
	start   time.Time
	network history.Network
	access  Access
	conns   map[string]*conn
	doors   map[string][][]*conn // by edge, then for each tenant: the ways in that its sessions have
	dialled []*conn
	workers sync.WaitGroup

	stopping, hinting, shifted atomic.Bool
	bundles                    atomic.Uint64

	mu     sync.Mutex
	record history.Record
	filled [][]history.Op
}

// Start begins the load, at scale times BaseRate. It runs until Stop.
func Start(ctx context.Context, network history.Network, access Access, scale float64, seed uint64) (*Load, error) {
	l := &Load{network: network, access: access, conns: map[string]*conn{}, doors: map[string][][]*conn{}}
	for i := range network.Edges {
		if err := l.connect(i); err != nil {
			return nil, errors.Join(err, l.hangUp())
		}
	}
	l.start = time.Now()
	l.record = history.Record{Network: network, Start: l.start}
	l.ctx, l.cancel = context.WithCancel(ctx)
	for _, c := range l.dialled {
		l.workers.Go(func() { c.keepStream(l.ctx) })
	}
	for i, edge := range network.Edges {
		c := l.conns[edge.ID]
		l.workers.Go(func() { l.arrive(edge.ID, i%3, scale*BaseRate, rand.New(rand.NewPCG(seed, uint64(i)))) })
		l.every(2*time.Second, func() { l.list(c.leading(), history.Everybody, "") })
		if network.UpTo != 0 {
			l.every(time.Second, func() { l.list(c.leading(), history.Everybody, owners[0]) })
			l.workers.Go(func() { l.followEvents(c, history.Everybody, i%2 == 0) })
		}
		if network.Tenants != nil {
			l.readAsTenants(i)
		}
		if edge.Standby != nil {
			l.watchPair(c)
		}
		l.every(200*time.Millisecond, func() { l.askEdge(c) })
	}
	for id, link := range network.Links {
		if link.Baton != nil {
			l.workers.Go(func() { l.passBaton(id, link) })
		}
		l.watchLink(id)
	}
	return l, nil
}

// Now is the time on the record's clock.
func (l *Load) Now() time.Duration { return time.Since(l.start) }

// Shift swaps the demand of each region's busiest and quietest edges.
func (l *Load) Shift() {
	l.shifted.Store(!l.shifted.Load())
	now := l.Now()
	l.NoteFault(history.Fault{Kind: history.Shift, Label: "shift", Start: now, Began: now, Ending: now, Ended: now})
}

// NoteFault adds a fault to the record.
func (l *Load) NoteFault(f history.Fault) {
	l.note(func(r *history.Record) { r.Faults = append(r.Faults, f) })
}

// Stop ends the arrivals, lets the calls under way finish, and returns the record.
func (l *Load) Stop() (*history.Record, error) {
	length := l.Now()
	l.stopping.Store(true)
	l.sleep(time.Second)
	if l.network.UpTo != 0 {
		l.rereadEvents()
	}
	l.cancel()
	l.workers.Wait()
	l.record.Length, l.record.Ops = length, slices.Concat(append(l.filled, l.record.Ops)...)
	return &l.record, l.hangUp()
}

func (l *Load) hangUp() (err error) {
	for _, c := range l.dialled {
		err = errors.Join(err, c.close())
	}
	return err
}

// arrive starts sessions as a Poisson process, whatever became of the earlier ones.
func (l *Load) arrive(edge string, rank int, mean float64, random *rand.Rand) {
	due := 200 * time.Millisecond
	for n := 0; l.sleep(due-l.Now()) && !l.stopping.Load(); n++ {
		c, number := l.door(edge, n)
		s := l.newSession(c, fmt.Sprint("r", number), random.Uint64())
		at := due
		l.workers.Go(func() { s.run(at) })
		weight := 1.5 - float64(rank)/2
		if l.shifted.Load() {
			weight = 2 - weight
		}
		due += time.Duration(random.ExpFloat64() / (mean * weight) * float64(time.Second))
	}
}

func (l *Load) every(gap time.Duration, do func()) {
	l.workers.Go(func() {
		for l.sleep(gap) {
			do()
		}
	})
}

// sleep reports whether the load still runs.
func (l *Load) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-l.ctx.Done():
	}
	return l.ctx.Err() == nil
}

func (l *Load) note(change func(*history.Record)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.record)
}

// noteOp keeps calls in blocks. Growing one slice stalls every caller while it is copied.
func (l *Load) noteOp(op history.Op) {
	l.note(func(r *history.Record) {
		if len(r.Ops) == cap(r.Ops) {
			l.filled, r.Ops = append(l.filled, r.Ops), make([]history.Op, 0, 1024)
		}
		r.Ops = append(r.Ops, op)
	})
}
