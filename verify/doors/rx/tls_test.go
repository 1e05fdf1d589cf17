package rx

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"

	"headroom/internal/lab/rxpeer"
	"headroom/verify/doors/rig"
)

// certify makes a certificate for a name. With no issuer, it is an authority's.
func certify(t *testing.T, issuer *tls.Certificate, name string) *tls.Certificate {
	t.Helper()
	public, private, err := ed25519.GenerateKey(rand.Reader)
	rig.Check(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), BasicConstraintsValid: true, IsCA: issuer == nil}
	template.Subject.CommonName, template.DNSNames = name, []string{name}
	if ip := net.ParseIP(name); ip != nil {
		template.DNSNames, template.IPAddresses = nil, []net.IP{ip}
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, public, issuer.PrivateKey)
	rig.Check(t, err)
	leaf, err := x509.ParseCertificate(der)
	rig.Check(t, err)
	return &tls.Certificate{Certificate: [][]byte{der}, Leaf: leaf, PrivateKey: private}
}

func inPEM(c *tls.Certificate) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Leaf.Raw}))
}

func TestOverTLSOnlyAPeersCertificateGivesItsName(t *testing.T) {
	n, address := startNetwork(t), rig.FreeAddress(t)
	host, port, _ := net.SplitHostPort(address)
	authority, other := certify(t, nil, "ca.example.net"), certify(t, nil, "other.example.net")
	own := certify(t, authority, host)
	key, err := x509.MarshalPKCS8PrivateKey(own.PrivateKey)
	rig.Check(t, err)
	authorities := rig.WriteFile(t, "ca.pem", "\ufeff"+inPEM(authority))
	process := rig.Start(t, rig.Binary, "gateway", "--dir", n.Dir, "--listen", rig.FreeAddress(t),
		"--cert", rig.WriteFile(t, "gateway.pem", inPEM(own)+string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))),
		"--rx", address, "--rx-peer", proxyName+"=127.0.0.0/8", "--rx-peer", "neighbour.example.net=127.0.0.0/8", "--rx-peer-ca", authorities)
	process.AwaitListening(address)
	g, roots := &gateway{t: t, host: host, port: port}, x509.NewCertPool()
	roots.AddCert(authority.Leaf)
	secured := func(c *tls.Certificate) net.Conn {
		shows := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c, nil }
		return tls.Client(g.dial(), &tls.Config{RootCAs: roots, ServerName: host, GetClientCertificate: shows})
	}
	as := func(name rxpeer.Host, conn net.Conn) peer {
		p := peer{rxpeer.New(conn, name), t}
		t.Cleanup(p.Close)
		return p
	}
	p := g.greet(secured(certify(t, authority, proxyName)))
	p.opens()

	for name, conn := range map[string]net.Conn{"no TLS": g.dial(), "no certificate": secured(new(tls.Certificate)), "another authority": secured(certify(t, other, proxyName))} {
		answer, err := as(proxyName, conn).Ask(p.CER(rxpeer.Rx))
		rig.Check(t, rig.Unless(err != nil, "with %s, a program got %v", name, answer))
	}
	neighbours := certify(t, authority, "neighbour.example.net")
	as(proxyName, secured(neighbours)).gets(diam.UnknownPeer, p.CER(rxpeer.Rx))
	agent := as("neighbour.example.net", secured(neighbours))
	agent.gets(diam.Success, agent.CER(rxpeer.Relay))
	agent.gets(diam.AuthorizationRejected, p.AAR(session, rxpeer.Base(avp.RouteRecord, datatype.DiameterIdentity(proxyName))))
	agent.gets(diam.AuthorizationRejected, p.STR(session))
	n.holds("down=80 up=80")

	time.Sleep(1500 * time.Millisecond) // The gateway's read has timed out once by then, which TLS must outlast.
	n.Headroom("link-down", "inward")
	p.agreesToAbort()
	n.holds("")
	rig.Check(t, rig.Unless(len(agent.Requests) == 0, "the abort went to the neighbour too"))

	rig.Check(t, os.WriteFile(authorities, []byte(inPEM(other)), 0o600))
	rig.Eventually(t, func() error {
		next := as(proxyName, secured(certify(t, other, proxyName)))
		defer next.Close()
		return next.tries(diam.Success, p.CER(rxpeer.Rx))
	})
}
