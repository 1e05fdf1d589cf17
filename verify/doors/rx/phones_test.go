package rx

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// These calls have what real phones send: private addresses, holds, and the refreshes of session timers.

func TestEachPhonesRateIsForWhatItReceives(t *testing.T) {
	const video = "b=AS:500"
	for name, c := range map[string]struct {
		caller, callee []string // These are edits.
		held           string
	}{
		"unequal":               {[]string{video, "b=AS:6000"}, nil, "down=6064 up=564"},
		"only one states it":    {[]string{video, "b=AS:6000\na=sendonly"}, []string{video, "a=recvonly"}, "down=6064 up=6064"},
		"one states zero":       {[]string{"b=AS:64", "b=AS:0"}, []string{"b=AS:64", "b=AS:38"}, "down=538 up=538"},
		"neither states it":     {[]string{"\nb=AS:64", "", video, "a=sendrecv"}, []string{"\nb=AS:64", "", video, "b=AS:0"}, "down=208 up=208"},
		"a session's TIAS":      {[]string{video, "a=sendrecv", "t=0", "b=TIAS:1900000\nt=0"}, nil, "down=2024 up=564"},
		"AS beside TIAS":        {[]string{video, "b=TIAS:1900000\nb=AS:2100"}, []string{video, "b=AS:300\nb=TIAS:250000"}, "down=2164 up=364"},
		"RTCP":                  {nil, []string{video, video + "\nb=RS:800\nb=RR:2400"}, "down=568 up=568"},
		"a stream is declined":  {nil, []string{"40002", "0"}, "down=64 up=64"},
		"a stream is bundled":   {[]string{"40002", "0", video, video + "\na=bundle-only"}, nil, "down=564 up=564"},
		"a rate has odd digits": {[]string{video, "b=AS: 0700 "}, nil, "down=764 up=564"},
		"a rate has odd spaces": {[]string{video, "b= AS :\t700"}, nil, "down=764 up=564"},
		"a fax states none":     {[]string{"m=video", "m=image", video, "a=T38MaxBitRate:14400"}, []string{"m=video", "m=image", video, "a=sendrecv"}, "down=144 up=144"},
		"another part follows": {nil, []string{
			"application/sdp", "multipart/mixed;boundary=b", "v=0", "--b\nContent-Type: application/sdp\n\nv=0", video, video + "\n--b\n\nb=AS:1\n--b--",
		}, "down=564 up=564"},
	} {
		t.Run(name, func(t *testing.T) {
			n, _, p := startProxy(t)
			p.call(strings.NewReplacer(c.caller...).Replace(dials(home))+isConnected, strings.NewReplacer(c.callee...).Replace(picksUp(500)))
			p.finish()
			n.holds(c.held)
		})
	}
}

// The uplink is full, so a rate that is guessed too high would end the call.
func TestARateThatARefreshLeavesOutStays(t *testing.T) {
	const audio, video = "\nb=AS:64", "\nb=AS:500"
	wide, unrated := []string{video, "\nb=AS:6000"}, []string{audio, "", video, ""}
	for name, c := range map[string]struct {
		atFirst, offer, answer []string // These are edits, and the first is of the caller's first offer.
		held                   string
	}{
		"from both":        {wide, unrated, unrated, "down=6064"},
		"from the answer":  {wide, wide, unrated, "down=6064"},
		"as zero, on hold": {wide, []string{video, "\nb=AS:0\na=inactive"}, []string{video, "\nb=AS:0\na=inactive"}, "down=6064"},
		"of a session":     {[]string{audio, "", video, "", "t=0", "b=AS:4000\nt=0"}, unrated, nil, "down=4000"},
		"for a session's":  {nil, []string{audio, "", video, "", "t=0", "b=AS:4000\nt=0"}, nil, "down=4000"},
	} {
		t.Run(name, func(t *testing.T) {
			n, g, p := startProxy(t)
			edit := func(script string, edits []string) string { return strings.NewReplacer(edits...).Replace(script) }
			n.Headroom("reserve", "film", "--edge", "e1", "--path", "up", "--rate", "9436kbps", "--ttl", "1h", "--wait", "10s")
			p.call(edit(dials(home), c.atFirst)+isConnected+edit(upgrades(500), c.offer), picksUp(500)+edit(agrees(500), c.answer))
			p.finish()
			g.counts(`answers_total{request="AAR",result="2001"} 2`)
			n.holds(c.held + " up=564 up=9436")
		})
	}
}

