package e2e

import (
	"os/exec"
	"strings"
	"testing"
)

// It runs alone, since its surge would slow the edges of the other tests.
func TestTheReadmesFirstCommand(t *testing.T) {
	command, _, _ := strings.Cut(block(t, "../README.md", "go run"), "\n")
	run := exec.CommandContext(t.Context(), "sh", "-ec", command)
	run.Dir = "../.."
	output, err := run.CombinedOutput()
	check(t, unless(err == nil, "%s ended with %v:\n%s", command, err, output))
	sample := strings.Split(strings.TrimSpace(block(t, "../README.md", "       all edges")), "\n")
	for _, line := range []string{sample[0], sample[1], sample[len(sample)-1]} {
		check(t, unless(strings.Contains(string(output), line), "the README has %q, and the command printed:\n%s", line, output))
	}
}
