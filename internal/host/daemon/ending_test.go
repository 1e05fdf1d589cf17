package daemon

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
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
		if err := withinTime(diskPatience, hang); !errors.Is(err, errDiskHangs) {
			t.Errorf("it ends with %v", err)
		}
	})
}
