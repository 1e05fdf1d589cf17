package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"headroom/internal/host/pki"
)

// A caller's own checks of a certificate may go no further than the host's name. A fleet adds what its directory says of the key.

// alsoChecking adds a check of the server's certificate to the caller's own.
func alsoChecking(given *tls.Config, check func(leaf *x509.Certificate) error) *tls.Config {
	config := cmp.Or(given, new(tls.Config)).Clone()
	callers := config.VerifyConnection
	config.VerifyConnection = func(s tls.ConnectionState) error {
		if callers != nil {
			if err := callers(s); err != nil {
				return err
			}
		}
		return check(s.PeerCertificates[0])
	}
	return config
}

func (n *Node) checkUnrevoked(leaf *x509.Certificate) error {
	if pki.IsRevoked(leaf, n.Revocations) {
		return fmt.Errorf("the certificate of %q has been revoked; copy its new node.pem to its machine", leaf.Subject.CommonName)
	}
	return nil
}

// checkSpeaker says why a node's certificate is not a good one of those who may speak for the cluster.
func (d *Directory) checkSpeaker(leaf *x509.Certificate) error {
	n := d.byID[leaf.Subject.CommonName]
	if !slices.Contains(d.speakers, n) {
		return fmt.Errorf("%q may not speak for the cluster", leaf.Subject.CommonName)
	}
	return pki.CheckNode(leaf, d.cluster, n.ID, n.Revocations)
}

// checkSource says why the holder of a certificate is not to be asked for the next directory in a node's place.
func (d *Directory) checkSource(n *Node, leaf *x509.Certificate) error {
	switch {
	case !n.hearsay && !pki.IsNode(leaf): // The operator has put a gateway or a proxy at this address.
		return nil
	case n.ID == "":
		return d.checkSpeaker(leaf)
	}
	return pki.CheckNode(leaf, d.cluster, n.ID, n.Revocations)
}
