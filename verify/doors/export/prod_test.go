package export_test

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/nats-io/nats.go/jetstream"

	"headroom/internal/export"
	"headroom/verify/doors/rig"
)

// mute leads one connection to the broker, and has all answers to what it publishes sent to _MUTED in place of _INBOX.
func (b *broker) mute() *broker {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Check(b.t, err)
	server, err := net.Dial("tcp", b.address)
	rig.Check(b.t, err)
	b.t.Cleanup(func() { _, _ = listener.Close(), server.Close() })
	go func() {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		defer client.Close()
		go func() { _, _ = io.Copy(client, server) }()
		for lines := bufio.NewReader(client); ; {
			line, err := lines.ReadString('\n')
			if err != nil {
				return
			}
			_, _ = io.WriteString(server, strings.Replace(line, export.DefaultSubject+" _INBOX.", export.DefaultSubject+" _MUTED.", 1))
		}
	}()
	return &broker{t: b.t, address: listener.Addr().String()}
}

func TestAStreamStoresNoneOfTheProdsThatFollowALateAnswer(t *testing.T) {
	t.Parallel()
	b := newBroker(t)
	stream := b.makeStream(jetstream.StreamConfig{})
	conn := b.client().Conn()
	answers, err := conn.SubscribeSync("_MUTED.>")
	rig.Check(t, err)
	rig.Check(t, conn.Flush())
	target := b.mute().target()
	go func() { _, _ = target.Deliver(t.Context(), backlog()) }()
	for _, want := range []string{`"seq":1`, "wrong last sequence", "wrong last sequence"} {
		answer, err := answers.NextMsg(rig.Hung)
		rig.Check(t, err)
		rig.Check(t, rig.Unless(strings.Contains(string(answer.Data), want), "the stream answers %s", answer.Data))
	}
	info, err := stream.Info(t.Context())
	rig.Check(t, err)
	if info.State.LastSeq != 1 {
		t.Errorf("after one event the stream is %+v", info.State)
	}
}
