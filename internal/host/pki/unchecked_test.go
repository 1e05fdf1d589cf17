package pki

import (
	"testing"

	"headroom/internal/core/plan"
)

// These are expected to fail: each passes for as long as its known issue shows.

func TestKnownIssueACallerAcceptsARevokedCertificate(t *testing.T) {
	ca := must(NewAuthority("ours"))
	revoked, peer := identity(t, ca, 1, day), identity(t, ca, 2, day)
	if !shake(t, peer.DialConfig(1), revoked.AcceptConfig()) {
		t.Fatal("a peer refuses it before the revocation")
	}
	peer.SetKeys("ours", plan.Keys{Revocations: []plan.Revocation{{Node: 1, Count: 1}}})
	if shake(t, peer.DialConfig(1), revoked.AcceptConfig()) {
		t.Fatal("a peer accepts it after the revocation")
	}
	caller := ca.NewCredential().TLS()
	caller.ServerName = "127.0.0.1"
	if !shake(t, caller, revoked.APIConfig()) {
		t.Error("it is refused, so this is no longer a known issue")
	}
}

// Whoever gets an operator's CA to sign a subject of their choice has just what the cluster's folder would have made.
func TestKnownIssueACertificateThatTheCASignsForANodeAndItsClusterPassesForThatNode(t *testing.T) {
	own := authorityUnder(authorityUnder(nil, "root"), "issuing")
	peer := holder(t, own, own, Subject{ID: 2, Cluster: "ours"}, plan.Keys{})
	stranger := holder(t, own, own, Subject{ID: 1, Cluster: "ours", Name: "somebody else"}, plan.Keys{})
	if !shake(t, peer.DialConfig(1), stranger.APIConfig()) {
		t.Error("it is refused, so this is no longer a known issue")
	}
}
