package rx

import (
	"strings"
	"syscall"
	"testing"
)

// These calls have SDP before their INVITE is over.

const (
	progress      = "183 Session Progress"
	mayHearTrying = `<recv response="100" optional="true"/>`
	hearsProgress = mayHearTrying + `<recv response="183" rrs="true"/>`
)

var invites = first("INVITE", "", sdp(home, 1, 500))

func TestTheHighestOfSeveralForksIsReserved(t *testing.T) {
	n, _, p := startProxy(t)
	fork := func(tag string, videoKbps int) string {
		return replies(progress, ";tag="+tag, sdp("127.0.0.1", 1, videoKbps))
	}
	p.call(invites+strings.Repeat(hearsProgress, 3), hears("INVITE")+fork("a", 100)+fork("b", 4000)+fork("c", 200))
	p.finish()
	n.holds("down=564 up=4064")
}

func TestAForkThatDeclinesTheVideoDoesNotHaveItReservedTwice(t *testing.T) {
	n, _, p := startProxy(t)
	voicemail := strings.Replace(sdp("127.0.0.1", 1, 6000), "40002", "0", 1)
	p.call(invites+hearsProgress+isConnected+pause+hangsUp,
		hears("INVITE")+replies(progress, ";tag=a", sdp("127.0.0.1", 1, 6000))+replies("200 OK", ";tag=bob", voicemail)+hears("ACK")+isHungUpOn)
	p.goOn()
	p.finish()
	n.historyUp("ADMITTED 6064, RELEASED 6064")
}

func onAnotherBranch(script string) string {
	return strings.ReplaceAll(script, "z9hG4bK-first", "z9hG4bK-second")
}

func TestAnInviteThatIsTriedAgainOnAnotherBranchIsReserved(t *testing.T) {
	n, _, p := startProxy(t)
	p.call(invites+hearsProgress+failsWith("500")+pause+onAnotherBranch(invites)+hearsProgress,
		rings(700)+replies("500 Server Internal Error", ";tag=bob", noBody)+hears("ACK")+rings(600))
	p.awaitPause()
	n.holds("")
	p.goOn()
	p.finish()
	n.holds("down=564 up=664")
}

func TestASecondInviteOfACallThatHasNotFailedIsRefused(t *testing.T) {
	n, _, p := startProxy(t)
	p.call(invites+hearsProgress+onAnotherBranch(invites+failsWith("482")), rings(700))
	p.finish()
	n.holds("down=564 up=764")
}

func TestARepeatOfAFailedInviteHoldsUpNoOther(t *testing.T) {
	n, _, p := startProxy(t)
	const mayHearChallenge = `<recv response="407" optional="true"/>`
	p.call(invites+mayHearTrying+failsWith("407")+invites+onAnotherBranch(invites)+mayHearChallenge+hearsProgress,
		hears("INVITE")+replies("407 Proxy Authentication Required", ";tag=bob", noBody)+hears("ACK")+rings(600))
	p.finish()
	n.holds("down=564 up=664")
}

func TestAnUpgradeThatIsAnsweredEarlyIsReserved(t *testing.T) {
	n, _, p := startProxy(t)
	p.call(dials(home)+isConnected+later("INVITE", 2, sdp(home, 2, 3000))+mayHearTrying+hearsWithout(`response="183"`, "headroom"),
		picksUp(500)+hears("INVITE")+replies(progress, "", sdp("127.0.0.1", 2, 100)))
	p.finish()
	n.holds("down=3064 up=564") // The INVITE may yet fail, so the uplink keeps its rate.
}

func TestARepeatedAnswerUndoesNoEarlyRaise(t *testing.T) {
	n, _, p := startProxy(t)
	answer := sdp("127.0.0.1", 1, 500)
	caller := invites + hearsProgress + later("UPDATE", 2, sdp(home, 2, 8000)) + strings.Repeat(`<recv response="200"/>`, 2) + later("ACK", 1, noBody) +
		pause + later("UPDATE", 3, sdp(home, 3, 100)) + hearsOK
	callee := remembersInvite + replies(progress, ";tag=bob", answer) + hears("UPDATE") + replies("200 OK", "", sdp("127.0.0.1", 2, 7000)) +
		repliesToInvite(1, "200 OK", "", answer) + hears("ACK") + hears("UPDATE") + replies("200 OK", "", sdp("127.0.0.1", 3, 200))
	p.call(caller, callee)
	p.awaitPause()
	n.holds("down=8064 up=7064")
	p.goOn()
	p.finish()
	n.holds("down=164 up=264")
}

var isCancelled = hears("CANCEL") + replies("200 OK", ";tag=bob", noBody) + repliesToInvite(1, "487 Request Terminated", ";tag=bob", noBody) + hears("ACK")

