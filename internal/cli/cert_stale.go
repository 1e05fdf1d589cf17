package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// catchUpKeys keeps a cluster's folder that was restored from a backup from signing what the nodes would refuse at their next
// start. It asks only a few nodes, and goes on if none answers, since certificates that have expired leave none that can.
func catchUpKeys(cmd *cobra.Command, folder *nodedir.Cluster) error {
	to := &target{dir: folder.Dir, credentialName: nodedir.AdminFile}
	shown, err := shownCertificates(cmd.Context(), to, folder)
	if err != nil || len(shown) == 0 {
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
	catchUpRevocations(cmd, to, folder)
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

// catchUpRevocations takes the running plan's counts of revoked keys, if the cluster gives them within a moment.
func catchUpRevocations(cmd *cobra.Command, to *target, folder *nodedir.Cluster) {
	ctx, cancel := context.WithTimeout(cmd.Context(), 2*probeTimeout)
	defer cancel()
	brief := new(cobra.Command)
	brief.SetContext(ctx)
	a, err := connectAdmin(brief, to)
	if err != nil {
		return
	}
	defer a.close()
	running, _, err := a.newestPlan()
	if err == nil && running.Cluster == folder.Plan.Cluster && running.Supersedes(folder.Plan) {
		folder.LaterRevocations = running.Keys.Revocations
	}
}

// certifiedAddress is where a node shows its certificate. An API on loopback has no TLS.
func certifiedAddress(n *plan.Node) string {
	if isLocal(n) {
		return n.PeerAddr
	}
	return n.APIAddr
}
