package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// mostUnanswered keeps a gateway that cannot keep up from filling the callers' memory.
const mostUnanswered = 4096

// viewer is one Reserve, and what follows it.
type viewer struct {
	id, subscriber string
	caller, edge   int
	kbps           uint32
}

var viewers atomic.Int64

// tally is what came of one side's Reserves.
type tally struct {
	mu                                  sync.Mutex
	micros                              *hdrhistogram.Histogram
	admitted, rejected, refused, unsent int
	took                                time.Duration
}

func newTally() *tally { return &tally{micros: hdrhistogram.New(1, time.Hour.Microseconds(), 3)} }

func (t *tally) ms(percentile float64) float64 {
	return float64(t.micros.ValueAtPercentile(percentile)) / 1000
}

// offer sends one second of traffic, whatever the answers do. Arrivals are random, and one in fifty is a clump of eight at one edge.
func (t *tally) offer(ctx context.Context, w way, rate, seed int) error {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	popularity := rand.NewZipf(random, 1.001, 1, uint64(*edges-1))
	var calls errgroup.Group
	calls.SetLimit(mostUnanswered)
	began := time.Now()
	for due := time.Duration(0); due < time.Second; {
		time.Sleep(due - time.Since(began))
		edge, clump := int(popularity.Uint64()), 1
		if random.IntN(50) == 0 {
			clump = 8
		}
		for range clump {
			v := viewer{fmt.Sprint("viewer-", viewers.Add(1)), fmt.Sprintf("10.%d.%d.%d", edge, random.IntN(256), random.IntN(256)), random.IntN(callers), edge, 64 << random.IntN(9)}
			if !calls.TryGo(func() error { return t.watch(ctx, w, v) }) {
				t.unsent++
			}
			due += time.Duration(random.ExpFloat64() * float64(time.Second) / float64(rate))
		}
	}
	err := calls.Wait()
	t.took += time.Since(began)
	return err
}

func (t *tally) watch(ctx context.Context, w way, v viewer) error {
	if v.edge == *paused {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		go func() {
			defer cancel()
			_ = w.begin(ctx, v)
		}()
		return nil
	}
	sent := time.Now()
	err := w.begin(ctx, v)
	took := time.Since(sent)
	if err == nil {
		err = w.follow(ctx, v)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case err == nil:
		t.admitted++
	case errors.Is(err, errRejected):
		t.rejected++
	case status.Code(err) == codes.ResourceExhausted:
		t.refused++
	default:
		return fmt.Errorf("%s at edge %d: %w", v.id, v.edge, err)
	}
	return t.micros.RecordValue(took.Microseconds())
}