func TestARefreshThatLeavesOutARateCanRaiseItsRTCP(t *testing.T) {
	n, _, p := startProxy(t)
	onlyRTCP := strings.NewReplacer("b=AS:500", "b=RS:8000\nb=RR:24000").Replace
	p.call(dials(home)+isConnected+onlyRTCP(upgrades(500)), picksUp(500)+onlyRTCP(agrees(500)))
	p.finish()
	n.holds("down=596 up=596")
}

// The session's rate was stated for the audio alone.
func TestAnEarlierSessionRateDoesNotCoverANewStream(t *testing.T) {
	const video = "\nm=video 40002 RTP/AVP 34\nb=AS:500"
	for name, atFirst := range map[string]string{"that is added": "", "that was declined": "\nm=video 0 RTP/AVP 34"} {
		t.Run(name, func(t *testing.T) {
			n, _, p := startProxy(t)
			audioOnly := strings.NewReplacer(video, atFirst, "\nb=AS:64", "", "t=0", "b=AS:84\nt=0").Replace
			unrated := strings.NewReplacer("\nb=AS:64", "", "\nb=AS:500", "").Replace
			p.call(audioOnly(dials(home))+isConnected+pause+unrated(upgrades(500)), audioOnly(picksUp(500))+agrees(2000))
			p.awaitPause()
			n.holds("down=84 up=84")
			p.goOn()
			p.finish()
			n.holds("down=2064 up=2064")
		})
	}
}

func TestARateThatOverflowsANumberIsRefused(t *testing.T) {
	for _, rate := range []string{"b=AS:4294968", "b=AS:4294967796", "b=TIAS:42949672960000"} {
		t.Run(rate, func(t *testing.T) {
			n, _, p := startProxy(t)
			p.call(dials(home)+isRefused, strings.Replace(rings(500), "b=AS:500", rate, 1))
			p.finish()
			n.history("")
		})
	}
}

func TestACallIsReservedWhereItComesFrom(t *testing.T) {
	const line, elsewhere = "c=IN IP4 " + home, "c=IN IP4 127.0.12.7"
	for name, c := range map[string]struct {
		source int
		edits  []string
	}{
		"its SDP names another edge's":  {11, []string{line, elsewhere}},
		"its SDP names nobody's":        {11, []string{line, "c=IN IP4 192.168.1.20"}},
		"it begins on hold":             {11, []string{line, "c=IN IP4 0.0.0.0"}},
		"its media are on IPv6":         {11, []string{line, "c=IN IP6 2001:db8::7"}},
		"only streams have an address":  {11, []string{line + "\n", "", "b=AS:", line + "\nb=AS:"}},
		"through a border controller":   {99, nil},
		"through that, by its streams":  {99, []string{line + "\n", "", "b=AS:", line + "\nb=AS:"}},
		"through a proxy and a router":  {99, []string{line, elsewhere, "Max-Forwards", "Via: SIP/2.0/UDP 127.0.12.7;received=" + home + ";branch=z9hG4bK-phone\nMax-Forwards"}},
		"its Via names another address": {11, []string{line, elsewhere, "UDP [local_ip]:[local_port]", "UDP 127.0.12.7:9"}},
	} {
		t.Run(name, func(t *testing.T) {
			n, _, p := startProxy(t)
			p.caller = phoneAt(t, c.source)
			p.call(strings.NewReplacer(c.edits...).Replace(dials(home))+isConnected, picksUp(500))
			p.finish()
			n.holds("down=564 up=564")
		})
	}
}

// behindNAT has a phone give only its private address, which is another edge's subscriber.
var behindNAT = strings.NewReplacer("[local_ip]:[local_port]", "127.0.12.7:9", home, "127.0.12.7").Replace

func TestAPrivateAddressNeverStandsInForOneThatNoEdgeServes(t *testing.T) {
	_, g, p := startProxy(t)
	p.caller = phoneAt(t, 99)
	p.call(behindNAT(dials(home)+isConnected)+isCutOff, picksUp(500)+isHungUpOn)
	p.finish()
	g.answeredOnce("AAR", 5065)
}

