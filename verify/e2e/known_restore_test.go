package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/lab/workload"
)

func TestKnownIssueEdgesThatAreRestoredAwaitStewardMachinesThatWereRetired(t *testing.T) {
	t.Parallel()
	network := siteNetwork(3, trusted)
	s := startSiteOf(t, binary, withMachines(network, 1, 2, 3))
	s.doAll(workload.Copy, s.names...)
	s.run("apply", writeFile(t, network), "--yes")
	for _, machine := range []string{"m1", "m2", "m3"} {
		s.run("retire", machine)
	}
	s.doAll(workload.Kill, s.names...)
	s.doAll(workload.Restore, s.names...)
	for _, name := range s.names {
		succeeds(t, "put-back", "--node-dir", s.folderOf(name))
	}
	s.doAll(workload.Restart, s.names...)
	refound := []string{"refound", s.plan.Stewards[plan.Arbiter].Name, "--yes", "--dir", s.dir}
	fails(t, "leaves this to the steward machines", refound...)
	t.Log("expected to fail: refound cannot run")

	// The page's advice gets past it.
	newest, err := os.ReadFile(filepath.Join(s.dir, "plan.pb"))
	check(t, err)
	s.doAll(workload.Stop, s.names...)
	for _, name := range s.names {
		check(t, os.WriteFile(filepath.Join(s.folderOf(name), "plan.pb"), newest, 0o600))
	}
	s.doAll(workload.Restart, s.names...)
	eventually(t, func() error {
		out, err := headroom(refound...)
		return unless(err == nil && strings.Contains(out, "is refounded"), "%s", out)
	})
}
