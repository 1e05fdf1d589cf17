package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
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

func TestARenewalNamesEveryNodeThatItHasMissed(t *testing.T) {
	t.Parallel()
	var keys []string
	nodes := spareAddresses(t, 12)
	for _, n := range nodes {
		keys = append(keys, fmt.Sprintf("peer: %q, api: %q", n.PeerAddr, n.APIAddr))
	}
	dir := t.TempDir()
	succeeds(t, "init", "--dir", dir, "--topology", writeFile(t, oneLink(keys...)))
	startEdge(t, filepath.Join(dir, "nodes", "e0"), "--api-listen", nodes[0].APIAddr)
	if said := succeeds(t, "cert", "renew", "--yes", "--dir", dir); !strings.Contains(said, "e1, e2, e3, e4, e5, e6, e7, e8, e9, e10, e11: it does not answer") {
		t.Error(said)
	}
}

func TestRenewalsThatOverlapSayWhatEachNodeHas(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	if said := m.run("cert", "renew", "e1", "e1"); !strings.Contains(said, "1 of 1 nodes") {
		t.Error(said)
	}
	var commands sync.WaitGroup
	for range 4 {
		commands.Go(func() {
			said, err := headroom("cert", "renew", "--dir", m.operator)
			if explained := strings.Contains(said, "5 of 5 nodes") || strings.Contains(said, "another renewal"); err != nil || !explained || strings.Contains(said, "sealed") {
				t.Error(said, err)
			}
		})
	}
	commands.Wait()
	m.run("cert", "renew")
	m.expectRenewed(m.names...)
}
