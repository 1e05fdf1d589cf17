package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// No client calls the edge here, so a load balancer learns of the dead disk before any caller does.
func TestAnIdleEdgeWithADeadDiskIsNotHealthy(t *testing.T) {
	s := startSite(t, 1, untrusted)
	says := func(want int, text string) func() error {
		return func() error {
			response, err := http.Get("http://" + s.plan.Nodes[0].APIAddr + "/healthz")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return unless(response.StatusCode == want && strings.Contains(string(body), text), "/healthz says %s: %s", response.Status, body)
		}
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
