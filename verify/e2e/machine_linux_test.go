package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"headroom/internal/core/unit"
	"headroom/internal/host/bootmark"
	"headroom/internal/lab/workload"
)

func TestNoDiskIsTrustedUnlessTheTopologySaysSo(t *testing.T) {
	s := startSite(t, 3, "")
	s.admit(victim, 10)
	s.do(workload.PowerOff, victim)
	s.restart(victim)
	if !s.fenced(victim) {
		t.Error("the edge believed its disk")
	}
}

func TestABootMarkThatIsSweptAwayCostsNothing(t *testing.T) {
	s := startSite(t, 3, untrusted)
	s.admit(victim, 10)
	check(t, bootmark.Forget(s.plan.Cluster, unit.NodeID(slices.Index(s.names, victim))))
	eventually(t, func() error { return logHas(s.logOf(victim), "has been written again") })
	s.admit(victim, 10)
	s.restart(victim)
	s.nothingLost()
}

// The victim crashes, and comes back with its monotonic clocks past the expiry of all that it holds.
func TestARestartInAnotherTimeNamespaceEndsNothingEarly(t *testing.T) {
	t.Parallel()
	const shift = "unshare --time --monotonic 3000 --boottime 3000"
	if out, err := exec.Command("sh", "-c", shift+" true").CombinedOutput(); err != nil {
		t.Skipf("this user cannot make a time namespace: %s", out)
	}
	dir := t.TempDir()
	program, shifted := filepath.Join(dir, "headroom"), filepath.Join(dir, "shifted")
	allow := noForks()
	err := os.WriteFile(program, fmt.Appendf(nil, "#!/bin/sh\n[ -e '%s' ] && exec %s '%s' \"$@\"\nexec '%[3]s' \"$@\"\n", shifted, shift, binary), 0o700)
	allow()
	check(t, err)

	s := startSiteOf(t, program, siteNetwork(3, untrusted))
	s.admit(victim, 80)
	check(t, os.WriteFile(shifted, nil, 0o600))
	s.restart(victim)
	s.nothingLost()
	s.press(victim, rival)
}
