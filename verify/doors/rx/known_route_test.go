package rx

import "testing"

// The phone is no subscriber, and claims to be within a call that the proxy has never seen.
func TestKnownIssueAMadeUpRouteBooksACallAsAnotherSubscribers(t *testing.T) {
	n, _, p := startProxy(t)
	madeUp := func(method, body string) string {
		return callerSends(method, 1, "sip:bob@"+p.callee, "[branch]", "Route: <sip:"+p.address+";lr;ftag=alice;at="+home+">", ";tag=bob", body)
	}
	ok := replies("200 OK", "", sdp("127.0.0.1", 1, 500))
	p.call(madeUp("INVITE", sdp("127.0.0.1", 1, 500))+mayHearProgress+hearsOK+madeUp("ACK", noBody), hears("INVITE")+ok+hears("ACK"))
	p.finish()
	n.holds("down=564 up=564")
}
