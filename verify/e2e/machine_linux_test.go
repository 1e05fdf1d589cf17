package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"headroom/internal/core/unit"
	"headroom/internal/host/bootmark"
	"headroom/internal/host/nodedir"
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

// No other node hears of the admits after the snapshot, and the copy keeps every inode.
func TestACopyWrittenOverATrustedDiskIsNoticed(t *testing.T) {
	s := startSite(t, 3, trusted)
	data, image := nodedir.DataDir(s.folderOf(victim)), t.TempDir()
	s.admit(victim, 10)
	s.awaitSlack()
	s.do(workload.Cut, victim)
	s.do(workload.Pause, victim)
	check(t, exec.CommandContext(t.Context(), "cp", "-a", data+"/.", image).Run())
	s.do(workload.Resume, victim)
	s.admit(victim, 3)
	s.do(workload.PowerOff, victim)
	check(t, exec.CommandContext(t.Context(), "cp", "-a", image+"/.", data).Run())
	s.do(workload.Heal, victim)
	s.restart(victim)
	s.pressNorth()
}

func TestATrustedDiskIsBoundAgainAfterItsModesAreChanged(t *testing.T) {
	t.Parallel()
	for name, crashed := range map[string]bool{"while it runs": false, "after a crash": true} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, 3, trusted)
			data := nodedir.DataDir(s.folderOf(victim))
			if s.admit(victim, 10); crashed {
				s.do(workload.Kill, victim)
			}
			var anchor unix.Stat_t
			check(t, errors.Join(os.Chmod(data+"/anchor", 0o640), os.Chmod(data+"/stamp.json", 0o640), unix.Stat(data+"/anchor", &anchor)))
			if crashed {
				s.restart(victim)
			}
			eventually(t, func() error {
				_, missing := os.Stat(data + "/origin.json")
				return errors.Join(logHas(data+"/stamp.json", fmt.Sprint(anchor.Ctim.Nano())), unless(missing != nil, "the start's finding is still kept"))
			})
			s.do(workload.PowerOff, victim)
			s.restart(victim)
			s.nothingLost()
		})
	}
}
