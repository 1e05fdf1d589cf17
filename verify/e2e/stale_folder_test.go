package e2e

import (
	"os"
	"testing"

	"headroom/internal/host/nodedir"
	"headroom/internal/lab/workload"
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
