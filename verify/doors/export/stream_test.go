package export_test

import (
	"errors"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/verify/doors/rig"
)

// synced returns a loss of power, which takes the broker back to what it has now.
func (b *broker) synced() (losePower func()) {
	image := b.t.TempDir()
	_ = b.Stop(syscall.SIGINT)
	rig.Check(b.t, os.CopyFS(image, os.DirFS(b.dir)))
	b.start()
	return func() {
		_ = b.Stop(syscall.SIGKILL)
		rig.Check(b.t, errors.Join(os.RemoveAll(b.dir), os.CopyFS(b.dir, os.DirFS(image))))
		b.start()
	}
}

func (b *broker) restartWith(config string) {
	host, port, _ := net.SplitHostPort(b.address)
	_ = b.Stop(syscall.SIGINT)
	b.Process = rig.Start(b.t, rig.Installed(b.t, "nats-server"), "--jetstream", "--addr", host, "--port", port, "--store_dir", b.dir, "--config", rig.WriteFile(b.t, "nats.conf", config))
	b.AwaitOutput("Server is ready")
}

func (b *broker) streams() jetstream.StreamManager {
	conn, err := nats.Connect(b.url(), nats.Timeout(rig.Hung))
	rig.Check(b.t, err)
	b.t.Cleanup(conn.Close)
	js, err := jetstream.New(conn, jetstream.WithDefaultTimeout(rig.Hung))
	rig.Check(b.t, err)
	return js
}

func (b *broker) limitBytes(most int64) {
	_, err := b.streams().CreateOrUpdateStream(b.t.Context(), jetstream.StreamConfig{Name: "HEADROOM_EVENTS", Subjects: []string{"headroom.events"}, MaxBytes: most, Discard: jetstream.DiscardNew})
	rig.Check(b.t, err)
}

func (s *story) onceTo(b *broker, sendsAgain bool) {
	s.t.Helper()
	_, told, err := s.once(b.url())
	rig.Check(s.t, errors.Join(err, rig.Unless(strings.Contains(told, "events again") == sendsAgain, "the export says %q", told)))
}

func TestAStreamGetsAgainWhatItAcknowledgedAndLost(t *testing.T) {
	s, b := newStory(t, network("e1", "e2", "e3", "e4")), newBroker(t)
	s.sessions("e1", "e4")
	s.onceTo(b, false)
	losePower := b.synced()
	s.sessions("e1", "e2")
	s.onceTo(b, false)
	losePower()
	s.sessions("e1")
	s.onceTo(b, true)
	rig.Check(t, b.has(s.made))

	x := s.follow(b.url())
	s.sessions("e4")
	s.Headroom("retire", "e4")
	x.AwaitOutput("has been retired")
	for range 2 {
		losePower()
		s.await(x, b)
	}
}

// largeAndSmallEvents makes one event of over 850 bytes, and then smaller ones.
func (s *story) largeAndSmallEvents() {
	large := &v1.ReserveRequest{Id: strings.Repeat("x", 120), Owner: strings.Repeat("o", 120), Path: "out", Kbps: 64, Ttl: durationpb.New(10 * time.Minute)}
	rig.Eventually(s.t, func() error { _, err := s.Client("e1").Reserve(s.t.Context(), large); return err })
	s.made["e1"] = []string{"admitted " + large.Id}
	s.sessions("e1")
}

func TestAFullStreamTakesNoSmallEventAheadOfALargeOne(t *testing.T) {
	s, b := newStory(t, network("e1")), newBroker(t)
	s.largeAndSmallEvents()
	b.limitBytes(850)
	x := s.follow(b.url())
	x.AwaitOutput("maximum bytes exceeded")
	b.limitBytes(1 << 20)
	s.await(x, b)
}

func TestAFullAccountTakesNoSmallEventAheadOfALargeOne(t *testing.T) {
	s, b := newStory(t, network("e1")), newBroker(t)
	limit := func(bytes string) {
		b.restartWith(`accounts {A {jetstream {max_file: ` + bytes + `}, users: [{user: billing, password: secret}]}}`)
	}
	limit("850")
	s.largeAndSmallEvents()
	x := s.follow(b.url())
	x.AwaitOutput("resource limits exceeded")
	limit("1MB")
	s.await(x, b)
}

func TestRetireWaitsForAnExportWhoseTargetHasNeverAnswered(t *testing.T) {
	s := newStory(t, network("e1", "e2", "e3", "e4"))
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Check(t, err)
	defer mute.Close()
	s.sessions("e4")
	_, _, err = s.once("nats://" + mute.Addr().String())
	rig.Check(t, rig.Unless(err != nil, "the export has caught up"))
	s.retireAfterExport(history{})
}
