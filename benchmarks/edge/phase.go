//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/bench"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
)

const (
	warmUp      = time.Second // before each phase's measured time, at its rate
	scrapeEvery = 5 * time.Second
)

// phase is a stretch of the trace.
type phase struct {
	name   string
	rate   int // reserves a second
	length time.Duration
	beside func(ctx context.Context, until time.Time) (note string, err error) // optional

	start time.Duration // of the measured time

	note                 string
	before, after        resources
	admits, sends, frees judge.Histogram // what was not admitted at once counts as endless
	seconds              []judge.Histogram
	refused              map[call.Outcome]int
}

func (p *phase) end() time.Duration { return p.start + p.length }

// schedule lays the phases end to end.
func schedule(phases []phase) []phase {
	var at time.Duration
	for i := range phases {
		phases[i].start = at + warmUp
		at = phases[i].end()
	}
	return phases
}

// play runs scheduled phases and prints them. Prepare may place reservations that the trace
// knows nothing of, and returns the start time.
func (r *rig) play(ctx context.Context, phases []phase, prepare func() (time.Time, error)) error {
	generators := make([]*bench.Bench, r.clients)
	for i := range generators {
		b, err := bench.New(ctx, bench.Config{
			Workload: r.workload(phases, uint64(i)), Addresses: r.addresses(), Transport: r.transport,
			Retries: record.RetryNone, Sample: scrapeEvery * time.Duration(r.clients), ReadyWait: time.Minute, Progress: io.Discard,
		})
		if err != nil {
			return err
		}
		defer b.Close()
		if err := b.Place(ctx); err != nil {
			return err
		}
		generators[i] = b
	}
	start, err := prepare()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for i := range phases {
		group.Go(func() error { return r.attend(ctx, &phases[i], start) })
	}
	records := make([]*record.Record, r.clients)
	for i, b := range generators {
		group.Go(func() (err error) {
			records[i], err = b.Replay(ctx, start, unit.TimeOf(start))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	tally(phases, records)
	show(phases)
	return verdict(records)
}

// verdict judges each client's record alone, which will do as the links have room for all of them.
// For the same reason, the edge's first quota may last the whole run.
func verdict(records []*record.Record) error {
	for _, rec := range records {
		for _, v := range judge.Judge(rec).Violations {
			if v.Kind != judge.NoQuotaMoved {
				return fmt.Errorf("the judge fails the run: %v", v)
			}
		}
	}
	return nil
}

func sleepUntil(ctx context.Context, t time.Time) {
	select {
	case <-time.After(time.Until(t)):
	case <-ctx.Done():
	}
}

func (r *rig) attend(ctx context.Context, p *phase, start time.Time) error {
	var errs [3]error
	sleepUntil(ctx, start.Add(p.start))
	p.before, errs[0] = r.resources()
	if p.beside != nil {
		p.note, errs[1] = p.beside(ctx, start.Add(p.end()))
	}
	sleepUntil(ctx, start.Add(p.end()))
	p.after, errs[2] = r.resources()
	return errors.Join(errs[:]...)
}

func tally(phases []phase, records []*record.Record) {
	for i := range phases {
		p := &phases[i]
		p.seconds, p.refused = make([]judge.Histogram, p.length/time.Second+1), map[call.Outcome]int{}
		for _, rec := range records {
			for j := range rec.Requests {
				p.count(&rec.Requests[j])
			}
		}
	}
}

func (p *phase) count(r *record.Request) {
	within := func(t time.Duration) bool { return p.start <= t && t < p.end() }
	if due := max(r.HoldEnds(), r.Answered); r.First == call.OK && within(due) {
		p.frees.Add(r.ReleaseAcked - due)
	}
	if !within(r.Due) {
		return
	}
	took := r.Answered - r.Due
	if r.First != call.OK {
		took = record.Never
		p.refused[r.First]++
	}
	p.admits.Add(took)
	p.seconds[(r.Due-p.start)/time.Second].Add(took)
	p.sends.Add(r.Sent - r.Due)
}

func (p *phase) cpuPercent() float64 {
	return 100 * (p.after.cpuSeconds - p.before.cpuSeconds) / p.after.at.Sub(p.before.at).Seconds()
}

func (p *phase) stolenPercent() float64 {
	return 100 * (p.after.stolenSeconds - p.before.stolenSeconds) / p.after.at.Sub(p.before.at).Seconds()
}

func show(phases []phase) {
	fmt.Println("Times in ms, from when a call was due. worst: the p99 of the worst second. send: the generator's own p99.")
	fmt.Printf("%-8s %7s %5s %6s %6s %6s %6s %5s %7s %5s %6s %4s\n", "", "rate", "p50", "p99", "p99.9", "max", "worst", "send", "release", "CPU%", "steal%", "MiB")
	for i := range phases {
		p := &phases[i]
		var worst judge.Millis
		for j := range p.seconds {
			worst = max(worst, p.seconds[j].Summary().P99)
		}
		if len(p.refused) > 0 {
			p.note += fmt.Sprintf(" rejected %d, shed %d", p.refused[call.Rejected], p.refused[call.Overloaded])
		}
		a := p.admits.Summary()
		fmt.Printf("%-8s %7d %5.2f %6.2f %6.1f %6.1f %6.1f %5.2f %7.1f %5.1f %6.1f %4.0f %s\n", p.name, p.rate,
			a.P50, a.P99, a.P999, a.Max, worst, p.sends.Summary().P99, p.frees.Summary().P99, p.cpuPercent(), p.stolenPercent(), p.after.memoryMiB, p.note)
	}
}
