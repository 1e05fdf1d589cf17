package e2e

import (
	"path/filepath"
	"testing"
)

func TestKnownIssueCertIssueMakesAFolderThatAnEarlierFleetCannotStart(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, "36f29d99")
	f := startFleet(t, old)
	edge := f.edges[0]
	f.stop(edge)
	edge.dir = filepath.Join(t.TempDir(), "new")
	f.command(binary, "cert", "issue", edge.name, edge.dir)
	if f.start(old, edge); edge.process.exit() == nil || !edge.process.ProcessState.Exited() {
		t.Error("the earlier release runs the folder, so this is no longer a known issue")
	}
}
