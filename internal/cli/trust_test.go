package cli

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

const remoteEdge = "max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}]\nedges: [{id: e0, peer: '192.0.2.1:7100', api: '192.0.2.1:7101', paths: {p: [a]}}]\n"

func foundFolder(t *testing.T, authority *pki.Authority, text string) *nodedir.Cluster {
	t.Helper()
	folder, err := nodedir.FoundWith(authority, t.TempDir(), placement.Found(parseTopology(t, text), nodedir.NewClusterID()), time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	return folder
}

func TestAnAddressIsTrustedForAMovedNodeOfTheClusterOnly(t *testing.T) {
	authority, err := pki.NewAuthority("shared")
	if err != nil {
		t.Fatal(err)
	}
	ours, theirs := foundFolder(t, authority, remoteEdge), foundFolder(t, authority, remoteEdge)
	meet := func(dir string, node *nodedir.Cluster) error {
		to := &target{dir: dir, credential: filepath.Join(ours.Dir, nodedir.AdminFile)}
		c, err := to.dial("", "https://127.0.0.9:7101") // No call is made, so nothing connects.
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		text, err := os.ReadFile(filepath.Join(node.NodeDir(0), "node.pem"))
		if err != nil || c.options.TLS.VerifyConnection == nil {
			t.Fatalf("it goes by the host's name alone, or %v", err)
		}
		return c.options.TLS.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{pki.AllCertificates(text)[0]}})
	}
	if err := meet(ours.Dir, ours); err != nil {
		t.Errorf("a moved node is refused: %v", err)
	}
	if meet(ours.Dir, theirs) == nil || meet(t.TempDir(), ours) == nil {
		t.Error("another cluster's node is accepted, or one that no folder speaks for")
	}
	if _, err := ours.Adopt(placement.RevokeKeys(ours.Plan, 0)); err != nil {
		t.Fatal(err)
	}
	if err := meet(ours.Dir, ours); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a revoked key gives %v", err)
	}
}
