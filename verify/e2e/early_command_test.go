package e2e

import (
	"path/filepath"
	"testing"
)

func TestCertIssueMakesAFolderThatAnEarlierFleetCanStartAndUpgrade(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, "36f29d99")
	f := startFleet(t, old)
	edge := f.edges[0]
	f.stop(edge)
	edge.dir = filepath.Join(t.TempDir(), "new")
	f.command(binary, "cert", "issue", edge.name, edge.dir)
	f.start(old, edge)
	f.awaitServing(edge)

	f.stop(f.all()...)
	other := f.edges[1]
	other.dir = filepath.Join(t.TempDir(), "new")
	f.command(binary, "cert", "issue", other.name, other.dir)
	f.start(binary, f.all()...)
	f.awaitServing(f.edges...)
}
