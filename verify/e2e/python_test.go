package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"headroom/internal/host/nodedir"
)

func runPython(t *testing.T, args ...string) {
	t.Helper()
	if said, err := exec.CommandContext(t.Context(), needProgram(t, "python3"), args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

// The example exits with 1 if it loses its reservation, which it holds for longer than the ttl.
func TestThePythonCallerRenewsAndReleases(t *testing.T) {
	t.Parallel()
	edge := startSecuredEdge(t)
	at := []string{"--api", "https://" + edge.address, "--dir", edge.dir}
	eventually(t, func() error {
		_, err := headroom(append([]string{"reserve", "--path", "p", "--rate", "1Mbps", "--ttl", "1s"}, at...)...)
		return err
	})
	runPython(t, "../../examples/renew.py", "https://"+edge.address, "tv1", "p", "--ttl", "3", "--seconds", "5", "--credential", filepath.Join(edge.dir, nodedir.ClientFile))
	events := succeeds(t, append([]string{"events", "--json"}, at...)...)
	if strings.Count(events, "KIND_CHANGED") < 2 || strings.Count(events, "KIND_RELEASED") != 1 {
		t.Errorf("the edge recorded:\n%s", events)
	}
}
