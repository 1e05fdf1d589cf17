package e2e

import (
	"fmt"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"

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

// The half-sent request keeps the backup's process alive after its own close, while the other edge closes.
func TestABackupThatConfirmsACloseWhileItStopsExitsWith4(t *testing.T) {
	t.Parallel()
	nodes, dir := spareAddresses(t, 3), t.TempDir()
	key := func(i int) string { return fmt.Sprintf("peer: %q, api: %q", nodes[i].PeerAddr, nodes[i].APIAddr) }
	succeeds(t, "init", "--dir", dir, "--topology", writeFile(t, oneLink(key(0), key(1))+"\nstewards: [{id: s, "+key(2)+"}]\n"))
	steward := spawn(t, "edge", "--dir", filepath.Join(dir, "nodes", "s")) // So neither edge has a lead to hand over.
	owner, backup := spawn(t, "edge", "--dir", filepath.Join(dir, "nodes", "e0")), spawn(t, "edge", "--dir", filepath.Join(dir, "nodes", "e1"))
	for _, n := range nodes[:2] {
		api := connect(t, n.APIAddr, client.Options{})
		eventually(t, func() error { _, err := api.Reserve(t.Context(), request("r1", "p")); return err })
	}
	slow, err := new(net.Dialer).DialContext(t.Context(), "tcp", nodes[1].APIAddr)
	check(t, err)
	defer slow.Close()
	_, err = fmt.Fprint(slow, "POST /headroom.v1.AdmissionService/Get HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 10\r\n\r\n{")
	check(t, err)
	time.Sleep(time.Second)

	check(t, backup.Process.Signal(syscall.SIGTERM))
	time.Sleep(200 * time.Millisecond)
	_ = steward.stop(syscall.SIGKILL) // It is the other backup.
	_, _ = owner.stop(syscall.SIGTERM), backup.exit()
	if confirmed := logHas(owner.log, "no backup has confirmed") != nil; confirmed && backup.ProcessState.ExitCode() != 4 {
		t.Errorf("it has the only other copy of the closed log, and ends with %v", backup.ProcessState)
	}
}
