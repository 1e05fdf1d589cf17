package known

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// cases is a folder of scripts beside the checkout. Each takes the program's path, makes its own namespaces,
// and exits with 0 if the promise held, 1 if its bug showed, and 2 if the run proved nothing.
const cases = "../../../shared/bugs"

var open = []string{
	"admission/restart-with-a-steward-away",
	"record/restart-with-one-steward-away",
	"record/kb1-power-loss-ends-sessions",
	"record/kh6-restart-while-cut-off",
	"known/ka3-trusted-disk-goes-back",
}

func TestKnownIssuesStillShow(t *testing.T) {
	if _, err := os.Stat(cases); err != nil || os.Geteuid() != 0 {
		t.Skipf("these need root, and the scripts in %s", cases)
	}
	program := filepath.Join(t.TempDir(), "headroom")
	build := exec.CommandContext(t.Context(), "go", "build", "-o", program, "headroom/cmd/headroom")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	folder, err := filepath.Abs(cases)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range open {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := exec.CommandContext(t.Context(), "python3", "-B", filepath.Join(folder, name+".py"), program)
			run.Dir = "../.."
			out, err := run.CombinedOutput()
			switch exit, failed := errors.AsType[*exec.ExitError](err); {
			case err == nil:
				t.Errorf("the bug has gone, so take it off this list and out of the README:\n%s", out)
			case !failed || exit.ExitCode() != 1:
				t.Errorf("the run proved nothing: %v\n%s", err, out)
			default:
				t.Logf("expected to fail:\n%s", out)
			}
		})
	}
}
