package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// caKey is the key of an operator's CA, which may be certified several times.
type caKey struct {
	t       *testing.T
	key     *ecdsa.PrivateKey
	keyFile string
}

func newCAKey(t *testing.T) caKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(t, err)
	der, err := x509.MarshalPKCS8PrivateKey(key)
	check(t, err)
	ca := caKey{t, key, filepath.Join(t.TempDir(), "own.key")}
	check(t, os.WriteFile(ca.keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600))
	return ca
}

// certified returns the file of a certificate that is so many days old.
func (ca caKey) certified(days int) string {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "own"}, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
		NotBefore: time.Now().AddDate(0, 0, -days), NotAfter: time.Now().AddDate(3, 0, -days),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, ca.key.Public(), ca.key)
	check(ca.t, err)
	path := filepath.Join(ca.t.TempDir(), "own.crt")
	check(ca.t, os.WriteFile(path, pki.EncodeCertificates(der), 0o600))
	return path
}

func (m *managed) renewAll() {
	m.t.Helper()
	m.run("cert", "renew")
	for _, edge := range m.names {
		m.deliver(edge, "ca.crt", "node.pem")
	}
}

func (m *managed) replaceCA(flags ...string) {
	m.t.Helper()
	m.run(append([]string{"cert", "new-ca"}, flags...)...)
	m.renewAll()
	m.run("cert", "drop-old-ca")
}

func TestACAThatIsCertifiedAnewCountsAsAnother(t *testing.T) {
	t.Parallel()
	for name, fromFolder := range map[string]bool{"its key alone": false, "the folder's ca.key": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, ca := startManaged(t), newCAKey(t)
			m.replaceCA("--ca-cert", ca.certified(300), "--ca-key", ca.keyFile)
			if fromFolder {
				ca.keyFile = filepath.Join(m.operator, "ca.key")
			}
			m.run("cert", "new-ca", "--ca-cert", ca.certified(1), "--ca-key", ca.keyFile)
			fails(t, "still have a certificate from an old CA", "cert", "drop-old-ca", "--dir", m.operator)
		})
	}
}

func TestAFolderFromBeforeAYoungCAWasReplacedSignsNothing(t *testing.T) {
	t.Parallel()
	m, ca := startManaged(t), newCAKey(t)
	m.replaceCA("--ca-cert", ca.certified(10), "--ca-key", ca.keyFile)
	backup := t.TempDir()
	check(t, os.CopyFS(backup, os.DirFS(m.operator)))
	m.replaceCA()
	fails(t, "a newer CA", "cert", "renew", "--dir", backup)
}

func TestAFolderSignsAfterAForcedDropForAnOldCA(t *testing.T) {
	t.Parallel()
	network, err := topology.Parse("network", []byte(oneLink("")))
	check(t, err)
	c, ca := startCluster(t, network), newCAKey(t)
	succeeds(t, "cert", "new-ca", "--ca-cert", ca.certified(60), "--ca-key", ca.keyFile, "--dir", c.dir)
	succeeds(t, "cert", "drop-old-ca", "--force", "--dir", c.dir)
	succeeds(t, "cert", "renew", "--dir", c.dir)
}

func TestTheCAIsReplacedAfterTheNodesCertificatesHaveExpired(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	folder, err := nodedir.OpenCluster(m.operator)
	check(t, err)
	_, err = folder.Renew(folder.Plan.Unretired(), -time.Hour)
	check(t, err)
	for _, edge := range m.names {
		m.deliver(edge, "node.pem")
	}
	check(t, os.Remove(filepath.Join(m.operator, "ca.key")))
	if said := m.run("cert", "new-ca"); !strings.Contains(said, "no edge was asked") { // Off loopback, none could be.
		t.Errorf("it said: %s", said)
	}
	m.renewAll()
	m.run("cert", "drop-old-ca")
	m.restartAndReserve("e0")
}

func TestOneExpiredCertificateDoesNotHideANewCAFromTheCluster(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	folder, err := nodedir.OpenCluster(m.operator)
	check(t, err)
	_, err = folder.Renew(folder.Plan.Unretired(), -time.Hour)
	check(t, err)
	m.deliver("e0", "node.pem")
	if said := m.run("cert", "new-ca", "--edge", "e0"); strings.Contains(said, "no edge was asked") {
		t.Errorf("it said: %s", said)
	}
}
