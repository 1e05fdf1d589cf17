package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// catchUpKeys keeps a cluster's folder that was restored from a backup from signing what the nodes would refuse at their next
// start. It asks only a few nodes, and goes on if none answers, since certificates that have expired leave none that can.
func catchUpKeys(cmd *cobra.Command, folder *nodedir.Cluster) error {
	to := &target{dir: folder.Dir, credentialName: nodedir.AdminFile}
	nodes, err := to.candidates(folder)
	if err != nil {
		return err
	}
	trusted, err := folder.TrustedPEM()
	if err != nil {
		return err
	}
	errStranger := errors.New("its CA is unknown")
	strangers := make(chan string, probedEdges)
	known, _ := forEach(nodes[:min(len(nodes), probedEdges)], func(n *plan.Node) string { return n.Name }, func(n *plan.Node) error {
		err := shakeHands(cmd.Context(), certifiedAddress(n), pki.TrustingNobody())
		shown, ok := errors.AsType[*tls.CertificateVerificationError](err)
		switch {
		case !ok:
			return err
		case pki.FromUnknownAuthority(shown.UnverifiedCertificates[0], folder.Plan.Cluster, pki.AllCertificates(trusted)):
			strangers <- n.Name
			return errStranger
		}
		return nil
	})
	switch {
	case len(known) > 0:
		catchUpRevocations(cmd, to, folder)
	case len(strangers) > 0:
		return fmt.Errorf("%s has a certificate from a newer CA than %s knows, so the cluster would refuse what this folder signs; "+
			"use the current folder, or run 'headroom rescue' if that is lost", <-strangers, folder.Dir)
	}
	return nil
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
