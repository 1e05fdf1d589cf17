package rx

import (
	"encoding/hex"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/lab/rxpeer"
	"headroom/verify/doors/rig"
)

// recorder keeps all that is read from a connection.
type recorder struct {
	net.Conn
	heard []byte
}

func (r *recorder) Read(b []byte) (int, error) {
	n, err := r.Conn.Read(b)
	r.heard = append(r.heard, b[:n]...)
	return n, err
}

func TestWiresharkFindsNoFaultInAnyKindOfMessage(t *testing.T) {
	tshark, text2pcap := rig.Installed(t, "tshark"), rig.Installed(t, "text2pcap")
	n := startNetwork(t)
	g := n.gateway()
	conn := &recorder{Conn: g.dial()}
	p := g.greet(conn)
	p.opens()
	p.gets(5063, p.AAR(session, rxpeer.Media(2, 100, 20_000)))
	p.gets(diam.MissingAVP, p.AAR(session, rxpeer.TGPP(avp.MediaComponentDescription, rxpeer.Group())))
	p.gets(diam.CommandUnsupported, p.Request(diam.ReAuth, rxpeer.Rx))
	n.Headroom("link-down", "inward")
	p.agreesToAbort()
	p.gets(diam.Success, p.STR(session))
	rig.Check(t, g.Stop(syscall.SIGTERM))
	for range p.Requests { // This ends with the connection.
	}

	capture := filepath.Join(t.TempDir(), "rx.pcap")
	_, err := rig.Run(text2pcap, "-T", "3868,40000", rig.WriteFile(t, "rx.txt", hex.Dump(conn.heard)), capture)
	rig.Check(t, err)
	out, err := rig.Run(tshark, "-n", "-r", capture, "-O", "diameter")
	rig.Check(t, err)
	for text, wanted := range map[string]bool{
		"Expert Info": false, "Malformed": false, "Unknown": false,
		"Product-Name(269) l=16 f=--- val=Headroom": true, "Host-IP-Address(257) l=14 f=-M- val=" + g.host: true,
		"val=TRY_AGAIN (1)": true, "val=REQUESTED_SERVICE_NOT_AUTHORIZED (5063)": true, "val=DIAMETER_COMMAND_UNSUPPORTED (3001)": true,
		"Media-Component-Number(518) l=16 f=VM- vnd=TGPP val=0": true, "Abort-Cause(500) l=16 f=VM- vnd=TGPP val=BEARER_RELEASED (0)": true,
		"Session-Termination (275)": true, "val=REBOOTING (0)": true,
	} {
		rig.Check(t, rig.Unless(strings.Contains(out, text) == wanted, "%q should be there: %v\n%s", text, wanted, out))
	}
}
