package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"headroom/internal/host/pki"
	"headroom/internal/lab/workload"
)

// renewed lists the edges whose folders have the operator's newest file.
func (m *managed) renewed() (edges []string) {
	m.t.Helper()
	for _, edge := range m.names {
		made, err := os.ReadFile(filepath.Join(m.operator, "nodes", edge, "node.pem"))
		check(m.t, err)
		held, err := os.ReadFile(filepath.Join(m.folderOf(edge), "node.pem"))
		check(m.t, err)
		if bytes.Equal(made, held) {
			edges = append(edges, edge)
		}
	}
	return edges
}

func (m *managed) expectRenewed(want ...string) {
	m.t.Helper()
	if got := m.renewed(); !slices.Equal(got, want) {
		m.t.Fatalf("%v have their new certificates, and %v should", got, want)
	}
}

func TestRenewedCertificatesReachRunningNodesWithNoCopy(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	m.do(workload.Stop, "e3")
	m.run("cert", "renew")
	m.expectRenewed("e0", "e1", "e2", "e4")

	m.do(workload.Restart, "e3")
	check(t, m.awaitReady())
	m.run("cert", "renew", "e3")
	m.expectRenewed(m.names...)
	m.restartAndReserve("e1")
}

func TestKeysOfANewCAAreSentOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	m.run("cert", "new-ca")
	m.run("cert", "renew")
	m.expectRenewed()

	m.run("cert", "renew", "--old-ca-is-safe")
	m.expectRenewed(m.names...)
	m.run("cert", "drop-old-ca")
	m.restartAndReserve("e2")

	// A node that loses its data has only its folder's word on the CA.
	text, err := os.ReadFile(filepath.Join(m.folderOf("e2"), "ca.crt"))
	check(t, err)
	newest, err := os.ReadFile(filepath.Join(m.operator, "ca.crt"))
	check(t, err)
	if !slices.ContainsFunc(pki.AllCertificates(text), pki.AllCertificates(newest)[0].Equal) {
		t.Error("the node's ca.crt lacks the CA of its new certificate")
	}
}
