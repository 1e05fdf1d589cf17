package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
	"headroom/internal/lab/workload"
)

// managed is a cluster whose operator works in a folder of their own, so that files reach an edge only when they are copied.
type managed struct {
	*cluster
	operator string
	requests int
}

func startManaged(t *testing.T) *managed {
	t.Helper()
	network, err := topology.Parse("network", []byte(oneLink("", "", "", "", "")))
	check(t, err)
	m := &managed{cluster: startCluster(t, network), operator: t.TempDir()}
	m.copy(m.dir, m.operator, "headroom.json", "plan.pb", "ca.crt", "ca.key", nodedir.AdminFile, nodedir.ClientFile)
	return m
}

func (m *managed) copy(from, to string, names ...string) {
	m.t.Helper()
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(from, name))
		check(m.t, err)
		check(m.t, os.WriteFile(filepath.Join(to, name), text, 0o600))
	}
}

func (m *managed) deliver(edge string, names ...string) {
	m.t.Helper()
	m.copy(filepath.Join(m.operator, "nodes", edge), m.folderOf(edge), names...)
}

func (m *managed) run(args ...string) string {
	m.t.Helper()
	return succeeds(m.t, append(args, "--dir", m.operator)...)
}

// restartAndReserve proves that an edge can shake hands afresh, since after a stop it admits only once its peers have spoken.
func (m *managed) restartAndReserve(edge string) {
	m.t.Helper()
	m.do(workload.Stop, edge)
	m.do(workload.Restart, edge)
	m.requests++
	_, err := m.clients[edge].Reserve(m.t.Context(), request(fmt.Sprint("r", m.requests), "p"))
	check(m.t, err)
}

// awaitRefusal starts an edge from files that have leaked, and waits for a running edge to refuse it.
func (m *managed) awaitRefusal(leaked, why string) {
	m.t.Helper()
	startEdge(m.t, leaked, "--peer-listen", "127.0.0.1:0")
	eventually(m.t, func() (err error) {
		for _, edge := range m.names {
			if err = logHas(m.logOf(edge), why); err == nil {
				break
			}
		}
		return err
	})
}

func (m *managed) leak(edge string) string {
	leaked := m.t.TempDir()
	m.copy(m.folderOf(edge), leaked, "node.json", "plan.pb", "ca.crt", "node.pem")
	return leaked
}

func TestTheCAIsReplacedWhileEdgesRun(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	leaked := m.leak("e4")
	m.restartAndReserve("e0")

	own, err := pki.NewAuthority("the operator's own")
	check(t, err)
	key, err := own.KeyPEM()
	check(t, err)
	m.run("cert", "new-ca", "--ca-cert", writeFile(t, string(own.CertPEM())), "--ca-key", writeFile(t, string(key)))
	m.run("cert", "renew")
	m.deliver("e1", "node.pem") // The plan has told it of the new CA, so it does without ca.crt.
	m.restartAndReserve("e1")
	m.restartAndReserve("e2") // It still has its old certificate.
	fails(t, "e0, e2, e3", "cert", "drop-old-ca", "--dir", m.operator)

	for _, edge := range m.names {
		m.deliver(edge, "node.pem", "ca.crt")
	}
	m.run("cert", "drop-old-ca")
	credential, err := pki.LoadCredential(filepath.Join(m.operator, nodedir.ClientFile))
	check(t, err)
	if credential.CA != string(own.CertPEM()) {
		t.Errorf("client.json trusts\n%s", credential.CA)
	}
	m.restartAndReserve("e3")
	_, err = m.clients["e0"].Admission.Get(t.Context(), &v1.GetRequest{Id: "r1"})
	check(t, err)

	old, err := os.ReadFile(filepath.Join(m.dir, "ca.crt"))
	check(t, err)
	check(t, os.WriteFile(filepath.Join(leaked, "ca.crt"), append(old, own.CertPEM()...), 0o600)) // It must not be the one that refuses.
	m.awaitRefusal(leaked, "unknown authority")
}

func TestARevokedKeyIsRefusedAndItsEdgeComesBack(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	leaked := m.leak("e1")
	m.restartAndReserve("e1")
	m.run("cert", "revoke", "e1")
	eventually(t, func() error { // The connections that the key had made are closed too.
		edge, err := m.state("e1")
		return unless(err == nil && edge.GetShares()[0].GetCutOff(), "e1 is not cut off: %v %v", edge, err)
	})
	_, err := m.clients["e1"].Admission.Get(t.Context(), &v1.GetRequest{Id: "r1"})
	check(t, err)

	m.deliver("e1", "node.pem")
	m.restartAndReserve("e1")
	for _, edge := range m.names {
		check(t, os.Truncate(m.logOf(edge), 0))
	}
	m.awaitRefusal(leaked, "has been revoked")
}

func TestALostFolderIsRescued(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	m.run("token", "add", "caller", "--role", "reserve")
	lost := m.operator
	m.operator = filepath.Join(t.TempDir(), "new")
	m.run("rescue", "begin", m.leak("e2"))
	fails(t, "does not take the rescue token", "rescue", "finish", "--dir", m.operator)

	for _, edge := range m.names {
		m.copy(m.operator, m.folderOf(edge), nodedir.RescueFile)
	}
	copied := t.TempDir()
	m.copy(m.operator, copied, nodedir.RescueCredential)
	m.run("rescue", "finish")
	for _, edge := range m.names {
		eventually(t, func() error {
			_, err := headroom("token", "list", "--edge", edge, "--dir", m.operator, "--credential", filepath.Join(copied, nodedir.RescueCredential))
			return unless(err != nil, "%s still takes the rescue token", edge)
		})
	}
	if tokens := m.run("token", "list"); !strings.Contains(tokens, "caller") {
		t.Errorf("a caller's token was lost:\n%s", tokens)
	}
	eventually(t, func() error {
		_, err := headroom("token", "list", "--dir", lost)
		return unless(err != nil, "the lost folder's admin token still works")
	})
	m.run("cert", "renew")
	for _, edge := range m.names {
		m.deliver(edge, "node.pem", "ca.crt")
	}
	m.run("cert", "drop-old-ca")
	m.restartAndReserve("e0")
	m.run("status")
}
