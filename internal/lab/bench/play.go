package bench

import (
	"context"
	"sync"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/lab/record"
)

// owedGap spaces the releases that piled up while an edge was down.
const owedGap = 50 * time.Microsecond

// play is the timed run, with everything that goes on beside it.
func (b *Bench) play(ctx context.Context) error {
	alarm, err := newAlarm()
	if err != nil {
		return err
	}
	defer alarm.close()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	b.alarm, b.wakeAt = alarm, record.Never
	b.wantRead = make(chan *edge, len(b.mine))
	b.startMeter()
	first := 0
	for ; first < len(b.rec.Requests) && b.rec.Requests[first].Standing(); first++ {
		b.afterLastAnswer(0, uint32(first))
	}

	var beside, reading sync.WaitGroup
	beside.Go(func() { b.showProgress(ctx) })
	beside.Go(func() { b.sampleLinks(ctx) })
	beside.Go(func() { b.sampleMachine(ctx) })
	beside.Go(func() { b.eachEdge(func(e *edge) { b.sampleEdge(ctx, e) }) })
	beside.Go(func() {
		if err := b.applyEvents(ctx); err != nil {
			stop(err)
		}
	})
	readCtx, stopReading := context.WithCancel(ctx)
	reading.Go(func() { b.readAfterFaults(readCtx) })
	if b.followsEvents() {
		reading.Go(func() { b.eachEdge(func(e *edge) { b.follow(readCtx, e) }) })
	}
	b.pace(ctx, first)
	stopReading()
	reading.Wait()
	beside.Wait()
	return context.Cause(ctx)
}

// pace sends every request when it is due, whatever became of earlier ones. It returns once
// the trace is over and nothing is outstanding, or the edges have had long enough.
func (b *Bench) pace(ctx context.Context, next int) {
	const glance = 100 * time.Millisecond // at ctx, and at whether all is done
	requests, unhinted := b.rec.Requests, next
	if b.cfg.Hint == 0 {
		unhinted = len(requests)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	defer func() { b.alarm = nil }()
	for ctx.Err() == nil {
		now := b.now()
		for ; unhinted < len(requests) && requests[unhinted].Due-b.cfg.Hint <= now; unhinted++ {
			b.edgeOf(&requests[unhinted]).submit(b.hintOp(uint32(unhinted)), func(*v1.Result) {})
		}
		for ; next < len(requests) && requests[next].Due <= now; next++ {
			b.reserve(now, uint32(next))
		}
		// A mass release must not hold up the reserves, nor the answers that wait for the lock.
		for range lotSize {
			t, ok := b.due(now)
			if !ok {
				break
			}
			b.do(now, t)
		}
		latest := now + glance
		if next < len(requests) {
			latest = min(latest, requests[next].Due)
		} else if over := now - b.rec.Duration; over >= 0 && b.idle() || over > patience && b.inFlight == 0 || over > 3*giveUp {
			return
		}
		if unhinted < len(requests) {
			latest = min(latest, requests[unhinted].Due-b.cfg.Hint)
		}
		if b.loose.next() <= now {
			latest = now
		}
		b.arm(b.now(), latest)
		alarm := b.alarm
		b.mu.Unlock()
		alarm.wait()
		b.mu.Lock()
	}
}

func (b *Bench) do(now time.Duration, t task) {
	r := &b.rec.Requests[t.request]
	switch t.kind {
	case retryTask:
		b.reserve(now, t.request)
	case probeTask:
		b.edgeOf(r).probing = false
		b.release(now, t.request)
	case releaseTask:
		b.release(now, t.request)
	case renewTask:
		b.renew(t.request)
	case expireTask:
		if r.ReleaseSent > r.Owed() {
			b.meter.ended(r, b.onFocus)
		}
	}
}

// send submits an operation, and calls done with the lock held unless the run is over by then.
func (b *Bench) send(e *edge, op *v1.Operation, done func(now time.Duration, result *v1.Result)) {
	b.inFlight++
	e.submit(op, func(result *v1.Result) {
		now := b.now()
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.inFlight--; b.alarm == nil {
			return
		}
		// An edge that answers again has been through a fault, perhaps one made from outside.
		// One made from here has its read-back waiting for this moment already.
		failing := outcomeOf(result) == record.Silent || outcomeOf(result) == call.Unavailable
		if e.failing && !failing && (b.cfg.Fault == nil || !e.reading) {
			b.requestRead(e)
		}
		e.failing = failing
		done(now, result)
	})
}

func (b *Bench) reserve(now time.Duration, i uint32) {
	r := &b.rec.Requests[i]
	r.Send(now)
	b.send(b.edgeOf(r), b.reserveOp(i), func(now time.Duration, result *v1.Result) {
		r.Answer(now, b.reply(r, result))
		b.refusals.Add(r)
		b.meter.answered(r, b.edgeOf(r).id)
		if r.WantsRetry(b.cfg.Retries) {
			b.schedule(now, task{now + b.rec.RetryDelay(min(retryAfter(result), patience)), i, retryTask})
		} else {
			b.afterLastAnswer(now, i)
		}
	})
}

func (b *Bench) afterLastAnswer(now time.Duration, i uint32) {
	r := &b.rec.Requests[i]
	b.meter.began(r, b.onFocus)
	if b.rec.WantsRaise(i, now) {
		b.send(b.edgeOf(r), b.opFor(b.rec.Raise(i, b.ids.id(i))), func(now time.Duration, result *v1.Result) {
			b.rec.NoteRaise(i, now, b.reply(r, result))
		})
	}
	release := r.ReleaseDue(now, b.cfg.Retries)
	if release <= max(now, b.rec.Duration) {
		b.schedule(b.now(), task{release, i, releaseTask})
	}
	b.planRenewal(i, b.rec.FirstRenewal(i))
}

// planRenewal schedules a request's next Extend, or else the note of its expiry.
func (b *Bench) planRenewal(i uint32, due time.Duration) {
	switch r := &b.rec.Requests[i]; {
	case due != record.Never:
		b.schedule(b.now(), task{due, i, renewTask})
	case r.Admitted != record.Never && r.Owed() < min(r.HoldEnds(), b.rec.Duration):
		b.schedule(b.now(), task{r.Owed(), i, expireTask})
	}
}

func (b *Bench) renew(i uint32) {
	if r := &b.rec.Requests[i]; r.ReleaseSent == record.Never {
		b.send(b.edgeOf(r), b.extendOp(i), func(now time.Duration, result *v1.Result) {
			b.planRenewal(i, b.rec.Renew(i, now, b.reply(r, result)))
		})
	}
}

// release repeats until it is acknowledged. While an edge is down only one of its releases
// is repeated, and the rest follow when that succeeds.
func (b *Bench) release(now time.Duration, i uint32) {
	r := &b.rec.Requests[i]
	e := b.edgeOf(r)
	if r.ReleaseSent == record.Never {
		if r.Admitted != record.Never && now <= r.Owed() {
			b.meter.ended(r, b.onFocus)
		}
		r.ReleaseSent = now
	}
	b.send(e, b.releaseOp(i), func(now time.Duration, result *v1.Result) {
		switch {
		case outcomeOf(result) == call.OK:
			r.ReleaseAcked = now
			for n, owed := range e.owed {
				b.schedule(now, task{now + time.Duration(n)*owedGap, owed, releaseTask})
			}
			e.owed = e.owed[:0]
		case e.probing:
			e.owed = append(e.owed, i)
		default:
			e.probing = true
			b.schedule(now, task{now + repeatAfter, i, probeTask})
		}
	})
}
