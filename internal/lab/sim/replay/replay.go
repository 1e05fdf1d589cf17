// Package replay plays a workload on a simulated cluster and returns what its clients saw,
// as package bench does on real processes.
package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/sim/world"
	"headroom/internal/lab/workload"
)

// The range of Options.Refill, and its usual value.
const (
	MinRefill     = 100 * time.Microsecond
	DefaultRefill = 10 * time.Millisecond
	MaxRefill     = 2 * time.Second
)

// Options say how a workload is played.
type Options struct {
	Policy string // one of Policies; empty means Shipped
	// Refill is the time from an edge's ask to its grant on a quiet system: four hops and a sync.
	Refill  time.Duration
	Seed    uint64 // of the delays and the nodes' own choices
	Retries record.RetryMode
	Wait    time.Duration // see record.Header
	record.Habits
	ReadBack bool // read every admitted reservation at the end
	// Progress, if set, is told how many rows have been sent.
	Progress func(rows int)
}

// Check finds an option that is out of range.
func (o Options) Check() error {
	if o.Refill < MinRefill || o.Refill > MaxRefill {
		return fmt.Errorf("a refill must take from %v to %v", MinRefill, MaxRefill)
	}
	if !slices.Contains(Policies(), policyName(o.Policy)) {
		return fmt.Errorf("unknown policy %.40q; the policies are %s", o.Policy, strings.Join(Policies(), ", "))
	}
	return nil
}

const (
	startLimit = time.Minute
	rest       = time.Second     // between the last standing reservation and the clock's zero
	drain      = 2 * time.Second // for answers, after the last row
)

// edgeProcess is what the shipped node and its rivals have in common.
type edgeProcess interface {
	world.Process
	Edge() view.Edge
}

// player is one run.
type player struct {
	*world.World
	options Options
	plan    *plan.Plan
	rec     *record.Record
	zero    time.Duration // the true time of the record's zero; zero itself until that is known
	err     error

	clients
	faults
}

// Run plays a workload to its end.
func Run(ctx context.Context, w *workload.Workload, o Options) (*record.Record, error) {
	if err := o.Check(); err != nil {
		return nil, err
	}
	if w.Duration > record.MaxDuration || w.Size.Rows() > record.MaxRows {
		return nil, fmt.Errorf("a run is limited to %v and %d rows", record.MaxDuration, record.MaxRows)
	}
	p := &player{options: o, plan: placement.Found(w.Topology, "simulated"), rec: &record.Record{Header: record.HeaderOf(w)}}
	if err := errors.Join(p.build(w), p.chooseFocus(w)); err != nil {
		return nil, err
	}
	rows, err := w.Open()
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	p.rec.Requests = make([]record.Request, 0, w.Size.Rows()+w.Size.Rows()/20)
	if err := p.start(); err != nil {
		return nil, err
	}

	row, more := p.placeStanding(ctx, rows, w.Size.Standing)
	timed := &lookahead{player: p, rows: rows, zero: p.Now() + o.Hint}
	if more {
		timed.note(row)
		timed.fill()
	}
	p.RunUntil(timed.zero)
	p.beginClock(w)
	for len(timed.ahead) > 0 && ctx.Err() == nil {
		timed.sendNext()
	}
	for end := p.zero + w.Duration + o.Wait + drain; p.Now() < end && ctx.Err() == nil && p.err == nil; {
		if p.Run(min(time.Second, end-p.Now())); p.applying {
			end = max(end, p.Now()+drain)
		}
	}
	if o.ReadBack && ctx.Err() == nil {
		p.readBack()
	}
	p.rec.Parts[0].Planned = len(p.rec.Requests)
	p.noteFollowed(&p.rec.Parts[0])
	return p.rec, errors.Join(p.err, rows.Err(), ctx.Err())
}

