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

// The certificates that a cluster issues name that cluster. This one is signed for the same host name, and names none.
func TestKnownIssueAnyCertificateThatTheCASignsForANodesNamePassesForThatNode(t *testing.T) {
	root := authorityUnder(nil, "root")
	own := authorityUnder(root, "issuing")
	peer := identity(t, own, 2, day)
	peer.SetKeys("ours", plan.Keys{})
	passes := func(signer *Authority) bool {
		return shake(t, peer.DialConfig(1), identity(t, signer, 1, day).APIConfig())
	}
	if passes(authorityUnder(root, "another")) {
		t.Fatal("a certificate from another CA is accepted")
	}
	if !passes(own) {
		t.Error("it is refused, so this is no longer a known issue")
	}
}
