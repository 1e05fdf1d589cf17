package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"headroom/client"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
	"headroom/internal/lab/workload"
)

func TestApplyNamesTheWayOnAfterEveryEdgeHasMovedToANewAddress(t *testing.T) {
	t.Parallel()
	spare := spareAddresses(t, 6)
	network := func(peers []plan.Node) string {
		var keys []string
		for i, n := range peers {
			keys = append(keys, fmt.Sprintf("peer: %q, api: %q", n.PeerAddr, spare[i].APIAddr))
		}
		return writeFile(t, oneLink(keys...))
	}
	dir := t.TempDir()
	succeeds(t, "init", "--dir", dir, "--topology", network(spare[:3]))
	var edges []*background
	for i := range 3 {
		edges = append(edges, spawn(t, "edge", "--dir", filepath.Join(dir, "nodes", fmt.Sprint("e", i))))
	}
	admit := func(id string) {
		for _, n := range spare[:3] {
			edge := connect(t, n.APIAddr, client.Options{})
			eventually(t, func() error { _, err := edge.Reserve(t.Context(), request(id, "p")); return err })
		}
	}
	admit("before")
	for _, edge := range edges {
		_ = edge.stop(syscall.SIGTERM) // The last has no backup left, and says that its folder must be kept, which it is.
	}
	for i := range 3 {
		machine := t.TempDir()
		check(t, os.CopyFS(machine, os.DirFS(filepath.Join(dir, "nodes", fmt.Sprint("e", i)))))
		moved := spawn(t, "edge", "--dir", machine, "--peer-listen", spare[3+i].PeerAddr)
		eventually(t, func() error { return logHas(moved.log, "listening") })
	}
	fails(t, "'headroom attest all'", "apply", network(spare[3:]), "--dir", dir)
	succeeds(t, "attest", "all", "--yes", "--dir", dir, "--api", spare[0].APIAddr)
	succeeds(t, "apply", network(spare[3:]), "--dir", dir)
	admit("after")
}

func TestARescueSaysHowToMendTheArbiter(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	m.operator = filepath.Join(t.TempDir(), "new")
	m.run("rescue", "begin", m.leak("e0"))
	for _, edge := range m.names[:2] {
		m.copy(m.operator, m.folderOf(edge), nodedir.RescueFile)
	}
	for _, edge := range m.names[2:] {
		m.do(workload.Kill, edge)
	}
	credential := filepath.Join(m.operator, nodedir.RescueCredential)
	fails(t, "--credential "+credential, "rescue", "finish", "--dir", m.operator)
	m.run("refound", "core-s1", "--yes", "--credential", credential)
	m.run("rescue", "finish")
}

func TestNoEdgeIsAddedWithoutTheKeyToSignForIt(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	check(t, os.Remove(filepath.Join(m.operator, "ca.key")))
	fails(t, "cert new-ca", "apply", writeFile(t, oneLink("", "", "", "", "", "")), "--dir", m.operator)
	if running := m.run("topology"); strings.Contains(running, "e5") {
		t.Errorf("the cluster has an edge that cannot start:\n%s", running)
	}
	m.run("cert", "new-ca")
}

func TestAStewardRefoundedInTheOnlyRegionLeftGetsALeader(t *testing.T) {
	s := startSmallSite(t, 3)
	s.doAll(workload.Kill, "n2", "n3")
	if said := succeeds(t, s.args("refound core-s1 --yes")...); !strings.Contains(said, "n1 leads it") {
		t.Error(said)
	}
}
