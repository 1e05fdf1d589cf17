package gather

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// A reading of the judge's clock is only as good as its round trip is short, and round trips are long just
// when all parts act together: at the start and at the end. So readings are spread over time, go on until
// one is good, and continue slowly during the run, which also keeps an idle network path from going cold.
const (
	goodEnough = time.Millisecond
	readingGap = 200 * time.Millisecond // Readings are this far apart, on average, while a good one is awaited.
	watchGap   = 3 * time.Second        // They are this far apart during the run.
	lastWait   = 5 * time.Second        // After the run, a good one is awaited for this long.

	// driftParts says how a reading ages: two monotonic clocks part by at most one part in this many.
	driftParts = 10_000
)

// reading pairs an instant on this process's monotonic clock with the judge's time.
type reading struct {
	local time.Time
	judge unit.Time
	error time.Duration // The error is half the round trip, within which the judge read its clock.
}

// noReading is worse than any reading.
var noReading = reading{error: record.Never}

// errorAt is the reading's error if it is relied on at a later instant.
func (r reading) errorAt(t time.Time) time.Duration {
	if r == noReading {
		return r.error
	}
	return r.error + t.Sub(r.local).Abs()/driftParts
}

// Start tells the judge that this part is ready, and waits for the common start time. It
// returns that on this process's monotonic clock and on the judge's calendar.
func (p *Part) Start(ctx context.Context) (time.Time, unit.Time, error) {
	start, err := p.askTime(ctx, http.MethodPut, "ready", p.name)
	if err == nil {
		p.first, err = p.read(ctx)
	}
	if err != nil {
		return time.Time{}, 0, err
	}
	// Half of the lead is left for the caller's own preparations.
	p.first = p.improve(ctx, p.first, start.Sub(p.first.judge)/2, readingGap, goodEnough)

	watching, stop := context.WithCancel(ctx)
	latest := make(chan reading, 1)
	go func() { latest <- p.improve(watching, noReading, record.Never, watchGap, 0) }()
	p.endWatch = func() reading { stop(); return <-latest }
	return p.first.local.Add(start.Sub(p.first.judge)), start, nil
}

// ClockError is called once, after the run. It bounds how far from the judge's clock this part's
// instants were, provided that the two clocks drifted steadily.
func (p *Part) ClockError(ctx context.Context) (time.Duration, error) {
	ended, watched := time.Now(), p.endWatch()
	last, err := p.read(ctx)
	if err != nil {
		return 0, err
	}
	if watched.errorAt(ended) < last.error {
		last = watched
	}
	return clockError(p.first, p.improve(ctx, last, lastWait, readingGap, 2*goodEnough), ended), nil
}

func clockError(first, last reading, ended time.Time) time.Duration {
	drift := last.judge.Sub(first.judge) - last.local.Sub(first.local)
	if last.local.Before(ended) {
		last.error = last.errorAt(ended)
	}
	return max(first.error, drift.Abs()+last.error)
}

// improve takes readings at random gaps until one's error is within the goal, the patience is used up or
// the context ends. It returns the best, which may be the one that it was given.
func (p *Part) improve(ctx context.Context, best reading, patience, meanGap, goal time.Duration) reading {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for best.errorAt(time.Now()) > goal {
		select {
		case <-ctx.Done():
			return best
		case <-time.After(rand.N(2 * meanGap)):
		}
		// The first round trip wakes both machines and may have to connect, so the second is often quicker.
		for range 2 {
			if r, err := p.read(ctx); err == nil && r.error < best.errorAt(r.local) {
				best = r
			}
		}
	}
	return best
}

func (p *Part) read(ctx context.Context) (reading, error) {
	sent := time.Now()
	judge, err := p.askTime(ctx, http.MethodGet, "clock")
	half := time.Since(sent) / 2
	return reading{sent.Add(half), judge, half}, err
}
