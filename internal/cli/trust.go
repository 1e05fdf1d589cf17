package cli

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// expectEdge makes a TLS configuration know an edge by the name in its certificate, in place of the
// host. That name stays right when the machine moves, and tells two edges apart that have swapped
// addresses. A certificate that is no node's, such as a proxy's, must still be for the host.
func expectEdge(config *tls.Config, name, host string) {
	judgeSubject(config, func(leaf *x509.Certificate) error {
		if _, err := pki.NodeOf(leaf); err != nil {
			return leaf.VerifyHostname(host)
		}
		if leaf.Subject.CommonName != name {
			return fmt.Errorf("%s answers there, not %s", leaf.Subject.CommonName, name)
		}
		return nil
	})
}

// expectNodeOf accepts a certificate for the host, or that of a node which has moved there. Only the cluster's
// folder in dir can say whose keys are still good, so without one the host's name must fit.
func expectNodeOf(config *tls.Config, dir, host string) {
	judgeSubject(config, func(leaf *x509.Certificate) error {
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
