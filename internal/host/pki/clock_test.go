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

func TestANodeLearnsFromACallThatItsClockIsOutsideTheCertificates(t *testing.T) {
	ca := must(NewAuthority("ours"))
	peer := identity(t, ca, 2, time.Hour)
	for _, behind := range []time.Duration{400 * 24 * time.Hour, -400 * 24 * time.Hour} {
		own := identity(t, ca, 1, time.Hour)
		own.CorrectClock(behind)
		if shake(t, peer.DialConfig(1), own.AcceptConfig()) || !own.ClockDisputed() {
			t.Errorf("a clock that is off by %v is not disputed", behind)
		}
		if own.CorrectClock(0); own.ClockDisputed() {
			t.Error("it is disputed once it is right")
		}
	}
	expired := identity(t, ca, 1, -time.Hour)
	if shake(t, peer.DialConfig(1), expired.AcceptConfig()) || expired.ClockDisputed() {
		t.Error("a certificate that has really ended is blamed on the clock")
	}
}
