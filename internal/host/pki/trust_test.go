package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/plan"
)

// holder is a node of the cluster "ours" whose folder names one authority.
func holder(t *testing.T, signer, inFolder *Authority, s Subject, keys plan.Keys) *Identity {
	t.Helper()
	path := filepath.Join(t.TempDir(), "node.pem")
	write(t, path, must(signer.Issue(s, time.Hour)))
	i := must(LoadIdentity(s.ID, path, inFolder.CertPEM(), slog.New(slog.DiscardHandler)))
	i.SetKeys("ours", keys)
	return i
}

func TestThePlanSaysWhichPeersAreAccepted(t *testing.T) {
	old, next := must(NewAuthority("ours")), must(NewAuthority("ours"))
	both := plan.Keys{Authorities: [][]byte{old.Certificate().Raw, next.Certificate().Raw}}
	dropped := plan.Keys{Authorities: both.Authorities[1:], Retired: []string{plan.Fingerprint(old.Certificate().Raw)}}
	revoked := plan.Keys{Authorities: both.Authorities, Revocations: []plan.Revocation{{Node: 2, Count: 1}}}
	for name, c := range map[string]struct {
		signer *Authority
		peer   Subject
		keys   plan.Keys
		want   bool
	}{
		"a CA that is not yet trusted":     {next, Subject{ID: 2}, plan.Keys{}, false},
		"a new CA":                         {next, Subject{ID: 2}, both, true},
		"the old CA beside it":             {old, Subject{ID: 2}, both, true},
		"a dropped CA that ca.crt names":   {old, Subject{ID: 2}, dropped, false},
		"a revoked key":                    {old, Subject{ID: 2}, revoked, false},
		"the key that replaced it":         {old, Subject{ID: 2, Revocations: 1}, revoked, true},
		"another node's key":               {old, Subject{ID: 3}, revoked, true},
		"another cluster with the same CA": {old, Subject{ID: 2, Cluster: "theirs"}, both, false},
	} {
		judge, peer := holder(t, next, old, Subject{ID: 1, Cluster: "ours"}, plan.Keys{}), holder(t, c.signer, old, c.peer, both)
		listening := judge.AcceptConfig()
		judge.SetKeys("ours", c.keys)
		open := tls.ConnectionState{PeerCertificates: []*x509.Certificate{peer.certificate().Leaf}}
		called, calls := shake(t, peer.DialConfig(1), listening), shake(t, judge.DialConfig(c.peer.ID), peer.AcceptConfig())
		if called != c.want || calls != c.want || judge.Accepts(open) != c.want {
			t.Errorf("%s: accepted %v, dialled %v, kept %v; want %v", name, called, calls, judge.Accepts(open), c.want)
		}
	}
}

func TestACertificateThatNamesNoClusterPassesOnlyUnderThatClustersOwnCA(t *testing.T) {
	for name, c := range map[string]struct {
		ca   *Authority
		want bool
	}{
		"an operator's CA":                     {authorityUnder(authorityUnder(nil, "root"), "issuing"), false},
		"one that is called as the cluster is": {authorityUnder(nil, "ours"), false},
		"another cluster's":                    {must(NewAuthority("theirs")), false},
		"the CA that the first releases made":  {authorityUnder(nil, "Headroom cluster ours"), true},
	} {
		judge, peer := holder(t, c.ca, c.ca, Subject{ID: 1, Cluster: "ours"}, plan.Keys{}), holder(t, c.ca, c.ca, Subject{ID: 2}, plan.Keys{})
		called, calls := shake(t, peer.DialConfig(1), judge.AcceptConfig()), shake(t, judge.DialConfig(2), peer.AcceptConfig())
		if starts := peer.Check() == nil; called != c.want || calls != c.want || starts != c.want {
			t.Errorf("%s: accepted %v, dialled %v, starts %v; want %v", name, called, calls, starts, c.want)
		}
	}
}

