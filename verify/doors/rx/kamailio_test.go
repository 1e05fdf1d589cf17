package rx

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/verify/doors/rig"
)

func startProxy(t *testing.T, flags ...string) (*network, *gateway, *proxy) {
	t.Helper()
	n := startNetwork(t)
	g := n.gateway(flags...)
	return n, g, n.proxy(g, n.gateway(flags...))
}

func TestACallAndItsUpgrade(t *testing.T) {
	n, g, p := startProxy(t)
	p.call(dials(home)+isConnected+pause+upgrades(4000)+pause+hangsUp, picksUp(700)+agrees(9900)+isHungUpOn)
	n.holds("down=564 up=764")
	p.goOn()
	n.holds("down=4064 up=9964") // The new rate would not fit beside the old.
	p.goOn()
	p.finish()
	g.answeredOnce("STR", 2001)
	n.holds("")
	n.historyUp("ADMITTED 764, CHANGED 9964, RELEASED 9964")
}

func TestTheCalleesUpgradeIsReservedInTheRightDirections(t *testing.T) {
	n, _, p := startProxy(t)
	caller := dials(home) + isConnected + hears("INVITE") + replies("200 OK", "", sdp(home, 2, 1000)) + hears("ACK")
	callee := `<recv request="INVITE" rrs="true"/>` + replies("200 OK", ";tag=bob", sdp("127.0.0.1", 1, 2000)) + hears("ACK") +
		calleeSends("INVITE", sdp("127.0.0.1", 2, 4000)) + mayHearProgress + hearsWithout(`response="200"`, "headroom") + calleeSends("ACK", noBody)
	p.call(caller, callee)
	p.finish()
	n.holds("down=1064 up=4064")
}

func TestARepeatedOKEndsNoCall(t *testing.T) {
	n, g, p := startProxy(t)
	ok := replies("200 OK", ";tag=bob", sdp("127.0.0.1", 1, 500))
	// The repeat differs in a header, or the caller's sipp would hide it.
	repeat := strings.Replace(ok, "Contact:", "Subject: again\nContact:", 1)
	p.call(dials(home)+hearsOK+isConnected+upgrades(600)+hangsUp,
		hears("INVITE")+ok+strings.Replace(repeat, "<send>", `<pause milliseconds="500"/><send retrans="5000">`, 1)+hears("ACK")+agrees(600)+isHungUpOn)
	p.finish()
	g.answeredOnce("STR", 2001)
	n.historyUp("ADMITTED 564, CHANGED 664, RELEASED 664")
}

func TestAnAnswerInAnACKIsReserved(t *testing.T) {
	for name, c := range map[string]struct {
		answerKbps int
		then, held string
	}{"the same": {500, "", "down=564 up=2064"}, "more": {501, "", "down=565 up=2064"}, "less": {100, "", "down=164 up=2064"}, "too much": {20_000, isHungUpOn, ""}} {
		t.Run(name, func(t *testing.T) {
			n, _, p := startProxy(t)
			caller := dials(home) + isConnected + later("INVITE", 2, noBody) + mayHearProgress + hearsOK + later("ACK", 2, sdp(home, 2, c.answerKbps))
			callee := picksUp(500) + hearsWithout(`request="INVITE"`, "m=audio|application/sdp") + replies("200 OK", "", sdp("127.0.0.1", 2, 2000)) + hears("ACK")
			p.call(caller+c.then, callee+c.then)
			p.finish()
			n.holds(c.held)
		})
	}
}

func TestANewCallWithNoOfferIsReservedForItsAnswer(t *testing.T) {
	for class, target := range map[string]string{"emergency": "urn:service:sos", "call": "sip:bob@example.net"} {
		t.Run(class, func(t *testing.T) {
			n, p := startProxyWithClasses(t)
			caller := strings.Replace(dialsWithNoOffer, "INVITE sip:bob@example.net", "INVITE "+target, 1) + later("ACK", 1, sdp(home, 1, 900))
			p.call(caller, hearsWithout(`request="INVITE"`, "m=audio|application/sdp")+replies("200 OK", ";tag=bob", sdp("127.0.0.1", 1, 700))+hears("ACK"))
			p.finish()
			n.holds("down=964 up=764")
			n.holdsACallOf(class)
		})
	}
}

