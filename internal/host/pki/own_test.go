package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func authorityUnder(parent *Authority, name string) *Authority {
	return must(sign(&x509.Certificate{Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true}, 100*day, parent))
}

func TestACAThatHasNotBegunSignsNothing(t *testing.T) {
	root := authorityUnder(nil, "root")
	early := authorityUnder(root, "issuing")
	template := *early.Certificate()
	template.NotBefore = time.Now().Add(day)
	early.chain[0] = must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, &template, root.Certificate(), template.PublicKey, root.key))))
	if _, err := early.Issue(Subject{Name: "e"}, DefaultValidity); err == nil || !strings.Contains(err.Error(), "not valid until") {
		t.Errorf("got %v", err)
	}
}

func TestACertificateFromBelowACAIsNotThatCAsOwn(t *testing.T) {
	upper := authorityUnder(authorityUnder(nil, "root"), "upper")
	for signer, want := range map[*Authority]bool{upper: true, authorityUnder(upper, "lower"): false} {
		if got := shake(t, SignedBy(upper.Certificate(), 1), identity(t, signer, 1, day).APIConfig()); got != want {
			t.Errorf("a certificate from %s is accepted: %t", signer.Certificate().Subject.CommonName, got)
		}
	}
}

func TestARootVouchesForADroppedCAUnderIt(t *testing.T) {
	root := authorityUnder(nil, "root")
	dropped := []*x509.Certificate{authorityUnder(root, "first").Certificate()}
	for above, want := range map[*Authority]bool{root: true, authorityUnder(nil, "other"): false} {
		text := EncodeTrust(authorityUnder(above, "second").chain, above.chain)
		if got := StillVouchesFor(text, dropped); got != want {
			t.Errorf("under %s: %t", above.Certificate().Subject.CommonName, got)
		}
	}
}

// This is expected to fail: the test passes for as long as the known issue shows.
func TestKnownIssueACallerThatTrustsTheRootAcceptsADroppedCA(t *testing.T) {
	root := authorityUnder(nil, "root")
	leaked := identity(t, authorityUnder(root, "dropped"), 1, day)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(EncodeTrust(authorityUnder(root, "new").chain, root.chain)) // OpenSSL takes the whole file.
	if !shake(t, &tls.Config{RootCAs: roots, ServerName: NodeName(1)}, leaked.APIConfig()) {
		t.Error("it is refused, so this is no longer a known issue")
	}
}

func TestAnEncryptedKeyIsRefusedWithTheCommandThatDecryptsIt(t *testing.T) {
	for _, key := range []*pem.Block{{Type: "ENCRYPTED PRIVATE KEY"}, {Type: "EC PRIVATE KEY", Headers: map[string]string{"Proc-Type": "4,ENCRYPTED"}}} {
		if _, err := ParseAuthority(authorityUnder(nil, "root").CertPEM(), pem.EncodeToMemory(key)); err == nil || !strings.Contains(err.Error(), "openssl pkey") {
			t.Errorf("%s: got %v", key.Type, err)
		}
	}
}

func TestAChainWithAGapIsRefused(t *testing.T) {
	root := authorityUnder(nil, "root")
	policy := authorityUnder(root, "policy")
	issuing := authorityUnder(policy, "issuing")
	for name, c := range map[string]struct {
		above []*Authority
		taken bool
	}{
		"whole": {[]*Authority{policy, root}, true}, "out of order": {[]*Authority{root, policy}, true}, "no root": {[]*Authority{policy}, true},
		"a gap": {[]*Authority{root}, false}, "another root": {[]*Authority{policy, authorityUnder(nil, "other")}, false},
	} {
		given := &Authority{chain: []*x509.Certificate{issuing.Certificate()}, key: issuing.key}
		for _, ca := range c.above {
			given.chain = append(given.chain, ca.Certificate())
		}
		path := filepath.Join(t.TempDir(), "ca.pem")
		if err := os.WriteFile(path, must(given.KeyPEM()), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadAuthority(path, path); (err == nil) != c.taken {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