// ofUpgrade is a request of the second INVITE's transaction.
func ofUpgrade(method, body string) string {
	return callerSends(method, 2, "[next_url]", "z9hG4bK-upgrade", "[routes]", ";tag=bob", body)
}

func TestACancelWhileAnUpgradesEarlyAnswerWaitsLosesNoReply(t *testing.T) {
	_, g, p := startProxy(t)
	const mayHearOK = `<recv response="200" optional="true"/>`
	caller := dials(home) + isConnected + pause + ofUpgrade("INVITE", sdp(home, 2, 2000)) + `<recv response="100"/>` + pause +
		ofUpgrade("CANCEL", noBody) + `<recv response="200"/>` + notesPause + `<recv response="183"/>` + mayHearOK + `<recv response="487"/>` + ofUpgrade("ACK", noBody)
	p.call(caller, picksUp(500)+remembersInvite+replies(progress, "", sdp("127.0.0.1", 2, 2000))+notesPause+
		hears("CANCEL")+replies("200 OK", "", noBody)+repliesToInvite(2, "487 Request Terminated", "", noBody)+hears("ACK"))
	p.awaitPause()
	g.Signal(syscall.SIGSTOP)
	p.goOn()
	p.awaitCallee()
	p.goOn()
	p.awaitPause()
	g.Signal(syscall.SIGCONT)
	p.finish()
}

func TestAnUpgradesAnswerThatCrossesItsCancelIsReserved(t *testing.T) {
	n, _, p := startProxy(t)
	caller := dials(home) + isConnected + ofUpgrade("INVITE", sdp(home, 2, 2000)) + mayHearTrying + `<recv response="180"/>` +
		ofUpgrade("CANCEL", noBody) + strings.Repeat(`<recv response="200"/>`, 2) + later("ACK", 2, noBody)
	p.call(caller+pause+hangsUp, picksUp(500)+remembersInvite+replies("180 Ringing", "", noBody)+hears("CANCEL")+replies("200 OK", "", noBody)+
		repliesToInvite(2, "200 OK", "", sdp("127.0.0.1", 2, 3000))+hears("ACK")+isHungUpOn)
	p.awaitPause()
	n.holds("down=2064 up=3064")
	p.goOn()
	p.finish()
	n.holds("")
}

func TestAFailureWhileAnEarlyAnswerWaitsEndsTheCall(t *testing.T) {
	n, g, p := startProxy(t)
	g.Signal(syscall.SIGSTOP)
	p.call(dials(home)+failsWith("486"), rings(500)+replies("486 Busy Here", ";tag=bob", noBody)+notesPause+hears("ACK"))
	p.awaitCallee()
	g.Signal(syscall.SIGCONT)
	p.finish()
	g.answeredOnce("STR", 2001)
	n.historyUp("ADMITTED 564, RELEASED 564")
}

func TestACancelWhileAnEarlyAnswerWaitsEndsTheCall(t *testing.T) {
	n, g, p := startProxy(t)
	g.Signal(syscall.SIGSTOP)
	p.call(invites+`<recv response="100"/>`+pause+first("CANCEL", "", noBody)+`<recv response="200"/>`+notesPause+mayHearProgress+failsWith("487"),
		remembersInvite+replies(progress, ";tag=bob", sdp("127.0.0.1", 1, 500))+notesPause+isCancelled)
	p.awaitCallee()
	p.goOn()
	p.awaitPause()
	g.Signal(syscall.SIGCONT)
	p.finish()
	g.answeredOnce("STR", 2001)
	n.historyUp("ADMITTED 564, RELEASED 564")
}

func TestTheCalleeOfARefusedEarlyAnswerIsCancelled(t *testing.T) {
	n, _, p := startProxy(t)
	// Two of Kamailio's processes see the early answer, and each may send the transaction's CANCEL. SIP takes the second for a repeat, and sipp does not.
	mayRepeat := strings.Replace(isCancelled, hears("ACK"), `<recv request="CANCEL" optional="true"/>`+hears("ACK"), 1)
	p.call(dials(home)+isRefused, remembersInvite+replies(progress, ";tag=bob", sdp("127.0.0.1", 1, 20_000))+mayRepeat)
	p.finish()
	n.holds("")
}

func TestTheCalleeOfARefusedEarlyUpdateIsCancelled(t *testing.T) {
	_, g, p := startProxy(t)
	p.call(invites+hearsProgress+later("UPDATE", 2, sdp(home, 2, 20_000)),
		remembersInvite+replies(progress, ";tag=bob", sdp("127.0.0.1", 1, 500))+hears("UPDATE")+replies("200 OK", "", sdp("127.0.0.1", 2, 20_000))+isCancelled)
	p.finish()
	g.answeredOnce("AAR", 5063)
}
