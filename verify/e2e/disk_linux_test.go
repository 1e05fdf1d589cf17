package e2e

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"headroom/internal/lab/workload"
)

func TestADeadDiskIsReplacedUnderARunningProcess(t *testing.T) {
	s := startSite(t, 3, untrusted)
	s.admit(victim, 40)
	// With no file allowed any length, every write fails.
	check(t, unix.Prlimit(s.PID(victim), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if answer, _ := s.clients[victim].Admission.Reserve(ctx, request("unsaved", "p")); answer.GetAdmitted() != nil {
		t.Fatal("the edge acknowledged an admit that it could not save")
	}
	s.do(workload.Stop, victim)
	s.do(workload.Wipe, victim)
	s.restart(victim)
	check(t, s.clients[victim].Release(t.Context(), "unsaved"))
	s.nothingLost()
	s.fillsUp(victim)
}
