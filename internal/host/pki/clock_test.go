package pki

import (
	"testing"
	"time"
)

// By this machine's wall clock the peer's certificate ended an hour ago.
func TestPeersAreJudgedByTheConfirmedTime(t *testing.T) {
	ca := must(NewAuthority("ours"))
	own, peer := identity(t, ca, 1, time.Hour), identity(t, ca, 2, -time.Hour)
	for behind, want := range map[time.Duration]bool{0: false, -2 * time.Hour: true} {
		own.CorrectClock(behind)
		if accepts, dials := shake(t, peer.DialConfig(1), own.AcceptConfig()), shake(t, own.DialConfig(2), peer.AcceptConfig()); accepts != want || dials != want {
			t.Errorf("with the wall clock %v behind, it accepts: %v, and dials: %v", behind, accepts, dials)
		}
	}
}
