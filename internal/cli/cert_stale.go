package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// signer is a cluster's folder, with what the running nodes have shown of how current it is.
type signer struct {
	*nodedir.Cluster
	answered  bool       // Some node has shown its certificate.
	later     *plan.Plan // The running plan, if it is known to be newer than the folder's.
	hasLeader bool       // That plan came from the steward that orders changes.
}

// checkNodes refuses to sign for nodes, or with none for all, if the running plan would give them other certificates.
func (s *signer) checkNodes(ids []unit.NodeID) error {
	if s.later == nil {
		return nil
	}
	if len(ids) == 0 {
		ids = append(s.Plan.Unretired(), s.later.Unretired()...)
	}
	for _, id := range ids {
		was, wasErr := nodedir.SubjectOf(s.Plan, id)
		is, isErr := nodedir.SubjectOf(s.later, id)
		if wasErr != nil || isErr != nil || !reflect.DeepEqual(was, is) {
			return fmt.Errorf("%.70q has changed since %s last saw the topology, and would get a wrong certificate or none; "+
				"use the current folder, or bring this one up to date with 'headroom topology > FILE' and 'headroom apply FILE'", cmp.Or(was.Name, is.Name), s.Dir)
		}
	}
	return nil
}

// catchUpKeys keeps a cluster's folder that was restored from a backup from signing what the nodes would refuse at their next
// start. It asks only a few nodes.
func (s *signer) catchUpKeys(cmd *cobra.Command) error {
	folder := s.Cluster
	to := &target{dir: folder.Dir, credentialName: nodedir.AdminFile}
	shown, err := shownCertificates(cmd.Context(), to, folder)
	if s.answered = len(shown) > 0; err != nil || !s.answered {
		return err
	}
	trusted, err := folder.TrustedPEM()
	if err != nil {
		return err
	}
	known := append(pki.AllCertificates(trusted), folder.Dropped()...)
	if !slices.ContainsFunc(shown, func(leaf *x509.Certificate) bool { return !pki.FromUnknownAuthority(leaf, folder.Plan, known) }) {
		return fmt.Errorf("%.70q has a certificate from a newer CA than %s knows, so the cluster would refuse what this folder signs; "+
			"use the current folder, or run 'headroom rescue' if that is lost", shown[0].Subject.CommonName, folder.Dir)
	}
	s.askForPlan(cmd, to)
	return nil
}

// shownCertificates asks a few nodes for theirs, and verifies none.
func shownCertificates(ctx context.Context, to *target, folder *nodedir.Cluster) (shown []*x509.Certificate, _ error) {
	nodes, err := to.candidates(folder)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var askers sync.WaitGroup
	for _, n := range nodes[:min(len(nodes), probedEdges)] {
		askers.Go(func() {
			if refused, ok := errors.AsType[*tls.CertificateVerificationError](shakeHands(ctx, certifiedAddress(n), pki.TrustingNobody())); ok {
				mu.Lock()
				defer mu.Unlock()
				shown = append(shown, refused.UnverifiedCertificates[0])
			}
		})
	}
	askers.Wait()
	return shown, nil
}

// allExpired reports whether no node can prove itself any more, because the CA has expired or all certificates that are shown have.
// Most of the nodes that are asked must show one, since the others may be at work beyond a cut.
func allExpired(ctx context.Context, folder *nodedir.Cluster) (bool, error) {
	if end, err := folder.TrustEnds(); err != nil || time.Now().After(end) {
		return err == nil, err
	}
	shown, err := shownCertificates(ctx, new(target), folder)
	asked := min(len(folder.Plan.Unretired()), probedEdges)
	return len(shown) > asked/2 && !slices.ContainsFunc(shown, func(leaf *x509.Certificate) bool { return time.Now().Before(leaf.NotAfter) }), err
}

// askForPlan takes the running plan and its counts of revoked keys, if the cluster gives them within a moment.
func (s *signer) askForPlan(cmd *cobra.Command, to *target) {
	ctx, cancel := context.WithTimeout(cmd.Context(), 2*probeTimeout)
	defer cancel()
	brief := new(cobra.Command)
	brief.SetContext(ctx)
	a, err := connectAdmin(brief, to)
	if err != nil {
		return
	}
	defer a.close()
	running, certain, err := a.newestPlan()
	genuine := a.doubt == nil // A false count would make a certificate that no revocation reaches.
	if err == nil && genuine && running.Cluster == s.Plan.Cluster && running.Supersedes(s.Plan) {
		s.later, s.hasLeader, s.LaterRevocations = running, certain, running.Keys.Revocations
	}
}

// certifiedAddress is where a node shows its certificate. An API on loopback has no TLS.
func certifiedAddress(n *plan.Node) string {
	if isLocal(n) {
		return n.PeerAddr
	}
	return n.APIAddr
}