func TestACertificateThatCameBeforeItsCAIsTakenUpLater(t *testing.T) {
	old, next := must(NewAuthority("ours")), must(NewAuthority("ours"))
	i := holder(t, old, old, Subject{ID: 1}, plan.Keys{})
	first := i.Expires()
	if write(t, i.path, must(next.Issue(Subject{ID: 1}, 48*time.Hour))); !i.Expires().Equal(first) {
		t.Fatal("it took up a certificate that its peers would refuse")
	}
	if i.SetKeys("ours", plan.Keys{Authorities: [][]byte{next.Certificate().Raw}}); !i.Expires().After(first) || i.Check() != nil {
		t.Fatalf("it did not take the certificate up: %v", i.Check())
	}
}

func TestARunningNodeThatMissedANewCATakesItFromItsFolder(t *testing.T) {
	old, next := must(NewAuthority("ours")), must(NewAuthority("ours"))
	files := map[string][]byte{"node.pem": must(next.Issue(Subject{ID: 1}, time.Hour)), AuthoritiesFile: next.CertPEM()}
	for _, order := range [][]string{{"node.pem", AuthoritiesFile}, {AuthoritiesFile, "node.pem"}} {
		missed, peer := holder(t, old, old, Subject{ID: 1}, plan.Keys{}), holder(t, next, next, Subject{ID: 2}, plan.Keys{})
		for _, name := range order {
			if shake(t, missed.DialConfig(2), peer.AcceptConfig()) {
				t.Fatalf("%v: the two connect before %s is copied", order, name)
			}
			write(t, filepath.Join(filepath.Dir(missed.path), name), files[name])
		}
		if !shake(t, missed.DialConfig(2), peer.AcceptConfig()) || !shake(t, peer.DialConfig(1), missed.AcceptConfig()) {
			t.Errorf("%v: the two do not connect", order)
		}
	}
}

// intermediate makes an authority under a company's root, and returns it as the operator's files.
func intermediate(t *testing.T, root *Authority, validity time.Duration, change func(*x509.Certificate)) (cert, key string) {
	t.Helper()
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "issuing"}, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true}
	change(template)
	a := must(sign(template, validity, root))
	cert, key = filepath.Join(t.TempDir(), "ca.crt"), filepath.Join(t.TempDir(), "ca.key")
	write(t, cert, []byte("\ufeff"+strings.ReplaceAll(string(a.CertPEM())+string(root.CertPEM()), "\n", "\r\n")))
	write(t, key, bytes.TrimPrefix(must(a.KeyPEM()), a.CertPEM()))
	return cert, key
}

func TestAnOperatorsOwnCA(t *testing.T) {
	root := must(sign(&x509.Certificate{Subject: pkix.Name{CommonName: "root"}, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true}, 100*day, nil))
	own := must(LoadAuthority(intermediate(t, root, 10*day, func(*x509.Certificate) {})))
	node := identity(t, own, 1, DefaultValidity)
	caller := root.NewCredential().TLS()
	caller.ServerName, caller.MaxVersion, caller.MinVersion = "127.0.0.1", tls.VersionTLS12, tls.VersionTLS12
	if !shake(t, caller, node.APIConfig()) || !node.Expires().Equal(own.Certificate().NotAfter) {
		t.Errorf("a TLS 1.2 caller that trusts only the root is refused, or the certificate outlasts its CA: %v", node.Expires())
	}
	sibling := must(LoadAuthority(intermediate(t, root, 10*day, func(*x509.Certificate) {})))
	stranger := identity(t, sibling, 2, time.Hour).DialConfig(1)
	if stranger.RootCAs = node.trust.Load().roots; shake(t, stranger, node.AcceptConfig()) {
		t.Error("a peer under another of the root's authorities is accepted")
	}

	for want, change := range map[string]func(*x509.Certificate){
		"not that of a CA":      func(c *x509.Certificate) { c.IsCA = false },
		"node.headroom.invalid": func(c *x509.Certificate) { c.PermittedDNSDomains = []string{"example.net"} },
		"server and client":     func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth} },
	} {
		if _, err := LoadAuthority(intermediate(t, root, day, change)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if _, err := LoadAuthority(intermediate(t, root, -day, func(*x509.Certificate) {})); err == nil || !strings.Contains(err.Error(), "expired") {
		t.Errorf("an expired CA gave %v", err)
	}
}