func TestACallThatBeganWithNoOfferGoesOn(t *testing.T) {
	n, g, p := startProxy(t)
	p.call(dialsWithNoOffer+later("ACK", 1, sdp(home, 1, 500))+upgrades(600)+hangsUp, picksUp(500)+agrees(900)+isHungUpOn)
	p.finish()
	g.answeredOnce("STR", 2001)
	n.historyUp("ADMITTED 564, CHANGED 964, RELEASED 964")
}

func TestAnAnswerInAPRACKIsReserved(t *testing.T) { asksForMoreInAPRACK(t, "") }

func TestARepeatedInviteHidesNoAnswerInAPRACK(t *testing.T) {
	// With no route, it draws no second 200 that would upset the caller's sipp.
	asksForMoreInAPRACK(t, callerSends("INVITE", 1, "[next_url]", "[branch]", "Max-Forwards: 9", ";tag=bob", sdp(home, 1, 500)))
}

func asksForMoreInAPRACK(t *testing.T, justBefore string) {
	t.Helper()
	n, _, p := startProxy(t)
	caller := dials(home) + isConnected + later("INVITE", 2, noBody) + `<recv response="100" optional="true"/><recv response="183"/>` + justBefore + later("PRACK", 3, sdp(home, 2, 501))
	callee := picksUp(500) + remembersInvite +
		replies("183 Session Progress", "", sdp("127.0.0.1", 2, 500)) + hears("PRACK") + replies("200 OK", "", noBody) +
		repliesToInvite(2, "200 OK", "", noBody) + hears("ACK")
	p.call(caller+strings.Repeat(`<recv response="200"/>`, 2)+later("ACK", 2, noBody), callee)
	p.finish()
	n.holds("down=565 up=564")
}

func TestAnAnswerInABodyOfSeveralPartsIsReserved(t *testing.T) {
	n, _, p := startProxy(t)
	_, answer, _ := strings.Cut(sdp("127.0.0.1", 1, 600), "\n\n")
	parts := "Content-Type: multipart/mixed;boundary=part\nContent-Length: [len]\n\n--part\nContent-Type: application/sdp\n\n" + answer +
		"\n\n--part\nContent-Type: text/plain\n\nhello\n--part--"
	p.call(dials(home)+isConnected, hears("INVITE")+replies("200 OK", ";tag=bob", parts)+hears("ACK"))
	p.finish()
	n.holds("down=564 up=664")
}

func TestARateThatIsNotAStreamsASIsReserved(t *testing.T) {
	for name, c := range map[string]struct {
		edits []string
		held  string
	}{
		"the session's":        {[]string{"\nb=AS:64", "", "\nb=AS:500", "", "t=0", "b=AS:4000\nt=0"}, "down=4000 up=4000"},
		"the session's beside": {[]string{"t=0", "b=AS:4000\nt=0"}, "down=564 up=564"},
		"TIAS":                 {[]string{"b=AS:500", "b=TIAS:1900000"}, "down=2088 up=2088"},
		"a data stream's":      {[]string{"m=video 40002 RTP/AVP 34", "m=application 40002 UDP/DTLS/SCTP webrtc-datachannel"}, "down=564 up=564"},
		"with no RTP":          {[]string{"RTP/AVP", "udptl"}, "down=564 up=564"},
		"with no RTP, in 9 KB": {[]string{"RTP/AVP", "udptl", "t=0 0", "t=0 0" + strings.Repeat("\na=tool:"+strings.Repeat("x", 90), 90)}, "down=564 up=564"},
		"with no RTP, in parts": {[]string{"application/sdp", "multipart/mixed;boundary=b", "RTP/AVP", "udptl", "m=audio", "m=image", "m=video", "m=image",
			"v=0", "--b\nContent-Type: application/sdp\n\nv=0", "b=AS:500", "b=AS:500\n--b--"}, "down=564 up=564"},
		"after a binary part": {[]string{
			"application/sdp", "multipart/mixed;boundary=b", "b=AS:500", "b=TIAS:1900000\n--b--",
			"v=0", "--b\nContent-Type: application/isup\n\n\\x01\\x00\\x49\n--b\nContent-Type: application/sdp\n\nv=0",
		}, "down=2088 up=2088"},
	} {
		t.Run(name, func(t *testing.T) {
			n, _, p := startProxy(t)
			edit := strings.NewReplacer(c.edits...).Replace
			p.call(edit(dials(home))+isConnected+pause+upgrades(100), edit(picksUp(500))+agrees(200))
			p.awaitPause()
			n.holds(c.held)
			p.goOn()
			p.finish()
			n.holds("down=164 up=264")
		})
	}
}

