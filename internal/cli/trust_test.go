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

func foundFolder(t *testing.T, authority *pki.Authority) *nodedir.Cluster {
	t.Helper()
	folder, err := nodedir.FoundWith(authority, t.TempDir(), placement.Found(parseTopology(t, remoteEdge), nodedir.NewClusterID()), time.Hour)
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
	ours, theirs := foundFolder(t, authority), foundFolder(t, authority)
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

func TestACommandRefusesAKeyThatItsFolderKnowsToBeRevoked(t *testing.T) {
	authority := sure(pki.NewAuthority("shared"))
	ours, theirs := foundFolder(t, authority), foundFolder(t, authority)
	certificate := func(of *nodedir.Cluster) []*x509.Certificate {
		return pki.AllCertificates(sure(os.ReadFile(filepath.Join(of.NodeDir(0), "node.pem"))))
	}
	leaked := certificate(ours)
	sure(ours.Adopt(placement.RevokeKeys(ours.Plan, 0)))
	sure(ours.Renew(ours.Plan.Unretired(), time.Hour))
	for way, name := range map[string]string{"--edge": "e0", "--api": ""} {
		meet := func(credentialOf *nodedir.Cluster, shown []*x509.Certificate) error {
			to := &target{dir: ours.Dir, credential: filepath.Join(credentialOf.Dir, nodedir.AdminFile)}
			c := sure(to.dial(name, "https://127.0.0.1:7101")) // No call is made, so nothing connects.
			defer c.Close()
			return c.options.TLS.VerifyConnection(tls.ConnectionState{PeerCertificates: shown})
		}
		if err := meet(ours, leaked); err == nil || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("%s: the revoked key gives %v", way, err)
		}
		if err := meet(ours, certificate(ours)); err != nil {
			t.Errorf("%s: the key that replaced it gives %v", way, err)
		}
		if err := meet(theirs, certificate(theirs)); err != nil {
			t.Errorf("%s: with another cluster's credential, its node of that number gives %v", way, err)
		}
	}
}
