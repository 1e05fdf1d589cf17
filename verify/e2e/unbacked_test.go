package e2e

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"headroom/client"
)

func TestAStopWhoseCloseReachesNoBackupExitsWith4(t *testing.T) {
	t.Parallel()
	nodes, dir := spareAddresses(t, 3), t.TempDir()
	var keys []string
	for _, n := range nodes {
		keys = append(keys, fmt.Sprintf("peer: %q, api: %q", n.PeerAddr, n.APIAddr))
	}
	succeeds(t, "init", "--dir", dir, "--topology", writeFile(t, oneLink(keys...)))
	var edges []*background
	for i := range nodes {
		edges = append(edges, spawn(t, "edge", "--dir", filepath.Join(dir, "nodes", fmt.Sprint("e", i))))
	}
	last, api := edges[0], connect(t, nodes[0].APIAddr, client.Options{})
	eventually(t, func() error { _, err := api.Reserve(t.Context(), request("r1", "p")); return err })
	for _, backup := range edges[1:] {
		_ = backup.stop(syscall.SIGKILL)
	}
	if err := last.stop(syscall.SIGTERM); last.ProcessState.ExitCode() != 4 {
		t.Errorf("the stop ends with %v", err)
	}
	check(t, logHas(last.log, "keep this folder"))
}
