package daemon

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/serve/server"
)

// The servers recover from a handler's panic, as the child process here does. Its driver has no node,
// so every step panics with the lock held.
func TestAPanicInTheNodeEndsTheProcess(t *testing.T) {
	const variable = "HEADROOM_TEST_PANIC_IN"
	entries := map[string]func(*driver){
		"Submit": func(d *driver) { d.Submit(make([]call.Request, 1), nil) },
		"Do":     func(d *driver) { d.Do(func(server.Core) {}) },
	}
	if enter := entries[os.Getenv(variable)]; enter != nil {
		defer func() { _ = recover() }()
		enter(&driver{})
		return
	}
	for name := range entries {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+name)
		out, err := child.CombinedOutput()
		var exit *exec.ExitError
		if !errors.As(err, &exit) || exit.ExitCode() != 2 || !strings.Contains(string(out), "node.(*Node).Advance") {
			t.Errorf("%s: the process ended with %v, and printed:\n%s", name, err, out)
		}
	}
}
