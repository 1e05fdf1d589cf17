package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"headroom/internal/lab/workload"
)

func TestKnownIssueRestoredNodesRefuseTheAdminTokenThatReplacedTheirs(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	before, alice := m.backUp(), filepath.Join(t.TempDir(), "alice.json")
	for _, edge := range m.names {
		m.do(workload.Copy, edge)
	}
	m.run("token", "add", "alice", "--role", "admin", "--out", alice)
	m.run("token", "revoke", "admin", "--credential", alice)
	for _, action := range []workload.Action{workload.Kill, workload.Restore} {
		for _, edge := range m.names {
			m.do(action, edge)
		}
	}
	for _, edge := range m.names {
		succeeds(t, "put-back", "--node-dir", m.folderOf(edge))
		m.do(workload.Restart, edge)
	}
	eventually(t, func() error { // This is the control: they take the token that the snapshot knows.
		_, err := headroom("token", "list", "--dir", before)
		return err
	})
	eventually(t, func() error { // A node that has yet to hear from its peers takes no token at all.
		out, err := headroom("refound", "core-s1", "--yes", "--dir", m.operator, "--credential", alice)
		if err == nil {
			t.Fatal("this is no longer a known issue")
		}
		return unless(strings.Contains(out, "the token is not one of this cluster's"), "%s", out)
	})
	t.Log("expected to fail: refound cannot run")
}
