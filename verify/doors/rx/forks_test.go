package rx

import (
	"strings"
	"testing"
)

func TestAByeToAnotherForkLeavesTheCallReserved(t *testing.T) {
	ok, bye := replies("200 OK", ";tag=bob", sdp("127.0.0.1", 1, 500)), bySecondFork(later("BYE", 2, noBody))
	for name, c := range map[string]struct{ caller, callee string }{
		"that has only rung": {
			`<recv response="180"/>` + isConnected + bye + hearsOK,
			replies("180 Ringing", ";tag=carol", noBody) + ok + hears("ACK") + isHungUpOn,
		},
		"that is challenged": {
			hearsOK + isConnected + bySecondFork(later("ACK", 1, noBody)) + bye + `<recv response="407"/>` + bySecondFork(later("BYE", 3, noBody)) + hearsOK,
			ok + bySecondFork(ok) + hears("ACK") + hears("ACK") + hears("BYE") + replies("407 Who", "", noBody) + isHungUpOn,
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, _, p := startProxy(t)
			p.call(dials(home)+c.caller+later("UPDATE", 4, noBody)+hearsOK+later("BYE", 5, noBody)+hearsOK,
				hears("INVITE")+c.callee+hears("UPDATE")+replies("200 OK", "", noBody)+isHungUpOn)
			p.finish()
			n.holds("")
			n.history("ADMITTED 564, RELEASED 564")
		})
	}
}

func TestAnAbortHangsUpTheForkThatTheCallerHasKept(t *testing.T) {
	n, _, p := startProxy(t)
	ok := replies("200 OK", ";tag=bob", sdp("127.0.0.1", 1, 500))
	caller := dials(home) + hearsOK + isConnected + bySecondFork(later("ACK", 1, noBody)) + later("BYE", 2, noBody) + hearsOK
	p.call(caller+pause+hearsWithout(`request="BYE"`, "tag=bob"), hears("INVITE")+ok+bySecondFork(ok)+hears("ACK")+hears("ACK")+isHungUpOn+hearsWithout(`request="BYE"`, "tag=bob"))
	p.goOn()
	n.Headroom("link-down", "inward")
	p.finish()
	n.holds("")
}

// Kamailio keeps an INVITE's transaction for 5 s after its first answer.
func TestKnownIssueKamailioDoesNotCountAForkThatAnswersLate(t *testing.T) {
	n, _, p := startProxy(t)
	answer := sdp("127.0.0.1", 1, 500)
	late := `<pause milliseconds="10000"/>` + repliesToInvite(1, "200 OK", "", answer)
	late = strings.Replace(late, "[last_To:]", "To: <sip:bob@example.net>;tag=carol", 1)
	p.call(dials(home)+isConnected+`<recv response="200"/>`+bySecondFork(later("ACK", 1, noBody))+later("BYE", 2, noBody)+hearsOK,
		remembersInvite+replies("200 OK", ";tag=bob", answer)+hears("ACK")+late+hears("ACK")+isHungUpOn)
	p.finish()
	n.holds("") // The second fork goes on.
}
