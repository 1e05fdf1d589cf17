package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/peer"
)

// answersDirectly reports whether an edge that its peers cannot reach still runs. It knows of no address that has come since.
func (a *admin) answersDirectly(p *plan.Plan, name string) bool {
	id, ok := placement.NodeNamed(p, name)
	return ok && slices.ContainsFunc(p.Halves(id), func(half unit.NodeID) bool { return a.nodeAnswers(p, half) })
}

func (a *admin) nodeAnswers(p *plan.Plan, id unit.NodeID) bool {
	n := &p.Nodes[id]
	addresses := append(peer.OtherAddresses(n.APIAddr, n.FormerAPIs), n.APIAddr)
	ctx, cancel := probeContext(a.cmd.Context(), addresses...)
	defer cancel()
	found := make(chan bool, len(addresses))
	for _, address := range addresses {
		to := *a.to // Dialling may change it.
		to.tokenless = !p.HasAuthority(id)
		go func() { found <- answersAt(ctx, &to, n, address) }()
	}
	for range addresses {
		if <-found {
			return true
		}
	}
	return false
}

// answersAt counts a refusal as an answer too, since an edge that is cut off knows of no new token or authority.
// Anything may listen at an address that the edge has left, so there it must show its name.
func answersAt(ctx context.Context, to *target, n *plan.Node, address string) bool {
	edge, err := to.dial(n.Name, address)
	if err != nil {
		return false
	}
	defer edge.Close()
	answer, err := edge.Status.GetEdge(ctx, &v1.GetEdgeRequest{})
	switch {
	case err == nil:
		return answer.Id == n.Name
	case address != n.APIAddr, slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, status.Code(err)):
		return certifiedName(ctx, address) == n.Name
	}
	return true
}

// certifiedName returns the name in the certificate that an address shows, whoever has signed it, or else nothing.
func certifiedName(ctx context.Context, address string) string {
	host, _, _ := net.SplitHostPort(address) // The dial fails too if this does.
	err := shakeHands(ctx, address, &tls.Config{RootCAs: x509.NewCertPool(), ServerName: host, MinVersion: tls.VersionTLS13})
	if untrusted, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return untrusted.UnverifiedCertificates[0].Subject.CommonName
	}
	return ""
}
