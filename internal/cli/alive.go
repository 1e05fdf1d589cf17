package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
)

// answersDirectly reports whether an edge that its peers cannot reach still runs. A refusal is an answer too:
// an edge that is cut off knows of no token or authority that has come since.
func (a *admin) answersDirectly(p *plan.Plan, name string) bool {
	id, ok := placement.NodeNamed(p, name)
	if !ok {
		return false
	}
	edge, err := a.to.dial(name, p.Nodes[id].APIAddr)
	if err != nil {
		return false
	}
	defer edge.Close()
	ctx, cancel := context.WithTimeout(a.cmd.Context(), probeTimeout)
	defer cancel()
	answer, err := edge.Status.GetEdge(ctx, &v1.GetEdgeRequest{})
	switch {
	case err == nil:
		return answer.Id == name
	case slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, status.Code(err)):
		return certifiedName(ctx, p.Nodes[id].APIAddr) == name
	}
	return true
}

// certifiedName returns the name in the certificate that an address shows, whoever has signed it, or else nothing.
func certifiedName(ctx context.Context, address string) string {
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}}
	_, err := dialer.DialContext(ctx, "tcp", address) // It trusts nobody, so no connection is left to close.
	if untrusted, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return untrusted.UnverifiedCertificates[0].Subject.CommonName
	}
	return ""
}
