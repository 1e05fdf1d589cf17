package cli

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"headroom/internal/host/pki"
)

// expectEdge makes a TLS configuration know an edge by the name in its certificate, in place of the
// host. That name stays right when the machine moves, and tells two edges apart that have swapped
// addresses. A certificate that is no node's, such as a proxy's, must still be for the host.
func expectEdge(config *tls.Config, name, host string) {
	config.InsecureSkipVerify = true // VerifyConnection does the whole check instead.
	config.VerifyConnection = func(s tls.ConnectionState) error {
		leaf, options := s.PeerCertificates[0], x509.VerifyOptions{Roots: config.RootCAs, Intermediates: x509.NewCertPool()}
		for _, c := range s.PeerCertificates[1:] {
			options.Intermediates.AddCert(c)
		}
		if _, err := leaf.Verify(options); err != nil {
			return err
		}
		if _, err := pki.NodeOf(leaf); err != nil {
			return leaf.VerifyHostname(host)
		}
		if leaf.Subject.CommonName != name {
			return fmt.Errorf("%s answers there, not %s", leaf.Subject.CommonName, name)
		}
		return nil
	}
}
