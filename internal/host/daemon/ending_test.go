package daemon

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/node"
)

func TestAStopOnAFailedDiskSaysOnlyWhetherToKeepTheFolder(t *testing.T) {
	for name, c := range map[string]struct {
		end  ending
		want error
	}{
		"the backups have the log": {ending{asked: true, disk: syscall.ENOSPC}, nil},
		"they do not":              {ending{asked: true, disk: syscall.ENOSPC, unbacked: ErrUnbacked}, ErrUnbacked},
		"nobody asked":             {ending{disk: syscall.ENOSPC}, syscall.ENOSPC},
		"it was superseded":        {ending{cause: ErrSuperseded, disk: syscall.ENOSPC, unbacked: ErrUnbacked}, ErrSuperseded},
	} {
		if got := c.end.report(slog.New(slog.DiscardHandler)); !errors.Is(got, c.want) {
			t.Errorf("%s: it ends with %v", name, got)
		}
	}
}

func TestAStopDoesNotWaitForADiskThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hang := func() error { <-t.Context().Done(); return nil }
		if err := new(diskPace).withinTime(lastSaves, hang); !errors.Is(err, errDiskHangs) {
			t.Errorf("it ends with %v", err)
		}
	})
}

func TestAStopLeavesASlowDiskInTimeForItsLastSync(t *testing.T) {
	for _, each := range []time.Duration{700 * time.Millisecond, time.Second, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var pace diskPace
			var left atomic.Bool
			exited, began := make(chan struct{}), time.Now()
			_ = pace.withinTime(node.StopLimit+lastSaves, func() error {
				for !left.Load() {
					time.Sleep(each)
					pace.synced(each)
					time.Sleep(20 * time.Millisecond)
				}
				close(exited)
				return nil
			})
			left.Store(true)
			if <-exited; time.Since(began) > 8*time.Second {
				t.Errorf("with %v for each sync, it takes %v", each, time.Since(began))
			}
		})
	}
}

func TestOneStallDoesNotMakeAStopLeaveASoundDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stall = 6 * time.Second
		var pace diskPace
		pace.synced(time.Millisecond)
		if err := pace.withinTime(node.StopLimit, func() error {
			time.Sleep(stall)
			for range 3 { // It has held up every log.
				pace.synced(stall)
			}
			time.Sleep(time.Second)
			return nil
		}); err != nil {
			t.Errorf("it ends with %v", err)
		}
	})
}

func TestAStopInWhichEverythingHangsEndsWithinEightSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, closing := range []time.Duration{0, node.StopLimit - drainPatience/2, node.StopLimit} {
			began := time.Now()
			time.Sleep(closing)
			_ = windDown(t.Context(), began.Add(node.StopLimit),
				func(ctx context.Context) error { <-ctx.Done(); return nil },
				func(patience time.Duration) error { time.Sleep(patience); return nil })
			if took := time.Since(began); took >= 8*time.Second {
				t.Errorf("after a close of %v it takes %v", closing, took)
			}
		}
	})
}
