package nodedir

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAStampThatCannotBeReadIsNoCopy(t *testing.T) {
	dir := found(t).NodeDir(0)
	run(dir, true)
	stamp := filepath.Join(DataDir(dir), stampFile)
	check(os.Rename(stamp, stamp+".aside"))
	check(os.Mkdir(stamp, 0o700)) // Reading it now fails, as on a passing I/O error.
	if d, err := must(OpenNode(dir)).OpenData(); err == nil {
		t.Fatalf("the folder opened as %+v", d)
	}
	check(os.Remove(stamp))
	check(os.Rename(stamp+".aside", stamp))
	if got := run(dir, true); got != (past{}) {
		t.Errorf("once the error has passed, got %+v", got)
	}
}
