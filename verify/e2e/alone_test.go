package e2e

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/core/clock"
	"headroom/internal/lab/workload"
)

func TestAnOperatorCanRehearseAPowerLossInACut(t *testing.T) {
	t.Parallel()
	network, err := topology.Parse("test", []byte("trust_disk: true\ntrust_rtc: true\n"+edgesOnOneLink(3, "10Gbps")))
	check(t, err)
	c := console{startCluster(t, network)}
	c.admits("before", "e1", "1Mbps")
	c.awaitBackups("e1")
	time.Sleep(3 * clock.BatteryPeriod)
	for _, action := range []workload.Action{workload.Cut, workload.PowerOff, workload.Restart} {
		c.do(action, "e1")
	}
	eventually(t, func() error { return c.prints("e1 is going on alone", "status e1") })
	check(t, c.prints("from the quota in its log until", "status e1"))
	c.admits("alone", "e1", "1Mbps")

	c.do(workload.Heal, "e1")
	check(t, c.awaitReady())
	check(t, c.prints("no fence", "fence end e1 --keep-restored"))
	check(t, c.prints("alone", "list --edge e1"))
}

func TestARestartBySIGUSR2NeedsNoOtherNode(t *testing.T) {
	t.Parallel()
	check(t, restartWithoutOthers(t, "", syscall.SIGUSR2))
}

func TestATrustedEdgeThatIsStoppedWhileCutOffNeedsNoOtherNode(t *testing.T) {
	t.Parallel()
	err := restartWithoutOthers(t, "trust_disk: true\n", syscall.SIGTERM)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 4 {
		t.Errorf("its stop must say that the folder is to be kept, and gives %v", err)
	}
}

// restartWithoutOthers demands that the edge admits afterwards, and returns how its first process has exited.
func restartWithoutOthers(t *testing.T, settings string, by syscall.Signal) (exit error) {
	var keys []string
	for _, n := range spareAddresses(t, 3) {
		keys = append(keys, fmt.Sprintf("peer: %q, api: %q", n.PeerAddr, n.APIAddr))
	}
	dir := t.TempDir()
	succeeds(t, "init", "--dir", dir, "--topology", writeFile(t, settings+oneLink(keys...)))
	folder := func(i int) string { return filepath.Join(dir, "nodes", fmt.Sprint("e", i)) }
	edge, address := startEdge(t, folder(0))
	first, _ := startEdge(t, folder(1))
	second, _ := startEdge(t, folder(2))
	reserve := func(id string) error {
		_, err := connect(t, address, client.Options{}).Reserve(t.Context(), request(id, "p"))
		return err
	}
	eventually(t, func() error { return reserve("before") })
	for _, other := range []*background{first, second} {
		_ = other.stop(syscall.SIGKILL) // That is its exit status.
	}

	exit = edge.stop(by)
	_, address = startEdge(t, folder(0))
	check(t, reserve("before"))
	check(t, reserve("after"))
	return exit
}
