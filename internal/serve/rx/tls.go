package rx

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
)

// With TLS, the handshake comes before any message (RFC 6733, 2.1), and a peer's certificate says which hosts it may be.

func (c *conn) shakeHands(ctx context.Context) error {
	secured, isTLS := c.stream.(*tls.Conn)
	if !isTLS {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, greetingTime)
	defer cancel()
	if err := secured.HandshakeContext(ctx); err != nil {
		return err
	}
	c.certificate = secured.ConnectionState().VerifiedChains[0][0]
	return nil
}

func (c *conn) isCertifiedAs(host identity) bool {
	return c.certificate == nil || c.certificate.VerifyHostname(string(host)) == nil
}

// streamOn returns what messages are read from and written to.
func (s *Server) streamOn(socket net.Conn) net.Conn {
	if s.config.TLS == nil {
		return socket
	}
	config := s.config.TLS.Clone()
	config.ClientAuth, config.ClientCAs, config.SessionTicketsDisabled = tls.RequireAndVerifyClientCert, x509.NewCertPool(), true
	for _, authority := range s.config.PeerAuthorities() {
		config.ClientCAs.AddCert(authority)
	}
	return tls.Server(socket, config)
}
