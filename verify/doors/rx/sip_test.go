package rx

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"headroom/verify/doors/rig"
)

// proxy is Kamailio with the example's configuration, for one call between two sipps.
type proxy struct {
	t                       *testing.T
	address, caller, callee string
	phones                  []*rig.Process
	callerLog, calleeLog    string
	cues                    int
	config                  string
	flags                   []string
	gateways                [2]*gateway
	kamailio                *rig.Process
}

// phoneAt returns an address in 127.0.N.0/24, with a port that is free. Edge e1 has 11.
func phoneAt(t *testing.T, network int) string {
	t.Helper()
	socket, err := net.ListenPacket("udp", fmt.Sprintf("127.0.%d.%d:0", network, 1+rand.N(250)))
	rig.Check(t, err)
	rig.Check(t, socket.Close())
	return socket.LocalAddr().String()
}

func (n *network) proxy(first, second *gateway) *proxy {
	t := n.t
	t.Helper()
	p := &proxy{t: t, address: rig.FreeAddress(t), caller: phoneAt(t, 11), callee: rig.FreeAddress(t), callerLog: rig.WriteFile(t, "caller.log", "")}
	p.calleeLog = rig.WriteFile(t, "callee.log", "")
	example := func(name string, replacements ...string) string {
		text, err := os.ReadFile(filepath.Join("../../../examples/kamailio", name))
		rig.Check(t, err)
		return rig.WriteFile(t, name, strings.NewReplacer(replacements...).Replace(string(text)))
	}
	var names []string
	for name, g := range map[string]*gateway{"gateway-a.example.net": first, "gateway-b.example.net": second} {
		names = append(names, name+`" port="3868`, g.host+`" port="`+g.port, name, g.host)
	}
	p.config = example("kamailio.cfg", "/etc/kamailio/cdp.xml", example("cdp.xml", names...), "proxy.example.net:5060", p.address, "core.example.net:5060", p.callee)
	p.gateways = [2]*gateway{first, second}
	p.start()
	return p
}

func (p *proxy) restart() {
	p.t.Helper()
	p.kill()
	p.start()
}

func (p *proxy) kill() {
	p.t.Helper()
	_ = p.kamailio.Stop(syscall.SIGKILL)
	rig.Eventually(p.t, func() error { // Its other processes may take a moment longer.
		socket, err := net.ListenPacket("udp", p.address)
		if err != nil {
			return err
		}
		return socket.Close()
	})
}

func (p *proxy) start() {
	t, first, second := p.t, p.gateways[0], p.gateways[1]
	t.Helper()
	// Kamailio reads the answer to its greeting after it has freed that, so a second answer at that moment can crash it.
	second.Signal(syscall.SIGSTOP)
	resume := sync.OnceFunc(func() { second.Signal(syscall.SIGCONT) })
	defer resume()
	p.launch()
	p.kamailio.Await(func() error { return p.hasConnected(first) })
	resume()
	p.kamailio.Await(func() error { return errors.Join(p.hasConnected(first), p.hasConnected(second)) })
}

func (p *proxy) launch() {
	t := p.t
	t.Helper()
	kamailio := rig.Start(t, rig.Installed(t, "kamailio"), append(p.flags, "-f", p.config, "-DD", "-E", "-T", "-Y", t.TempDir())...)
	t.Cleanup(func() { kamailio.Signal(syscall.SIGKILL) }) // After SIGTERM it now and then hangs for a minute.
	t.Cleanup(func() {                                     // A route goes on after such a fault, with a wrong value.
		rig.Check(t, rig.Unless(!routeFault.MatchString(kamailio.Output()), "the example has a fault: %s", routeFault.FindString(kamailio.Output())))
	})
	p.kamailio = kamailio
}

var routeFault = regexp.MustCompile(`.*(core/[lr]value|core/action|core/parser|pv_trans|bogus event).*`)

const bareRequest = "%s sip:%s@%s SIP/2.0\r\nVia: SIP/2.0/UDP %s;branch=z9hG4bK%[5]d\r\nFrom: <sip:test@example.net>\r\nTo: <sip:test@example.net>\r\n" +
	"Call-ID: the-call\r\nCSeq: %[5]d %[1]s\r\nContent-Length: 0\r\n\r\n"

