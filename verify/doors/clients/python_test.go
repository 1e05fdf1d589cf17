package clients

import (
	"os/exec"
	"testing"

	"headroom/verify/doors/rig"
)

// Only Python has forks, and threads that may fail to start.
func TestPythonInAProgramThatForks(t *testing.T) {
	t.Parallel()
	edge := rig.StartCluster(t, network).API("north")
	for _, check := range []string{"workers_hear_their_own_answers", "session_stays_with_the_parent", "calls_import_nothing", "session_outlasts_a_lack_of_threads"} {
		if said, err := exec.Command(languages[1].command(t)[0], "-I", "testdata/forks.py", check, edge).CombinedOutput(); err != nil {
			t.Errorf("%s: %v: %s", check, err, said)
		}
	}
}
