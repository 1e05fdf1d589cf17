package known

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

const (
	root   = "../.."
	shared = "../shared/bugs" // It lies beside the checkout, and has the rigs that every case uses.
	hung   = 5 * time.Minute
)

// outcome is a case's exit status.
type outcome int

const (
	held outcome = iota
	showed
	unproven
)

// certain lists the cases whose bug takes no race and no timing. If one of the others holds, that is only logged.
var certain = []string{
	"kb1-power-loss-ends-sessions", "power-loss-with-class-limit", "trusted-disk-goes-back-in-a-cut",
}

// scriptOf finds a case, which takes the program's path and makes its own namespaces.
func scriptOf(t *testing.T, name string) string {
	t.Helper()
	for _, folder := range []string{"verify/known/cases", shared + "/*"} {
		pattern, err := filepath.Abs(filepath.Join(root, folder, name+".py"))
		if found, _ := filepath.Glob(pattern); err == nil && len(found) > 0 {
			return found[0]
		}
	}
	t.Fatalf("%s names %s, but there is no such case", eitherPage, name)
	return ""
}

func runCase(t *testing.T, script, program string) outcome {
	ctx, cancel := context.WithTimeout(t.Context(), hung)
	defer cancel()
	run := exec.CommandContext(ctx, "python3", "-B", script, program)
	run.Dir, run.WaitDelay, run.SysProcAttr = root, time.Second, &syscall.SysProcAttr{Setpgid: true}
	run.Cancel = func() error { return syscall.Kill(-run.Process.Pid, syscall.SIGKILL) }
	out, err := run.CombinedOutput()
	if run.ProcessState == nil {
		t.Fatal(err)
	}
	t.Logf("%v:\n%s", run.ProcessState, out)
	if bytes.Contains(out, []byte("Traceback")) && !bytes.Contains(out, []byte("VIOLATION")) { // Python exits with 1 for its own errors too.
		return unproven
	}
	return outcome(run.ProcessState.ExitCode())
}

// Each case is expected to fail.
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
	for _, name := range slices.DeleteFunc(listedTests(t), isGoTest) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			switch last := runCase(t, scriptOf(t, name), program); {
			case last == showed:
			case !slices.Contains(certain, name):
				t.Skip("the bug did not show in this run")
			case last == held:
				t.Errorf("the bug has gone, so take it out of %s", eitherPage)
			default:
				t.Error("the run proved nothing")
			}
		})
	}
}