func (p *proxy) send(method, user, address string) net.Conn {
	conn, err := net.Dial("udp", address)
	rig.Check(p.t, err)
	fmt.Fprintf(conn, bareRequest, method, user, address, conn.LocalAddr(), 100+p.cues)
	return conn
}

var errNotConnected = errors.New("the proxy says that the gateway is not connected")

// ask returns the start of the first reply to a request.
func (p *proxy) ask(method, user string) (status string, _ error) {
	conn, reply := p.send(method, user, p.address), make([]byte, 11)
	defer conn.Close()
	rig.Check(p.t, conn.SetReadDeadline(time.Now().Add(time.Second)))
	_, err := conn.Read(reply)
	return string(reply), err
}

func (p *proxy) hasConnected(g *gateway) error {
	status, err := p.ask("OPTIONS", g.host)
	if err == nil && status != "SIP/2.0 200" {
		return errNotConnected
	}
	return err
}

// call starts both phones on their scripts.
func (p *proxy) call(caller, callee string) {
	p.t.Helper()
	start := func(address, script string, args ...string) {
		host, port, _ := net.SplitHostPort(address)
		file := rig.WriteFile(p.t, "script.xml", "<?xml version=\"1.0\"?>\n<scenario name=\"call\">\n"+script+"</scenario>\n")
		phone := rig.Start(p.t, rig.Installed(p.t, "sipp"), append(args, "-sf", file, "-i", host, "-p", port, "-mi", host, "-ci", host, "-m", "1", "-nostdin")...)
		p.phones = append(p.phones, phone)
	}
	start(p.callee, callee, "-trace_logs", "-log_file", p.calleeLog) // Kamailio repeats the INVITE until this listens.
	start(p.caller, caller, p.address, "-cid_str", "the-call", "-trace_logs", "-log_file", p.callerLog)
}

// awaitPause returns once the caller has come to its next pause.
func (p *proxy) awaitPause() {
	p.t.Helper()
	p.phones[1].Await(func() error { return hasPaused(p.callerLog, p.cues+1) })
}

// awaitCallee returns once the callee has come to notesPause.
func (p *proxy) awaitCallee() {
	p.t.Helper()
	p.phones[0].Await(func() error { return hasPaused(p.calleeLog, 1) })
}

// restartInCall restarts the proxy once the caller has paused and the callee has its ACK.
// These phones repeat nothing, so an ACK that died with the proxy would fail the callee's script.
func (p *proxy) restartInCall() {
	p.t.Helper()
	p.awaitPause()
	p.phones[0].Await(func() error {
		log, err := os.ReadFile(p.calleeLog)
		return errors.Join(err, rig.Unless(bytes.Contains(log, []byte("connected")), "the callee has no ACK"))
	})
	p.restart()
}

func hasPaused(logFile string, times int) error {
	log, err := os.ReadFile(logFile)
	return errors.Join(err, rig.Unless(bytes.Count(log, []byte("paused")) >= times, "the phone has not come to pause %d", times))
}

func (p *proxy) goOn() {
	p.t.Helper()
	p.awaitPause()
	p.cues++
	rig.Check(p.t, p.send("INFO", "caller", p.caller).Close())
}

// finish checks that both phones have got just what their scripts expect.
func (p *proxy) finish() {
	p.t.Helper()
	for _, phone := range p.phones {
		rig.Check(p.t, phone.Wait())
	}
}

// The rest make up sipp's scripts.

const (
	notesPause = `<nop><action><log message="paused"/></action></nop>` + "\n"
	pause      = notesPause + `<recv request="INFO"/>` + "\n"
)

func sends(lines ...string) string {
	return "<send><![CDATA[\n" + strings.Join(lines, "\n") + "\n]]></send>\n"
}

const noBody = "Content-Length: 0\n"

// sdp has 64 kbps of audio beside the video.
func sdp(address string, version, videoKbps int) string {
	return fmt.Sprintf("Content-Type: application/sdp\nContent-Length: [len]\n\nv=0\no=phone 7 %d IN IP4 %s\ns=call\nc=IN IP4 %[2]s\nt=0 0\n"+
		"m=audio 40000 RTP/AVP 8\nb=AS:64\nm=video 40002 RTP/AVP 34\nb=AS:%d", version, address, videoKbps)
}

