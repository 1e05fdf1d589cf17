package nodedir

import (
	"errors"
	"os"
	"testing"
)

func TestOnlyAStoppedNodeIsDeclaredPutBackInItsFolder(t *testing.T) {
	node := must(OpenNode(found(t).NodeDir(0)))
	running := must(node.OpenData())
	if err := node.DeclarePutBack(); !errors.Is(err, ErrLocked) || must(node.PutBack()) {
		t.Errorf("while it runs, the declaration gives %v", err)
	}
	check(running.Close())
	for _, state := range []string{"stopped", "without data"} {
		if err := node.DeclarePutBack(); err != nil || !must(node.PutBack()) {
			t.Errorf("%s, the declaration gives %v", state, err)
		}
		check(must(node.OpenData()).Close())
		check(node.ForgetPutBack())
		check(os.RemoveAll(DataDir(node.Dir)))
	}
}
