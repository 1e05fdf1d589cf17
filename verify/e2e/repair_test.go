package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// ownCA returns the flags for an issuing CA under a root, and the text of their chain.
func ownCA(t *testing.T, rootEnds, issuingEnds time.Time) (flags []string, chain []byte) {
	t.Helper()
	var parent *x509.Certificate
	var signer *ecdsa.PrivateKey
	for i, end := range []time.Time{rootEnds, issuingEnds} {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		check(t, err)
		template := &x509.Certificate{Subject: pkix.Name{CommonName: fmt.Sprint("ca ", i)}, NotBefore: time.Now().Add(-time.Hour), NotAfter: end,
			IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
		if parent == nil {
			parent, signer = template, key
		}
		der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
		check(t, err)
		parent, err = x509.ParseCertificate(der)
		check(t, err)
		signer, chain = key, append(pki.EncodeCertificates(der), chain...)
	}
	der, err := x509.MarshalPKCS8PrivateKey(signer)
	check(t, err)
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	return []string{"--ca-cert", writeFile(t, string(chain)), "--ca-key", writeFile(t, string(key))}, chain
}

func TestAClusterComesBackFromAnExpiredCA(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	// The plan then lists the CA that is to expire. The root ends first, and no node ever sees the root.
	end := time.Now().Add(15 * time.Second)
	flags, _ := ownCA(t, end, end.AddDate(5, 0, 0))
	m.run(append([]string{"cert", "new-ca"}, flags...)...)
	fails(t, "cert new-ca", "cert", "renew", "--dir", m.operator)
	deliverAll := func() {
		for _, edge := range m.names {
			m.deliver(edge, "node.pem", "ca.crt")
		}
	}
	deliverAll()
	m.run("cert", "drop-old-ca", "--force")

	time.Sleep(time.Until(end.Add(time.Second)))
	fails(t, "the CA expired", "cert", "renew", "--dir", m.operator)
	if said := m.run("cert", "new-ca"); !strings.Contains(said, "no edge was asked") {
		t.Error(said)
	}
	m.run("cert", "renew")
	deliverAll()
	m.restartAndReserve("e1")
	m.run("cert", "drop-old-ca")
	m.restartAndReserve("e2")
	text, err := os.ReadFile(filepath.Join(m.operator, "ca.crt"))
	check(t, err)
	if left := pki.AllCertificates(text); len(left) != 1 || time.Until(left[0].NotAfter) < 365*24*time.Hour {
		t.Errorf("ca.crt holds\n%s", text)
	}
}

func TestCallersGetTheRootAndEdgesDoNotTrustIt(t *testing.T) {
	t.Parallel()
	far := time.Now().AddDate(5, 0, 0)
	flags, chain := ownCA(t, far, far)
	edge := startSecuredEdge(t, flags...)
	succeeds(t, "cert", "renew", "--yes", "--dir", edge.dir)
	for _, name := range []string{"ca.crt", "nodes/e0/ca.crt"} {
		trusted, err := pki.ParseCertificates(edge.file(t, name))
		if err != nil || len(trusted) != 1 || !trusted[0].Equal(pki.AllCertificates(chain)[0]) {
			t.Errorf("%s makes an edge trust %d CAs: %v", name, len(trusted), err)
		}
	}
	// Like Node, this asks OpenSSL for a chain that ends in a root.
	runPython(t, "-c", `import ssl, socket, sys
context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
context.load_verify_locations(sys.argv[1])
context.wrap_socket(socket.create_connection(sys.argv[2].split(":")), server_hostname="e0.example")`, filepath.Join(edge.dir, "ca.crt"), edge.address)
}

func TestTheOperatorsCommandsOutlastTheClientToken(t *testing.T) {
	t.Parallel()
	edge := startSecuredEdge(t)
	at := []string{"--dir", edge.dir, "--api", "https://" + edge.address}
	eventually(t, func() error { _, err := headroom(append([]string{"token", "revoke", "client"}, at...)...); return err })
	client := filepath.Join(edge.dir, nodedir.ClientFile)
	fails(t, "revoked", append([]string{"status", "--credential", client}, at...)...)
	for range 2 {
		for _, command := range [][]string{{"status"}, {"status", "e0"}, {"list"}, {"events"}} {
			succeeds(t, append(command, at...)...)
		}
		check(t, os.RemoveAll(client))
	}
}

func TestTheRoleOperateDeclaresLinksAndNoMore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	up(t, dir)
	file := filepath.Join(t.TempDir(), "alarm.json")
	succeeds(t, "token", "add", "alarm", "--role", "operate", "--out", file, "--dir", dir)
	as := func(args ...string) []string { return append(args, "--dir", dir, "--credential", file) }
	for _, command := range [][]string{{"link-down", "core-1"}, {"link-up", "core-1"}, {"status"}} {
		succeeds(t, as(command...)...)
	}
	fails(t, "needs the role admin", as("put-back", "edge-001", "--yes")...)
	succeeds(t, "put-back", "edge-001", "--yes", "--dir", dir)
	eventually(t, func() error {
		said, err := headroom(as("fence", "end", "edge-001", "--yes")...)
		return unless(err != nil && strings.Contains(said+err.Error(), "needs the role admin"), "fence end gives %v: %s", err, said)
	})
	fails(t, "needs the role admin", as("token", "add", "other", "--role", "admin")...)
	fails(t, "needs the role admin", as("cert", "revoke", "edge-001")...)
	fails(t, "needs the role reserve", as("reserve", "--edge", "edge-001", "--path", "iptv", "--rate", "1Mbps", "--ttl", "1m")...)
}

func TestCommandsGoPastAnEdgeThatIsCutOff(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	up(t, dir)
	for i := range 3 {
		succeeds(t, "fault", "cut", "edge-001", "--dir", dir)
		succeeds(t, "token", "add", fmt.Sprint("t", i), "--role", "read", "--dir", dir)
		succeeds(t, "fault", "heal", "edge-001", "--dir", dir)
	}
	succeeds(t, "fault", "cut", "edge-001", "--dir", dir)
	eventually(t, func() error {
		said := succeeds(t, "status", "--edge", "edge-001", "--dir", dir)
		if strings.Contains(said, "refound") || strings.Contains(said, "fence end") {
			t.Fatalf("the edge that is cut off says:\n%s", said)
		}
		return unless(strings.Contains(said, "edge-001 is cut off"), "it says:\n%s", said)
	})
	if said := succeeds(t, "status", "--dir", dir); strings.Contains(said, "is cut off") {
		t.Errorf("with no edge named, status says:\n%s", said)
	}
}

func runPython(t *testing.T, args ...string) {
	t.Helper()
	if said, err := exec.CommandContext(t.Context(), needProgram(t, "python3"), args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}
