package e2e

import (
	"os/exec"
	"testing"
)

func runPython(t *testing.T, args ...string) {
	t.Helper()
	if said, err := exec.CommandContext(t.Context(), needProgram(t, "python3"), args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}
