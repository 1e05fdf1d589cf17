package nodedir

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

func TestAFolderWithoutItsKeyKeepsUpWithAddedNodes(t *testing.T) {
	dir := found(t).Dir
	key, away := filepath.Join(dir, caKeyFile), filepath.Join(t.TempDir(), caKeyFile)
	check(os.Rename(key, away))
	c := must(OpenCluster(dir))
	next := *c.Plan
	next.Version, next.Nodes = 2, append(next.Nodes, named("c"))
	if _, err := c.Adopt(&next); err != nil || must(OpenCluster(dir)).Plan.Version != 2 {
		t.Fatalf("the folder does not have the plan: %v", err)
	}
	check(os.Rename(away, key))
	must(c.Renew([]unit.NodeID{2}, time.Hour))
	data := must(must(OpenNode(c.NodeDir(2))).OpenData())
	defer data.Close()
	if got := data.Binding; got.Origin != disk.Founder {
		t.Errorf("the new node starts as %+v", got)
	}
}
