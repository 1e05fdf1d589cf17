package client

import (
	"crypto/tls"
	"crypto/x509"
	"strings"

	"google.golang.org/grpc/status"
)

// markingRefusals has a caller's own checks of a certificate fail in the words of the standard check.
func markingRefusals(given *tls.Config) *tls.Config {
	if given == nil {
		return nil
	}
	config := given.Clone()
	if verify := given.VerifyConnection; verify != nil {
		config.VerifyConnection = func(s tls.ConnectionState) error { return asRefusal(verify(s)) }
	}
	if verify := given.VerifyPeerCertificate; verify != nil {
		config.VerifyPeerCertificate = func(raw [][]byte, chains [][]*x509.Certificate) error { return asRefusal(verify(raw, chains)) }
	}
	return config
}

func asRefusal(err error) error {
	if err == nil {
		return nil
	}
	return &tls.CertificateVerificationError{Err: err}
}

// untrusted reports whether the edge's certificate did not verify. gRPC keeps only the text of that error.
func untrusted(err error) bool {
	_, cause, _ := strings.Cut(status.Convert(err).Message(), "authentication handshake failed")
	return strings.Contains(cause, "tls: failed to verify certificate: ") || strings.Contains(cause, "x509: ")
}
