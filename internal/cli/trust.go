package cli

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// checkEdge knows an edge by the name in its certificate, in place of the
// host. That name stays right when the machine moves, and tells two edges apart that have swapped
// addresses. A certificate that is no node's, such as a proxy's, must still be for the host.
func checkEdge(leaf *x509.Certificate, name, host string) error {
	if _, err := pki.NodeOf(leaf); err != nil {
		return leaf.VerifyHostname(host)
	}
	if leaf.Subject.CommonName != name {
		return fmt.Errorf("%s answers there, not %s", leaf.Subject.CommonName, name)
	}
	return nil
}

// checkNodeOf accepts a certificate for the host, or that of a node which has moved there. Only the cluster's
// folder in dir can say whose keys are still good, so without one the host's name must fit.
func checkNodeOf(leaf *x509.Certificate, dir, host string) error {
	wrongHost := leaf.VerifyHostname(host)
	if wrongHost == nil {
		return nil
	}
	folder, err := nodedir.OpenCluster(dir)
	if err != nil {
		return fmt.Errorf("%w; if the node has moved, give the cluster's folder with --dir", wrongHost)
	}
	if err := pki.CheckMember(leaf, folder.Plan); err != nil {
		return fmt.Errorf("%w, and %w", wrongHost, err)
	}
	return nil
}

// revokedKeys reads the cluster's folder once, however many nodes are dialled. A command with --api needs no folder,
// and without one it knows of no revocation.
func (t *target) revokedKeys() pki.Revoked {
	if t.revoked == nil {
		t.revoked = new(pki.Revoked)
		if folder, err := nodedir.OpenCluster(t.dir); err == nil {
			*t.revoked = pki.RevokedIn(folder.Plan)
		}
	}
	return *t.revoked
}

// expectServer says whom an HTTPS address must show before it is sent a token: the edge with a name, or with "" any node.
func (t *target) expectServer(config *tls.Config, name, host string) {
	revoked, dir := t.revokedKeys(), t.dir
	judgeSubject(config, func(leaf *x509.Certificate) error {
		switch {
		case revoked.Has(leaf):
			return fmt.Errorf("the certificate of %q has been revoked; copy its new node.pem from %s to its machine", leaf.Subject.CommonName, dir)
		case name != "" && leaf.Subject.CommonName != name && arePair(dir, name, leaf.Subject.CommonName): // A command follows the lead.
			return checkEdge(leaf, leaf.Subject.CommonName, host)
		case name != "":
			return checkEdge(leaf, name, host)
		}
		return checkNodeOf(leaf, dir, host)
	})
}

// judgeSubject keeps the check of a server's chain, and replaces that of its name.
func judgeSubject(config *tls.Config, judge func(leaf *x509.Certificate) error) {
	config.InsecureSkipVerify = true // VerifyConnection does the whole check instead.
	config.VerifyConnection = func(s tls.ConnectionState) error {
		leaf, options := s.PeerCertificates[0], x509.VerifyOptions{Roots: config.RootCAs, Intermediates: x509.NewCertPool()}
		for _, c := range s.PeerCertificates[1:] {
			options.Intermediates.AddCert(c)
		}
		if _, err := leaf.Verify(options); err != nil {
			return err
		}
		return judge(leaf)
	}
}