func callerSends(method string, sequence int, target, branch, route, toTag, body string) string {
	return sends(method+" "+target+" SIP/2.0", "Via: SIP/2.0/UDP [local_ip]:[local_port];branch="+branch, route,
		"From: <sip:alice@example.net>;tag=alice", "To: <sip:bob@example.net>"+toTag, "Call-ID: [call_id]",
		fmt.Sprint("CSeq: ", sequence, " ", method), "Contact: <sip:alice@[local_ip]:[local_port]>", body)
}

func first(method, toTag, body string) string {
	return callerSends(method, 1, "sip:bob@example.net", "z9hG4bK-first", "Max-Forwards: 9", toTag, body)
}

func later(method string, sequence int, body string) string {
	return callerSends(method, sequence, "[next_url]", "[branch]", "[routes]", ";tag=bob", body)
}

const (
	mayHearProgress = `<recv response="100" optional="true"/><recv response="183" optional="true"/>` + "\n"
	hearsOK         = `<recv response="200" rrs="true"/>` + "\n"
)

func dials(subscriber string) string {
	return first("INVITE", "", sdp(subscriber, 1, 500)) + mayHearProgress
}

func upgrades(videoKbps int) string {
	return later("INVITE", 2, sdp(home, 2, videoKbps)) + mayHearProgress + `<recv response="200"/>` + later("ACK", 2, noBody)
}

func replies(status, toTag, body string) string {
	return sends("SIP/2.0 "+status, "[last_Via:]", "[last_Record-Route:]", "[last_From:]", "[last_To:]"+toTag,
		"[last_Call-ID:]", "[last_CSeq:]", "Contact: <sip:phone@[local_ip]:[local_port]>", body)
}

func failsWith(status string) string {
	return `<recv response="` + status + `"/>` + first("ACK", "[peer_tag_param]", noBody)
}

// remembersInvite lets repliesToInvite follow other requests.
const remembersInvite = `<recv request="INVITE"><action><ereg regexp="Via:.*Via:[[:print:]]*" search_in="msg" assign_to="vias"/></action></recv>`

func repliesToInvite(sequence int, status, toTag, body string) string {
	return strings.NewReplacer("[last_Via:]", "[$vias]", "[last_CSeq:]", fmt.Sprint("CSeq: ", sequence, " INVITE")).Replace(replies(status, toTag, body))
}

func hears(method string) string { return `<recv request="` + method + `"/>` + "\n" }

// hearsWithout fails the call if a message matches a pattern.
func hearsWithout(what, pattern string) string {
	return `<recv ` + what + `><action><ereg regexp="` + pattern + `" search_in="msg" check_it_inverse="true" assign_to="found"/></action></recv><Reference variables="found"/>` + "\n"
}

// calleeSends needs a callee that has recorded the INVITE's routes.
func calleeSends(method, body string) string {
	return sends(method+" [next_url] SIP/2.0", "Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]", "[routes]",
		"From: <sip:bob@example.net>;tag=bob", "To: <sip:alice@example.net>;tag=alice", "Call-ID: [call_id]",
		"CSeq: 1 "+method, "Contact: <sip:phone@[local_ip]:[local_port]>", body)
}

func rings(videoKbps int) string {
	return hears("INVITE") + replies("183 Session Progress", ";tag=bob", sdp("127.0.0.1", 1, videoKbps))
}

func picksUp(videoKbps int) string {
	return hears("INVITE") + replies("200 OK", ";tag=bob", sdp("127.0.0.1", 1, videoKbps)) + hearsFirstACK
}

const hearsFirstACK = `<recv request="ACK"><action><log message="connected"/></action></recv>` + "\n"

func agrees(videoKbps int) string {
	return hears("INVITE") + replies("200 OK", "", sdp("127.0.0.1", 2, videoKbps)) + hears("ACK")
}

var dialsWithNoOffer = first("INVITE", "", noBody) + mayHearProgress + hearsOK

var (
	isConnected = hearsOK + later("ACK", 1, noBody)
	isRefused   = failsWith("488")
	hangsUp     = later("BYE", 3, noBody) + hearsOK
	isHungUpOn  = hears("BYE") + replies("200 OK", "", noBody)
	isCutOff    = hears("BYE") // This phone does not even reply.
)
