package export

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The pause between two attempts doubles from the first of these to the last.
	firstPause, lastPause = 50 * time.Millisecond, 2 * time.Second
	// Trouble that lasts is logged again this often.
	reminderPeriod = time.Minute
)

// finalError is one that no further attempt would cure.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// trouble logs when an edge or the target begins and ceases to fail.
type trouble struct {
	log      *slog.Logger
	advances atomic.Uint64 // So many attempts have got somewhere.

	mu     sync.Mutex
	toldAt time.Time // It is zero while all is well.
}

func (t *trouble) note(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case err == nil && !t.toldAt.IsZero():
		t.toldAt = time.Time{}
		t.log.Info("the export goes on")
	case err != nil && time.Since(t.toldAt) >= reminderPeriod:
		t.toldAt = time.Now()
		t.log.Warn("the export is held up, and keeps trying", "cause", err)
	}
}

// persist repeats an attempt until it succeeds. With Once it gives up when it has made no progress for too long.
func (x *exporter) persist(ctx context.Context, t *trouble, attempt func() (progress bool, _ error)) error {
	since := time.Now()
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		progress, err := attempt()
		if progress {
			since, pause = time.Now(), firstPause
		}
		_, final := errors.AsType[finalError](err)
		switch {
		case err == nil:
			t.note(nil)
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case final, x.Once && time.Since(since) >= x.Patience:
			return err
		}
		t.note(err)
		if err := sleep(ctx, pause/2+rand.N(pause/2)); err != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