// A callee that has recorded the routes can send requests.
var picksUpAndLearns = `<recv request="INVITE" rrs="true"/>` + replies("200 OK", ";tag=bob", sdp("127.0.0.1", 1, 500)) + hearsFirstACK

// refreshes are each phone's part in each kind of refresh that RFC 4028 allows.
func refreshes() map[string][2]string {
	near, far, ok := sdp(home, 1, 500), sdp("127.0.0.1", 1, 500), mayHearTrying+`<recv response="200"/>`
	byCaller := func(method, body string) string { return later(method, 2, body) }
	kinds := func(asks func(method, body string) string, own, other string) map[string][2]string {
		held := func(body, how string) string { return strings.ReplaceAll(body, "b=AS:", how+"\nb=AS:") }
		invite := func(offer, answer, late string) [2]string {
			return [2]string{asks("INVITE", offer) + ok + asks("ACK", late), hears("INVITE") + replies("200 OK", "", answer) + hears("ACK")}
		}
		return map[string][2]string{
			"INVITE":          invite(own, other, noBody),
			"bare INVITE":     invite(noBody, other, own),
			"hold":            invite(held(own, "a=sendonly"), held(other, "a=recvonly"), noBody),
			"hold by address": invite(held(own, "c=IN IP4 0.0.0.0\na=inactive"), held(other, "a=inactive"), noBody),
			"UPDATE":          {asks("UPDATE", own) + ok, hears("UPDATE") + replies("200 OK", "", other)},
			"bare UPDATE":     {asks("UPDATE", noBody) + ok, hears("UPDATE") + replies("200 OK", "", noBody)},
		}
	}
	all := map[string][2]string{}
	for name, parts := range kinds(byCaller, near, far) {
		all["the caller's "+name] = parts
	}
	for name, parts := range kinds(calleeSends, far, near) {
		all["the callee's "+name] = [2]string{parts[1], parts[0]}
	}
	return all
}

func TestEachKindOfRefreshRenewsTheCall(t *testing.T) {
	for name, parts := range refreshes() {
		t.Run(name, func(t *testing.T) {
			n, g, p := startProxy(t)
			p.call(dials(home)+isConnected+parts[0], picksUpAndLearns+parts[1])
			p.finish()
			g.counts(`answers_total{request="AAR",result="2001"} 2`)
			n.holds("down=564 up=564")
		})
	}
}

func TestALifetimeMayPassTwoHours(t *testing.T) {
	n := startNetworkOf(t, strings.Replace(topology, "max_ttl: 1h", "max_ttl: 30h", 1))
	p := n.proxy(n.gateway("--rx-lifetime", "29h"), n.gateway())
	p.call(dials(home)+isConnected, picksUp(500))
	p.finish()
	page, err := n.edge.Admission.List(t.Context(), &v1.ListRequest{})
	rig.Check(t, err)
	rig.Check(t, rig.Unless(len(page.Reservations) == 2 && time.Until(page.Reservations[0].ExpiresAt.AsTime()) > 28*time.Hour, "the edge holds %v", page))
}

