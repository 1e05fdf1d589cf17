package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"headroom/internal/config/topology"
	"headroom/internal/host/nodedir"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// backUp copies the operator's folder.
func (m *managed) backUp() string {
	dir := m.t.TempDir()
	m.copy(m.operator, dir, "headroom.json", "plan.pb", "ca.crt", "ca.key", nodedir.AdminFile, nodedir.ClientFile)
	return dir
}

func TestAFolderFromBeforeARevocationSignsGoodCertificates(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	backup := m.backUp()
	m.run("cert", "revoke", "e1")
	m.operator = backup
	m.run("cert", "renew", "e1")
	m.deliver("e1", "node.pem")
	m.restartAndReserve("e1")
}

func TestAFolderFromBeforeAChangeOfCASignsNothing(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	backup := m.backUp()
	m.run("cert", "new-ca")
	m.run("cert", "renew")
	for _, edge := range m.names {
		m.deliver(edge, "node.pem", "ca.crt")
	}
	m.run("cert", "drop-old-ca")
	fails(t, "a newer CA", "cert", "renew", "--dir", backup)
	fails(t, "a newer CA", "cert", "issue", "e1", t.TempDir(), "--dir", backup)
	fails(t, "a newer CA", "cert", "gateway", "gateway.example", "--out", filepath.Join(t.TempDir(), "gateway.pem"), "--dir", backup)
}

func TestAFolderFromBeforeARevocationIssuesAGoodFolder(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	backup, issued := m.backUp(), t.TempDir()
	m.run("cert", "revoke", "e1")
	succeeds(t, "cert", "issue", "e1", issued, "--dir", backup)
	m.do(workload.Kill, "e1")
	check(t, os.RemoveAll(m.folderOf("e1")))
	check(t, os.Rename(issued, m.folderOf("e1")))
	m.do(workload.Restart, "e1")
	check(t, m.awaitReady())
}

func TestAFolderFromBeforeAnEdgeWasAddedRenewsAllOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	backup := m.backUp()
	network, err := topology.Parse("network", []byte(m.run("topology")))
	check(t, err)
	network.Edges = append(network.Edges, topology.Edge{ID: "added", Region: network.Edges[0].Region, Paths: network.Edges[0].Paths, Peer: rig.FreeAddress(t), API: rig.FreeAddress(t)})
	var text strings.Builder
	check(t, network.Write(&text))
	file := writeFile(t, text.String())
	m.run("apply", file)
	fails(t, `"added" has changed`, "cert", "renew", "--dir", backup)
	succeeds(t, "cert", "renew", "e1", "--dir", backup)
	succeeds(t, "apply", file, "--dir", backup)
	succeeds(t, "cert", "renew", "--dir", backup)
}

func TestNothingIsRenewedUnaskedWhileNoNodeAnswers(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	for _, edge := range m.names {
		m.do(workload.Kill, edge)
	}
	fails(t, "no node answers", "cert", "renew", "--dir", m.operator)
	m.run("cert", "renew", "--yes")
}