func TestAFaxIsReservedAfterAnInviteWithNoOffer(t *testing.T) {
	n, _, p := startProxy(t)
	fax := strings.NewReplacer("RTP/AVP", "udptl").Replace
	caller := dials(home) + isConnected + hears("INVITE") + replies("200 OK", "", sdp(home, 2, 3000)) + hears("ACK")
	callee := `<recv request="INVITE" rrs="true"/>` + replies("200 OK", ";tag=bob", sdp("127.0.0.1", 1, 500)) + hears("ACK") +
		calleeSends("INVITE", noBody) + mayHearProgress + `<recv response="200"/>` + calleeSends("ACK", sdp("127.0.0.1", 2, 500))
	p.call(fax(caller), fax(callee))
	p.finish()
	n.holds("down=3064 up=564")
}

func TestATIASOfTenDigitsIsRefused(t *testing.T) {
	_, g, p := startProxy(t)
	p.call(dials(home)+isRefused, strings.Replace(rings(500), "b=AS:500", "b=TIAS:3000000000", 1))
	p.finish()
	g.answeredOnce("AAR", 5063)
}

func startProxyWithClasses(t *testing.T) (*network, *proxy) {
	t.Helper()
	n, flags := startNetwork(t, "classes: [{id: emergency}, {id: call}]"), []string{"--rx-class", "call", "--rx-emergency-class", "emergency"}
	return n, n.proxy(n.gateway(flags...), n.gateway(flags...))
}

func (n *network) holdsACallOf(class string) {
	n.t.Helper()
	page, err := n.edge.Admission.List(n.t.Context(), &v1.ListRequest{})
	if err != nil || len(page.Reservations) != 2 || page.Reservations[0].Class != class {
		n.t.Errorf("the edge holds %v, %v", page, err)
	}
}

func TestOnlyACallToTheEmergencyServiceGetsItsClass(t *testing.T) {
	for class, name := range map[string]string{"emergency": "INVITE sip:bob@example.net", "call": "<sip:alice@example.net"} {
		t.Run(class, func(t *testing.T) {
			n, p := startProxyWithClasses(t)
			before, _, _ := strings.Cut(name, "sip:")
			p.call(strings.ReplaceAll(dials(home)+isConnected, name, before+"urn:service:sos"), picksUp(500))
			p.finish()
			n.holdsACallOf(class)
		})
	}
}

func TestARefusedUpgradeChangesNeitherDirectionAndEndsTheCall(t *testing.T) {
	n, g, p := startProxy(t)
	p.call(dials(home)+isConnected+upgrades(4000)+isCutOff, picksUp(700)+agrees(20_000)+isHungUpOn)
	p.finish()
	g.answeredOnce("AAR", 5063)
	g.counts(`aborts_total{cause="refused"} 1`) // Kamailio terminates no session that has had a refusal.
	n.holds("")
	n.historyUp("ADMITTED 764, RELEASED 764")
	n.history("ADMITTED 564, RELEASED 564")
}

func TestACallOverAFullLinkIsRefused(t *testing.T) {
	n, g, p := startProxy(t)
	n.Headroom("reserve", "film", "--edge", "e1", "--path", "up", "--rate", "9700kbps", "--ttl", "1h", "--wait", "10s")
	p.call(dials(home)+isRefused, rings(237)) // It is 1 kbps too much.
	p.finish()
	g.answeredOnce("AAR", 5063)
	n.holds("up=9700")
}

func TestACallOfAnUnknownSubscriberIsRefused(t *testing.T) {
	n, g, p := startProxy(t)
	p.caller = phoneAt(t, 99)
	p.call(dials("127.0.99.7")+isConnected+isCutOff, picksUp(500)+isHungUpOn)
	p.finish()
	g.answeredOnce("AAR", 5065)
	n.historyUp("")
}

