package pki

import (
	"testing"
	"testing/synctest"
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
		if reset := behind < 0; shake(t, peer.DialConfig(1), own.AcceptConfig()) != reset || !own.ClockDisputed() {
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

func TestANodeWhoseClockWasResetJudgesPeersByTheDateOfItsOwnCertificate(t *testing.T) {
	ca := must(NewAuthority("ours"))
	own := identity(t, ca, 1, time.Hour)
	own.CorrectClock(-50 * 365 * 24 * time.Hour)
	for validity, want := range map[time.Duration]bool{time.Hour: true, -time.Hour: false} {
		peer := identity(t, ca, 2, validity)
		if accepts, dials := shake(t, peer.DialConfig(1), own.AcceptConfig()), shake(t, own.DialConfig(2), peer.AcceptConfig()); accepts != want || dials != want {
			t.Errorf("a peer with %v left is accepted: %v, and dialled: %v", validity, accepts, dials)
		}
	}
}

func TestANodeWhoseClockWasResetLearnsTheDateFromACallersNewerCertificate(t *testing.T) {
	const century = 100 * 365 * day
	var ca *Authority
	var own *Identity
	synctest.Test(t, func(*testing.T) { // Its time begins in 2000.
		template := *must(NewAuthority("ours")).Certificate()
		template.PublicKey = nil
		ca = must(sign(&template, century, nil))
		own = identity(t, ca, 1, century)
	})
	own.CorrectClock(-century)
	peer := identity(t, ca, 2, time.Hour)
	if !shake(t, peer.DialConfig(1), own.AcceptConfig()) || !shake(t, own.DialConfig(2), peer.AcceptConfig()) {
		t.Error("the peer is refused")
	}
	if ended := identity(t, ca, 3, -time.Hour); shake(t, ended.DialConfig(1), own.AcceptConfig()) {
		t.Error("a certificate that had ended by that date is accepted")
	}
}

// This is expected to fail: the certificates may really have ended.
func TestKnownIssueAClockPastTheCertificatesTurnsEveryPeerAway(t *testing.T) {
	ca := must(NewAuthority("ours"))
	own, peer := identity(t, ca, 1, time.Hour), identity(t, ca, 2, time.Hour)
	if !shake(t, peer.DialConfig(1), own.AcceptConfig()) {
		t.Fatal("the peer is refused by a right clock")
	}
	if own.CorrectClock(2 * time.Hour); shake(t, peer.DialConfig(1), own.AcceptConfig()) {
		t.Fatal("this is no longer a known issue")
	}
}
