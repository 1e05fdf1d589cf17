package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The page's full sizes take minutes, so only those numbers are made small.
func TestTheSimulatorPagesCommands(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	succeeds(t, "scenario", "steady", "--edges", "3", "--duration", "2s", "--out", filepath.Join(dir, "DIR"))
	shrink := strings.NewReplacer("--edges 400", "--edges 4 --rate 100", "--seeds 1000", "--seeds 2")
	const page = "internals/simulator.md"
	for line := range strings.Lines(block(t, page, "headroom sim --workload") + block(t, page, "headroom sim --chaos --seed ")) {
		cmd := exec.CommandContext(t.Context(), "bash", "-o", "pipefail", "-c", shrink.Replace(line))
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
		if out, err := cmd.CombinedOutput(); err != nil || len(out) == 0 {
			t.Errorf("%s ended with %v: %s", line, err, out)
		}
	}
	check(t, logHas(filepath.Join(dir, "report.html"), "<svg"))
}