func TestARepeatedInviteSavesNoRefusedCall(t *testing.T) {
	n, g, p := startProxy(t)
	p.caller = phoneAt(t, 99)
	repeat := first("INVITE", "", sdp("127.0.99.7", 1, 500))
	p.call(dials("127.0.99.7")+hearsOK+repeat+later("ACK", 1, noBody)+`<recv response="200" optional="true"/>`+isCutOff, picksUp(500)+isHungUpOn)
	p.finish()
	g.answeredOnce("AAR", 5065)
	n.historyUp("")
}

func TestANewCallWithNoOfferIsHungUpIfItDoesNotFit(t *testing.T) {
	n, g, p := startProxy(t)
	p.call(dialsWithNoOffer+later("ACK", 1, sdp(home, 1, 500))+isCutOff, picksUp(20_000)+isHungUpOn)
	p.finish()
	g.answeredOnce("AAR", 5063)
	n.holds("")
}

func TestAFibreCutEndsACall(t *testing.T) {
	n, _, p := startProxy(t)
	p.call(dials(home)+isConnected+pause+isCutOff, picksUp(500)+isHungUpOn)
	p.goOn()
	n.Headroom("link-down", "outward")
	p.finish()
	n.holds("")
	n.history("ADMITTED 564, STRANDED 564, RELEASED 564")
}

func TestACallEndsWithItsLifetime(t *testing.T) {
	n, g, p := startProxy(t, "--rx-lifetime", "5s")
	p.call(dials(home)+isConnected+isCutOff, picksUp(500)+isHungUpOn)
	p.finish()
	g.answeredOnce("AAR", 2001)
	n.holds("")
}

// Every gateway that a proxy is connected to sends it an abort, so one may come after the session has gone.
func TestAnAbortOfASessionThatKamailioLacksDoesNoHarm(t *testing.T) {
	n, g, p := startProxy(t)
	g.counts("unfollowed_edges 0")
	n.Headroom("reserve", "rx/"+session+"/up", "--edge", "e1", "--path", "up", "--rate", "1kbps", "--ttl", "1s", "--wait", "10s")
	g.counts(`aborts_total{cause="expired"} 1`)
	p.call(dials(home)+isConnected+hangsUp, picksUp(500)+isHungUpOn)
	p.finish()
	g.answeredOnce("STR", 2001)
}

// takeOver kills the gateway that has admitted the call, and returns the other.
func takeOver(n *network, caller, callee string) (*gateway, *proxy) {
	first, second := n.gateway(), n.gateway()
	p := n.proxy(first, second)
	p.call(dials(home)+isConnected+pause+caller, picksUp(500)+callee)
	p.awaitPause()
	first.answeredOnce("AAR", 2001)
	_ = first.Stop(syscall.SIGKILL)
	second.Await(func() error {
		return rig.Unless(errors.Is(p.hasConnected(first), errNotConnected), "Kamailio has not noticed")
	})
	n.holds("down=564 up=564")
	p.goOn()
	return second, p
}

func TestAnotherGatewayChangesAndEndsTheCallOfOneThatWasKilled(t *testing.T) {
	n := startNetwork(t)
	g, p := takeOver(n, upgrades(2000)+hangsUp, agrees(2000)+isHungUpOn)
	p.finish()
	g.answeredOnce("STR", 2001)
	n.holds("")
	n.historyUp("ADMITTED 564, CHANGED 2064, RELEASED 2064")
}

func TestAnotherGatewayFindsTheEdgeFromTheSessionIDAlone(t *testing.T) {
	n := startNetwork(t)
	g, p := takeOver(n, hangsUp, isHungUpOn)
	p.finish()
	g.answeredOnce("STR", 2001)
	n.historyUp("ADMITTED 564, RELEASED 564")
}

func TestAnotherGatewayAbortsTheCallOfOneThatWasKilled(t *testing.T) {
	n := startNetwork(t)
	g, p := takeOver(n, isCutOff, isHungUpOn)
	n.Headroom("link-down", "inward")
	p.finish()
	g.counts(`aborts_total{cause="stranded"} 1`)
	n.holds("")
}
