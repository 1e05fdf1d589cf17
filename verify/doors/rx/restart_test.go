package rx

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// The phone claims to be within a call that the proxy has never seen.
func TestAMadeUpRouteBooksNothing(t *testing.T) {
	n, _, p := startProxy(t)
	madeUp := func(method, body string) string {
		return callerSends(method, 1, "sip:bob@"+p.callee, "[branch]", "Route: <sip:"+p.address+";lr;ftag=alice;at="+home+";sos=1>", ";tag=bob", body)
	}
	ok := replies("200 OK", "", sdp("127.0.0.1", 1, 500))
	p.call(madeUp("INVITE", sdp("127.0.0.1", 1, 500))+mayHearProgress+hearsOK+madeUp("ACK", noBody)+isCutOff, hears("INVITE")+ok+hears("ACK")+isHungUpOn)
	p.finish()
	n.history("")
}

func TestARateThatIsLeftOutStaysAfterTheProxyRestarts(t *testing.T) {
	n, _, p := startProxy(t)
	unrated := strings.NewReplacer("\nb=AS:500", "").Replace
	p.call(dials(home)+isConnected+pause+unrated(upgrades(500))+pause+later("UPDATE", 3, sdp(home, 3, 100))+hearsOK,
		picksUp(500)+unrated(agrees(500))+hears("UPDATE")+replies("200 OK", "", sdp("127.0.0.1", 3, 100)))
	p.restartInCall()
	p.goOn()
	p.awaitPause()
	n.holds("down=564 up=564")
	p.goOn()
	p.finish()
	n.holds("down=164 up=164")
}

func TestAFailedRefreshEndsNoCallAfterTheProxyRestarts(t *testing.T) {
	n, _, p := startProxy(t)
	p.call(dials(home)+isConnected+pause+later("UPDATE", 2, noBody)+`<recv response="491"/>`+later("UPDATE", 3, noBody)+hearsOK+pause+later("BYE", 4, noBody)+hearsOK,
		picksUp(500)+hears("UPDATE")+replies("491 Request Pending", "", noBody)+hears("UPDATE")+replies("200 OK", "", noBody)+isHungUpOn)
	p.restartInCall()
	p.goOn()
	p.awaitPause()
	n.holds("down=564 up=564")
	p.goOn()
	p.finish()
	n.holds("")
}

func TestADialogThatDoesNotExistKeepsNoCallBookedAfterTheProxyRestarts(t *testing.T) {
	n, _, p := startProxy(t)
	stray := bySecondFork(later("UPDATE", 3, noBody)) + `<recv response="481"/>` + bySecondFork(later("UPDATE", 4, noBody)) + `<recv response="403"/>`
	refused := hears("UPDATE") + replies("481 No Such Call", "", noBody) + hears("UPDATE") + replies("403 Forbidden", "", noBody)
	p.call(dials(home)+isConnected+pause+later("UPDATE", 2, noBody)+hearsOK+stray+pause+later("BYE", 5, noBody)+hearsOK,
		picksUp(500)+hears("UPDATE")+replies("200 OK", "", noBody)+refused+isHungUpOn)
	p.restartInCall()
	p.goOn()
	p.awaitPause()
	n.holds("down=564 up=564")
	p.goOn()
	p.finish()
	n.holds("")
}

// remembersUpdate lets the reply follow other requests.
const remembersUpdate = `<recv request="UPDATE"><action><ereg regexp="Via:.*Via:[[:print:]]*" search_in="msg" assign_to="vias"/>` +
	`<ereg regexp=".*" search_in="hdr" header="To:" assign_to="to"/><ereg regexp=".*" search_in="hdr" header="CSeq:" assign_to="cseq"/></action></recv>`

// repliesLate answers the request that remembersUpdate has heard.
func repliesLate(status string) string {
	return strings.NewReplacer("[last_Via:]", "[$vias]", "[last_To:]", "To:[$to]", "[last_CSeq:]", "CSeq:[$cseq]").Replace(replies(status, "", noBody))
}