// delays splits a refill into the mean times of a hop and of a sync.
func delays(refill time.Duration) (hop, sync time.Duration) {
	sync = min(refill/5, 600*time.Microsecond)
	return (refill - sync) / 4, sync
}

func jittered(mean time.Duration) world.Span {
	return world.Span{Min: mean - mean/10, Max: mean + mean/10}
}

func (p *player) build(w *workload.Workload) error {
	hop, sync := delays(p.options.Refill)
	open, err := opener(p.options.Policy, p.plan, w, 2*hop+sync)
	if err != nil {
		return err
	}
	p.World = world.New(world.Config{
		Seed:       p.options.Seed,
		Open:       open,
		Sync:       jittered(sync),
		BackupSync: world.Span{Min: time.Second / 2, Max: time.Second},
		Forgetful:  !slices.ContainsFunc(w.EventsAndRepairs(), func(e workload.Event) bool { return e.Action == workload.Restart }),
		Answered:   func(_ *world.Machine, t call.Ticket, a *call.Answer) { p.answered(t, a) },
	})
	p.Net.Hop, p.Net.Ordered = jittered(hop), true
	p.Net.Beside = func(from, to unit.NodeID) bool { return p.plan.EdgeOf(from) == p.plan.EdgeOf(to) }
	for range p.plan.Nodes {
		p.Add()
	}
	p.rec.Source = fmt.Sprintf("the simulator (%s, %v a refill)", policyName(p.options.Policy), p.options.Refill)
	p.rec.Retries, p.rec.Wait, p.rec.ReadBack = p.options.Retries, p.options.Wait, p.options.ReadBack
	p.rec.Start, p.rec.Parts, p.refusals = world.Origin, []record.Part{{}}, judge.NewRefusals(&p.rec.Network)
	p.rec.Habits = p.options.Habits
	p.renewing, p.halfCalled = map[uint32]bool{}, map[uint32]unit.NodeID{}
	if w.CutsFibre() {
		p.followers = make([]follower, len(p.Machines))
	}
	return nil
}

// start boots every machine, at different instants so that their timers are out of step.
func (p *player) start() error {
	for _, m := range p.Machines {
		p.After(world.Span{Max: 100 * time.Millisecond}.Draw(p.Rand), func() { p.boot(m) })
	}
	unready := func() int {
		return slices.IndexFunc(p.Machines, func(m *world.Machine) bool { return !hasStarted(m) })
	}
	if !p.Await(startLimit, 100*time.Millisecond, func() bool { return unready() < 0 }) && p.err == nil {
		m, why := p.Machines[unready()], "has exited"
		if m.Up() {
			why = "waits for " + m.Process.(edgeProcess).Edge().Waiting
		}
		return fmt.Errorf("the cluster was not ready after %v of simulated time: %s %s", startLimit, p.plan.Nodes[m.ID].Name, why)
	}
	return p.err
}

func (p *player) boot(m *world.Machine) {
	if err := m.Start(); err != nil {
		p.err = fmt.Errorf("%s does not start: %w", p.plan.Nodes[m.ID].Name, err)
		p.Halt()
	}
	p.follow(m)
}

// now is the time on the record's clock.
func (p *player) now() time.Duration { return p.Now() - p.zero }

// beginClock makes the present the record's zero, and schedules all that is timed from it.
func (p *player) beginClock(w *workload.Workload) {
	p.zero, p.rec.Start = p.Now(), p.Time()
	p.releases = make([][]uint32, w.Duration/releaseSlot+1)
	for i := range p.rec.Requests {
		r := &p.rec.Requests[i]
		for _, at := range []*time.Duration{&r.Sent, &r.Answered, &r.Admitted, &r.Expires} {
			if *at != record.Never {
				*at -= p.zero
			}
		}
		p.afterLastAnswer(uint32(i))
	}
	p.sendReleases(0)
	p.sampleNodes()
	p.sampleLinks()
	p.applyEvents(w.EventsAndRepairs())
}
