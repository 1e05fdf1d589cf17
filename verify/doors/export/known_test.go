package export_test

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"

	"headroom/internal/export"
	"headroom/verify/doors/rig"
)

// heldUp stops a message with some text on its way, until a channel is closed.
type heldUp struct {
	net.Conn
	text         string
	holds, until chan struct{}
}

func (h heldUp) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(h.text)) {
		close(h.holds)
		<-h.until
	}
	return h.Conn.Write(p)
}

func TestKnownIssueAnEventOnItsWayGetsIntoARemadeStreamFirst(t *testing.T) {
	t.Parallel()
	b := newBroker(t)
	b.limitBytes(-1)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Check(t, err)
	defer l.Close()
	server, err := net.Dial("tcp", b.address)
	rig.Check(t, err)
	defer server.Close()
	way := heldUp{server, "released", make(chan struct{}), make(chan struct{})}
	go func() {
		if client, err := l.Accept(); err == nil {
			defer client.Close()
			go func() { _, _ = io.Copy(client, server) }()
			_, _ = io.Copy(way, client)
		}
	}()
	target, err := export.OpenTarget("nats://billing:secret@"+l.Addr().String(), export.TargetOptions{Log: slog.New(slog.DiscardHandler)})
	rig.Check(t, err)
	defer target.Close()
	js, delivered := b.streams(), make(chan error)
	go func() {
		_, err := target.Deliver(t.Context(), []export.Event{{Key: []byte("admitted")}, {Key: []byte("released")}})
		delivered <- err
	}()
	select {
	case <-way.holds:
	case err := <-delivered:
		t.Fatal(err)
	}
	stream := b.remake(js, b.stream)
	close(way.until)
	err = <-delivered
	rig.Check(t, rig.Unless(err != nil && strings.Contains(err.Error(), "may have lost events"), "the delivery gives %v", err))
	info, err := stream.Info(t.Context())
	rig.Check(t, err)
	rig.Check(t, rig.Unless(info.State.Msgs == 1, "%d events have come out of turn", info.State.Msgs))
}
