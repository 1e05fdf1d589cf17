package rx

import (
	"fmt"
	"net"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"headroom/verify/doors/rig"
)

// exactPhone sends a message at the very moment that a test chooses, which sipp cannot.
type exactPhone struct {
	t      *testing.T
	socket *net.UDPConn
}

func (p *proxy) exactPhone(address string) exactPhone {
	own, err := net.ResolveUDPAddr("udp", address)
	rig.Check(p.t, err)
	proxy, err := net.ResolveUDPAddr("udp", p.address)
	rig.Check(p.t, err)
	socket, err := net.DialUDP("udp", own, proxy)
	rig.Check(p.t, err)
	p.t.Cleanup(func() { _ = socket.Close() })
	return exactPhone{p.t, socket}
}

func (e exactPhone) send(head, body string) {
	_, err := fmt.Fprintf(e.socket, "%sContact: <sip:%s>\r\nContent-Type: application/sdp\r\nContent-Length: %d\r\n\r\n%s", head, e.socket.LocalAddr(), len(body), body)
	rig.Check(e.t, err)
}

// hears passes over all that does not match, but fails at a BYE.
func (e exactPhone) hears(pattern string) string {
	e.t.Helper()
	rig.Check(e.t, e.socket.SetReadDeadline(time.Now().Add(time.Minute)))
	wanted, buffer := regexp.MustCompile("(?s)^"+pattern), make([]byte, 1<<16)
	for {
		n, err := e.socket.Read(buffer)
		rig.Check(e.t, err)
		message := string(buffer[:n])
		rig.Check(e.t, rig.Unless(!strings.HasPrefix(message, "BYE"), "the call was hung up:\n%s", message))
		if wanted.MatchString(message) {
			return message
		}
	}
}

var echoed = regexp.MustCompile(`(?m)^(Via|Record-Route|From|Call-ID|CSeq):.*\n`)

// The module's clock lags by a tick, so a request in the first instant of a second times out a second sooner.
// A busy machine may miss that instant, which can only make this pass.
func TestAHungGatewayRefusesNoRefreshAtTheTurnOfASecond(t *testing.T) {
	const (
		calls  = 4
		media  = "v=0\r\nc=IN IP4 127.0.0.1\r\nm=audio 9 RTP/AVP 0\r\n"
		to     = "To: <sip:bob@example.net>"
		dialog = to + ";tag=bob\r\n"
	)
	_, _, p := startProxy(t)
	caller, callee := p.exactPhone(p.caller), p.exactPhone(p.callee)
	request := func(method string, call, sequence int, more string) string {
		return fmt.Sprintf("%s sip:%s SIP/2.0\r\nVia: SIP/2.0/UDP %s;branch=z9hG4bK%[1]s%[4]d\r\nFrom: <sip:alice@example.net>;tag=alice\r\n"+
			"Call-ID: call-%[4]d\r\nCSeq: %d %[1]s\r\n%[6]s", method, p.callee, p.caller, call, sequence, more)
	}
	accept := func(method string, call int) string {
		return "SIP/2.0 200 OK\r\n" + dialog + strings.Join(echoed.FindAllString(callee.hears(fmt.Sprint(method, ".*call-", call)), -1), "")
	}
	var refreshed [calls]string
	for call := range calls {
		caller.send(request("INVITE", call, 1, to+"\r\n"), media)
		callee.send(accept("INVITE", call), media)
		within := dialog + regexp.MustCompile(`Route:.*\n`).FindString(caller.hears(fmt.Sprint("SIP/2.0 200.*call-", call)))
		caller.send(request("ACK", call, 1, within), "")
		caller.send(request("UPDATE", call, 2, within), "")
		refreshed[call] = accept("UPDATE", call)
	}
	for _, g := range p.gateways {
		g.Signal(syscall.SIGSTOP)
		defer g.Signal(syscall.SIGCONT)
	}
	for _, ok := range refreshed {
		turn := time.Now().Truncate(time.Second).Add(time.Second)
		time.Sleep(time.Until(turn) - 10*time.Millisecond)
		for time.Now().Before(turn) { // A sleep would end too late.
		}
		callee.send(ok, "")
	}
	for range calls {
		caller.hears("SIP/2.0 200.*CSeq: 2 UPDATE")
	}
}
