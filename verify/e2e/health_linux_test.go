package e2e

import (
	"net/http"
	"testing"

	"headroom/internal/lab/workload"

	"golang.org/x/sys/unix"
)

// No client calls the edge here, so a load balancer learns of the dead disk before any caller does.
func TestAnIdleEdgeWithADeadDiskIsNotHealthy(t *testing.T) {
	s := startSite(t, 1, untrusted)
	says := func(want int, text string) func() error {
		return func() error { return s.serves(victim, "/healthz", want, text) }
	}
	eventually(t, says(http.StatusOK, "ok"))
	var before unix.Rlimit
	check(t, unix.Prlimit(s.PID(victim), unix.RLIMIT_FSIZE, nil, &before))
	// With no file allowed any length, every write fails.
	check(t, unix.Prlimit(s.PID(victim), unix.RLIMIT_FSIZE, &unix.Rlimit{Max: before.Max}, nil))
	eventually(t, says(http.StatusServiceUnavailable, "disk"))
	check(t, unix.Prlimit(s.PID(victim), unix.RLIMIT_FSIZE, &before, nil))
	eventually(t, says(http.StatusOK, "ok"))
}

func TestAStewardMachineWithADeadDiskIsNotShownAsOK(t *testing.T) {
	c := startConsoleOf(t, edgesOnOneLink(3, "10Gbps")+threeMachines)
	check(t, unix.Prlimit(c.PID("m3"), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	c.admits("large", "e1", "9Gbps") // Its grant gives every member something to save.
	eventually(t, func() error { return c.prints("These steward machines' disks are not saving: m3.", "status") })
	c.do(workload.Kill, "m3")
}
