package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/bench"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/local"
	"headroom/internal/lab/record"
	"headroom/internal/lab/workload"
)

const (
	mostInTrial = 18 // The record of more would take gigabytes.
	slot        = 2 * time.Second
	warmUp      = time.Second
)

// runTrial keeps the nodes' folders if it fails.
func runTrial(ctx context.Context, o options, r *results) error {
	random := rand.New(rand.NewPCG(o.seed, uint64(len(r.takeovers))))
	script := draw(random, min(o.takeovers-len(r.takeovers), mostInTrial))
	load, err := newLoad(o, o.calm+time.Duration(len(script)+1)*slot, random.Uint64())
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(o.dir, "takeovers-")
	if err != nil {
		return err
	}
	cluster, err := local.Start(ctx, local.Config{Dir: dir, Topology: load.Topology, Binary: o.binary})
	if err == nil {
		p := &pair{cluster: cluster, network: load.Topology, random: random}
		err = errors.Join(p.underLoad(ctx, load, o.calm, script, r), cluster.Stop())
	}
	if err != nil {
		return fmt.Errorf("%w; the logs are in %s", err, dir)
	}
	return os.RemoveAll(dir)
}

func (p *pair) underLoad(ctx context.Context, load *workload.Workload, calm time.Duration, script []fault, r *results) error {
	addresses := local.Addresses(p.network, p.cluster.Edges())
	b, err := bench.New(ctx, bench.Config{
		Workload: load, Addresses: addresses, Transport: bench.Stream, Retries: record.RetryNone, Sample: time.Minute, Progress: io.Discard,
		FollowEvents: len(script) > 0,
	})
	if err != nil {
		return err
	}
	defer b.Close()
	defer p.close()
	if err := errors.Join(p.connect(addresses), b.Place(ctx)); err != nil {
		return err
	}
	p.zero = time.Now().Add(time.Second)
	faulted := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < len(script) && err == nil && time.Since(p.zero) < load.Duration-slot; i++ {
			time.Sleep(time.Until(p.zero.Add(calm + time.Duration(i)*slot)))
			err = p.round(ctx, script[i])
		}
		faulted <- err
	}()
	rec, err := b.Replay(ctx, p.zero, unit.TimeOf(p.zero))
	if err = errors.Join(err, <-faulted); err != nil {
		return err
	}
	return r.add(rec, calm, p.rounds)
}

// add judges a trial as one in which nothing went wrong.
func (r *results) add(rec *record.Record, calm time.Duration, rounds []round) error {
	verdict := judge.Judge(rec)
	if s := verdict.Safety; !verdict.Pass || s.WipedAdmits+s.WipedReleases+s.Unreached > 0 {
		return fmt.Errorf("the judge fails the trial: %v, %+v", verdict.Violations, s)
	}
	if unread := int64(len(rec.Requests)) - verdict.Safety.EventsOf; unread > 0 && len(rounds) > 0 {
		return fmt.Errorf("the events of %d requests could not all be read", unread)
	}
	r.followed += verdict.Safety.EventsOf
	r.admitted, r.liveReads = r.admitted+verdict.Answers.Admitted, r.liveReads+verdict.Safety.LiveReads
	r.fullest = max(r.fullest, verdict.Safety.PeakFill)
	var ofPair []*record.Request
	for i := range rec.Requests {
		q, times := &rec.Requests[i], &r.paired
		if rec.Network.Paths[q.Path].Edge == unpairedEdge {
			times = &r.unpaired
		} else {
			ofPair = append(ofPair, q)
		}
		if q.Due > warmUp && q.Answered < calm {
			*times = append(*times, q.Answered-q.Due)
		}
	}
	for i, one := range rounds {
		next := record.Never
		if i+1 < len(rounds) {
			next = rounds[i+1].began
		}
		if one.served < rec.Duration { // Otherwise there was no load left to show when service came back.
			cost, refused := one.cost(ofPair, next)
			if cost.kind == cleanStop && len(refused) > 0 {
				return fmt.Errorf("the clean stop %+v refused %d reserves, such as %+v", one, len(refused), *refused[0])
			}
			r.takeovers = append(r.takeovers, cost)
		}
	}
	return nil
}

// cost leaves out the calls that the next fault has caught in flight, which are its own. That may come the moment that the halves are paired.
// No node has answered those, so one that was refused counts however late that was.
func (one round) cost(requests []*record.Request, next time.Duration) (_ takeover, refused []*record.Request) {
	const inFlight = 100 * time.Millisecond
	t, admits := takeover{kind: one.kind}, []time.Duration{one.began}
	for _, q := range requests {
		if q.Admitted > one.began && q.Admitted <= one.ended {
			admits = append(admits, q.Admitted)
		}
		decided := q.First == call.OK || q.First == call.Rejected && q.Reason != call.CatchingUp
		caught := q.First == 0 && q.Answered >= next && q.Sent >= next-inFlight
		if !decided && !caught && q.Answered >= one.began && q.Sent <= one.ended {
			refused = append(refused, q)
		}
	}
	slices.Sort(admits)
	admits = append(admits, max(one.served, admits[len(admits)-1])) // An edge that never admitted again has a gap too.
	for i := range admits[1:] {
		t.gap = max(t.gap, admits[i+1]-admits[i])
	}
	t.refused = len(refused)
	return t, refused
}