func TestAStrayRequestThatFailsLateKeepsNoCallBookedAfterTheProxyRestarts(t *testing.T) {
	fails := repliesLate("481 No Such Call")
	stray, refresh, bye := func(n int) string { return bySecondFork(later("UPDATE", n, noBody)) }, func(n int) string { return later("UPDATE", n, noBody) + hearsOK }, later("BYE", 4, noBody)+hearsOK
	refreshed, failed := hears("UPDATE")+replies("200 OK", "", noBody), `<recv response="481"/>`
	for name, sides := range map[string][2]string{
		"after the BYE":           {refresh(2) + stray(3) + bye + failed, refreshed + remembersUpdate + isHungUpOn + fails},
		"after the first refresh": {stray(2) + refresh(3) + failed + bye, remembersUpdate + refreshed + `<pause milliseconds="300"/>` + fails + isHungUpOn},
	} {
		t.Run(name, func(t *testing.T) {
			n, _, p := startProxy(t)
			p.call(dials(home)+isConnected+pause+sides[0], picksUp(500)+sides[1])
			p.restartInCall()
			p.goOn()
			p.finish()
			n.holds("")
		})
	}
}

// The first refresh is refused only after the second has succeeded, and while the stray request is under way.
func TestAStrayRequestEndsNoCallThatHasBeenRefreshedAfterTheProxyRestarts(t *testing.T) {
	const gap = `<pause milliseconds="30"/>`
	ofFirst := strings.NewReplacer(`"vias"`, `"vias1"`, `"to"`, `"to1"`, `"cseq"`, `"cseq1"`, "$vias", "$vias1", "$to", "$to1", "$cseq", "$cseq1").Replace
	n, _, p := startProxy(t)
	p.call(dials(home)+isConnected+pause+later("UPDATE", 2, noBody)+gap+bySecondFork(later("UPDATE", 3, noBody))+gap+later("UPDATE", 4, noBody)+
		`<recv response="200" optional="true"/><recv response="491" optional="true"/><recv response="481"/>`,
		picksUp(500)+ofFirst(remembersUpdate)+remembersUpdate+hears("UPDATE")+replies("200 OK", "", noBody)+
			gap+ofFirst(repliesLate("491 Request Pending"))+gap+repliesLate("481 No Such Call"))
	p.restartInCall()
	p.goOn()
	p.finish()
	time.Sleep(time.Second)
	n.holds("down=564 up=564")
}

// The call needs 300 kbps of audio beside its 500 of video.
func TestKnownIssueARestartedKamailioAddsNoRaiseToARateThatIsLeftOut(t *testing.T) {
	n, _, p := startProxy(t)
	changed := strings.NewReplacer("\nb=AS:500", "", "b=AS:64", "b=AS:300").Replace
	p.call(dials(home)+isConnected+pause+changed(upgrades(500)), picksUp(500)+changed(agrees(500)))
	p.restartInCall()
	p.goOn()
	p.finish()
	n.holds("down=564 up=564")
}

// withNoGateway restarts the proxy while its gateways hang, and lets the caller go on before they wake.
func (p *proxy) withNoGateway(meanwhile func()) {
	p.t.Helper()
	p.restartInCall()
	for _, g := range p.gateways {
		g.Signal(syscall.SIGSTOP)
	}
	p.kill()
	p.launch()
	p.kamailio.Await(func() error { _, err := p.ask("OPTIONS", "nobody"); return err })
	p.goOn()
	meanwhile()
	p.gateways[0].Signal(syscall.SIGCONT)
	p.kamailio.Await(func() error { return p.hasConnected(p.gateways[0]) })
	p.gateways[1].Signal(syscall.SIGCONT)
}

func TestAByeWaitsForTheProxysFirstGateway(t *testing.T) {
	n, _, p := startProxy(t)
	p.call(dials(home)+isConnected+pause+hangsUp, picksUp(500)+isHungUpOn)
	p.withNoGateway(p.finish)
	n.holds("")
}

func TestARefreshWaitsForTheProxysFirstGateway(t *testing.T) {
	n, _, p := startProxy(t)
	refresh := strings.Replace(later("UPDATE", 2, sdp(home, 2, 600)), "<send>", `<send retrans="500">`, 1)
	p.call(dials(home)+isConnected+pause+refresh+hearsOK, picksUp(500)+hears("UPDATE")+replies("200 OK", "", sdp("127.0.0.1", 2, 600)))
	p.withNoGateway(func() { time.Sleep(200 * time.Millisecond) })
	p.finish()
	n.holds("down=664 up=664")
}
