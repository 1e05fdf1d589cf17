package known

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const (
	root   = "../.."
	shared = "../shared/bugs" // It lies beside the checkout, and has the rigs that every case uses.
)

// open lists scripts by their paths from the root. Each takes the program's path, makes its own namespaces,
// and exits with 0 if the promise held, 1 if its bug showed, and 2 if the run proved nothing.
var open = []string{
	shared + "/record/kb1-power-loss-ends-sessions",
	shared + "/record/power-loss-with-class-limit",
	shared + "/record/kb3-released-id-revives",
	shared + "/record/kh6-restart-while-cut-off",
	"verify/known/cases/trusted-disk-goes-back-in-a-cut",
}

func TestKnownIssuesStillShow(t *testing.T) {
	if _, err := os.Stat(filepath.Join(root, shared)); err != nil || os.Geteuid() != 0 {
		t.Skipf("these need root, and the scripts in %s", shared)
	}
	program := filepath.Join(t.TempDir(), "headroom")
	build := exec.CommandContext(t.Context(), "go", "build", "-o", program, "headroom/cmd/headroom")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, name := range open {
		t.Run(filepath.Base(name), func(t *testing.T) {
			t.Parallel()
			run := exec.CommandContext(t.Context(), "python3", "-B", name+".py", program)
			run.Dir = root
			out, err := run.CombinedOutput()
			switch exit, failed := errors.AsType[*exec.ExitError](err); {
			case err == nil:
				t.Errorf("the bug has gone, so take it off this list and out of docs/known-issues.md:\n%s", out)
			case !failed || exit.ExitCode() != 1:
				t.Errorf("the run proved nothing: %v\n%s", err, out)
			default:
				t.Logf("expected to fail:\n%s", out)
			}
		})
	}
}