// The caller lowers the call, and then refreshes it.
func TestACallThatNeedsNoMoreOutlastsAnOutage(t *testing.T) {
	for name, outage := range map[string]func(*network, *proxy) (end func()){
		"of its edge": func(n *network, _ *proxy) func() {
			n.Do(workload.Kill, "e1")
			return func() { n.Do(workload.Restart, "e1") }
		},
		"of its gateways": func(_ *network, p *proxy) func() {
			signal := func(s syscall.Signal) { p.gateways[0].Signal(s); p.gateways[1].Signal(s) }
			signal(syscall.SIGSTOP)
			return func() {
				signal(syscall.SIGCONT)
				p.gateways[0].counts("connections 0") // It drops a connection after a freeze.
				p.kamailio.Await(func() error { return p.hasConnected(p.gateways[0]) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, _, p := startProxy(t)
			p.call(dials(home)+isConnected+pause+upgrades(100)+later("UPDATE", 3, noBody)+hearsOK+pause+later("BYE", 4, noBody)+hearsOK,
				picksUp(500)+agrees(100)+hears("UPDATE")+replies("200 OK", "", noBody)+isHungUpOn)
			p.awaitPause()
			end := outage(n, p)
			p.goOn()
			p.awaitPause()
			end()
			p.goOn()
			p.finish()
			n.holds("")
		})
	}
}

// The call takes more than half of the downlink, so it would not fit beside its own old reservations.
func TestARefreshTakesOverItsCallAfterTheProxyRestarts(t *testing.T) {
	wide := strings.NewReplacer("b=AS:500", "b=AS:6000").Replace
	for name, parts := range refreshes() {
		if strings.Contains(name, "hold") {
			continue
		}
		t.Run(name, func(t *testing.T) {
			n, p := startProxyWithClasses(t)
			caller := strings.Replace(dials(home), "INVITE sip:bob@example.net", "INVITE urn:service:sos", 1) + isConnected + pause + later("INFO", 2, noBody) + hearsOK
			p.call(wide(caller+parts[0])+pause+hangsUp, picksUpAndLearns+hears("INFO")+replies("200 OK", "", noBody)+parts[1]+notesPause+isHungUpOn)
			p.restartInCall()
			p.goOn()
			p.awaitPause()
			p.awaitCallee() // Otherwise the BYE could pass the refresh's last message in the proxy.
			n.holds("down=6064 up=564")
			n.holdsACallOf("emergency")
			p.goOn()
			p.finish()
			n.holds("")
			n.history("ADMITTED 6064, RELEASED 6064, ADMITTED 6064, RELEASED 6064")
		})
	}
}

func TestTheCalleeReachesAPhoneBehindNATAfterTheProxyRestarts(t *testing.T) {
	n, _, p := startProxy(t)
	parts := refreshes()["the callee's bare UPDATE"]
	p.call(behindNAT(dials(home)+isConnected+pause+later("INFO", 2, noBody)+hearsOK+parts[0]+isCutOff),
		picksUpAndLearns+hears("INFO")+replies("200 OK", "", noBody)+parts[1]+notesPause+isHungUpOn)
	p.restartInCall()
	p.goOn()
	p.awaitCallee()
	n.Headroom("link-down", "inward")
	p.finish()
	n.holds("")
}

func TestAByeReleasesItsCallAfterTheProxyRestarts(t *testing.T) {
	n, _, p := startProxy(t)
	p.call(dials(home)+isConnected+pause+hangsUp, picksUp(500)+isHungUpOn)
	p.restartInCall()
	n.holds("down=564 up=564")
	p.goOn()
	p.finish()
	n.holds("")
}

// The BYE is first in a socket that is full, so what the proxy then sends to itself is lost.
func TestACallThatEndsInABurstIsReleased(t *testing.T) {
	n, _, p := startProxy(t)
	p.call(dials(home)+isConnected+pause+later("BYE", 3, noBody), picksUp(500)+isHungUpOn)
	p.awaitPause()
	n.holds("down=564 up=564")
	p.kamailio.Signal(syscall.SIGSTOP)
	p.goOn()
	rig.Check(t, p.phones[1].Wait())
	conn, err := net.Dial("udp", p.address)
	rig.Check(t, err)
	defer conn.Close()
	for range 20_000 {
		_, err := conn.Write([]byte("\r\n\r\n"))
		rig.Check(t, err)
	}
	p.kamailio.Signal(syscall.SIGCONT)
	n.holds("")
}

func TestAProxyThatIsShortOfMemoryTakesOnlyEmergencyCalls(t *testing.T) {
	for name, c := range map[string]struct{ caller, held string }{
		"an ordinary call": {dials(home) + failsWith("503"), ""},
		"an emergency":     {strings.Replace(dials(home), "INVITE sip:bob@example.net", "INVITE urn:service:sos", 1) + isConnected, "down=564 up=564"},
	} {
		t.Run(name, func(t *testing.T) {
			n, _, p := startProxy(t)
			p.flags = []string{"-m", "20"}
			p.restart()
			p.call(c.caller, picksUp(500))
			rig.Check(t, p.phones[1].Wait())
			n.holds(c.held)
		})
	}
}

// Kamailio's figure for its free memory is up to a second old, and these calls all come within that.
func TestABurstOfCallsIsRefusedBeforeItCanUseUpTheMemory(t *testing.T) {
	const calls = 300
	_, _, p := startProxy(t)
	p.flags = []string{"-m", "28"}
	p.restart()
	conn, err := net.Dial("udp", p.address)
	rig.Check(t, err)
	defer conn.Close()
	p.kamailio.Signal(syscall.SIGSTOP)
	for i := range calls {
		fmt.Fprintf(conn, strings.Replace(bareRequest, "the-call", "%[5]d", 1), "INVITE", "bob", p.address, conn.LocalAddr(), i)
	}
	p.kamailio.Signal(syscall.SIGCONT)
	rig.Check(t, conn.SetReadDeadline(time.Now().Add(rig.Hung)))
	for taken, reply := 0, make([]byte, 11); taken < calls; taken++ {
		_, err := conn.Read(reply)
		if rig.Check(t, err); string(reply) == "SIP/2.0 503" {
			rig.Check(t, rig.Unless(taken > 0, "the proxy has taken no call"))
			return
		}
	}
	t.Error("the proxy has taken every call")
}

func TestAnUpgradeThatDoesNotFitIsHungUpAfterTheProxyRestarts(t *testing.T) {
	_, g, p := startProxy(t)
	p.call(dials(home)+isConnected+pause+upgrades(50_000)+isCutOff, picksUp(500)+agrees(50_000)+isHungUpOn)
	p.restartInCall()
	p.goOn()
	p.finish()
	g.answeredOnce("AAR", 5063)
}

func TestKnownIssueARestartedKamailioCannotHangUpASilentCall(t *testing.T) {
	n, g, p := startProxy(t)
	p.call(dials(home)+isConnected+pause+hangsUp, picksUp(500)+isHungUpOn)
	p.restartInCall()
	n.Headroom("link-down", "inward")
	g.counts(`aborts_total{cause="stranded"} 1`)
	p.goOn()
	p.finish() // A BYE from the proxy would have upset both phones.
}

func TestKnownIssueARestartedKamailioTakesAForksByeForItsCalls(t *testing.T) {
	n, _, p := startProxy(t)
	ok := replies("200 OK", ";tag=bob", sdp("127.0.0.1", 1, 500))
	caller := dials(home) + hearsOK + hearsOK + later("ACK", 1, noBody) + bySecondFork(later("ACK", 1, noBody)+pause+later("BYE", 2, noBody)) + hearsOK
	p.call(caller, hears("INVITE")+ok+bySecondFork(ok)+hears("ACK")+hears("ACK")+notesPause+isHungUpOn)
	p.awaitCallee()
	n.holds("down=564 up=564")
	p.restart()
	p.goOn()
	p.finish()
	n.holds("") // The first fork goes on.
}

var bySecondFork = strings.NewReplacer("tag=bob", "tag=carol").Replace

func TestACallGoesOnIfASecondForkAnswersAndIsHungUpOn(t *testing.T) {
	n, g, p := startProxy(t)
	ok := replies("200 OK", ";tag=bob", sdp("127.0.0.1", 1, 500))
	caller := dials(home) + hearsOK + hearsOK + later("ACK", 1, noBody) + bySecondFork(later("ACK", 1, noBody)+later("BYE", 2, noBody)) + hearsOK
	p.call(caller+upgrades(900)+hangsUp, hears("INVITE")+ok+bySecondFork(ok)+hears("ACK")+hears("ACK")+isHungUpOn+agrees(900)+isHungUpOn)
	p.finish()
	g.answeredOnce("STR", 2001)
	n.history("ADMITTED 564, CHANGED 964, RELEASED 964")
}

func TestAForgottenCallWhoseRouteNamesNoSubscriberCannotBeRaised(t *testing.T) {
	for _, parameters := range []string{"", ";at=1.2.3", ";at=;raised=0"} {
		t.Run(parameters, func(t *testing.T) {
			n, _, p := startProxy(t)
			route := "Route: <sip:" + p.address + ";lr;ftag=alice" + parameters + ">"
			p.call(callerSends("UPDATE", 2, "sip:"+p.callee, "[branch]", route, ";tag=bob", sdp(home, 2, 500))+`<recv response="488"/>`, hears("UPDATE"))
			rig.Check(t, p.phones[1].Wait())
			n.history("")
		})
	}
}
