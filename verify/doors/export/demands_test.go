package export_test

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"headroom/internal/export"
	"headroom/verify/doors/rig"
)

func (b *broker) client() jetstream.JetStream {
	js, _ := b.streams().(jetstream.JetStream)
	return js
}

// makeStream gives the stream the export's subject, beside any others.
func (b *broker) makeStream(c jetstream.StreamConfig) jetstream.Stream {
	c.Name, c.Subjects = b.stream, append(c.Subjects, export.DefaultSubject)
	stream, err := b.streams().CreateStream(b.t.Context(), c)
	rig.Check(b.t, err)
	return stream
}

func (s *story) isRefused(url, saying string) {
	s.t.Helper()
	x := s.follow(url)
	x.AwaitOutput(saying)
	rig.Check(s.t, rig.Unless(x.Wait() != nil && !strings.Contains(x.Output(), "keeps trying"), "the export says %s", x.Output()))
}

func TestAUserWhoMayNotReadTheStreamIsRefusedBeforeAnyEvent(t *testing.T) {
	s, b := newStory(t, network("e1")), newBroker(t)
	b.makeStream(jetstream.StreamConfig{AllowDirect: true})
	s.sessions("e1")
	permit := func(subjects string) string {
		b.restartWith(`authorization {users: [{user: billing, password: secret}, {user: x, password: y, permissions: {publish: ["headroom.events", "$JS.API.STREAM.NAMES"` + subjects + `]}}]}`)
		return "nats://x:y@" + b.address
	}
	for _, subjects := range []string{"", `, "$JS.API.STREAM.INFO.*"`} {
		s.isRefused(permit(subjects), "let its NATS user publish to $JS.API.STREAM.INFO.HEADROOM_EVENTS and $JS.API.STREAM.MSG.GET.HEADROOM_EVENTS")
		rig.Check(t, b.has(history{}))
	}
	_, _, err := s.once(permit(`, "$JS.API.STREAM.INFO.HEADROOM_EVENTS", "$JS.API.STREAM.MSG.GET.HEADROOM_EVENTS"`))
	rig.Check(t, err)
	rig.Check(t, b.has(s.made))
}

func TestAnUnfitStreamIsRefusedBeforeAnyEvent(t *testing.T) {
	s := newStory(t, network("e1"))
	s.sessions("e1")
	for fix, c := range map[string]jetstream.StreamConfig{
		"turn its no_ack off":             {NoAck: true},
		"the one subject headroom.events": {Retention: jetstream.WorkQueuePolicy, Subjects: []string{"other"}},
		"no sources":                      {Retention: jetstream.WorkQueuePolicy, Sources: []*jetstream.StreamSource{{Name: "OTHER"}}},
	} {
		b := newBroker(t)
		b.makeStream(c)
		s.isRefused(b.url(), fix)
		rig.Check(t, b.has(history{}))
	}
}

func TestAStreamThatWouldDropEventsForWantOfAConsumerGetsNone(t *testing.T) {
	s, b := newStory(t, network("e1")), newBroker(t)
	stream := b.makeStream(jetstream.StreamConfig{Retention: jetstream.InterestPolicy})
	s.sessions("e1")
	x := s.follow(b.url())
	x.AwaitOutput("add a consumer")
	_, err := stream.CreateConsumer(t.Context(), jetstream.ConsumerConfig{Durable: "billing"})
	rig.Check(t, err)
	s.await(x, b)
}

const noJetStream = "none"

// newHubAndLeaf joins two servers, which have these JetStream settings.
func newHubAndLeaf(t *testing.T, atHub, atLeaf string) (hub, leaf *broker) {
	const login = "\nauthorization {user: billing, password: secret}\n"
	address := rig.FreeAddress(t)
	start := func(name, settings, leafnodes string) *broker {
		b := &broker{t: t, address: rig.FreeAddress(t), dir: t.TempDir(), stream: "HEADROOM_EVENTS"}
		host, port, _ := net.SplitHostPort(b.address)
		config := fmt.Sprintf("server_name: %s\nleafnodes {%s}%s", name, leafnodes, login)
		if settings == noJetStream {
			config += `default_js_domain: {"$G": hub}`
		} else {
			config += fmt.Sprintf("jetstream {store_dir: %q\n%s}", b.dir, settings)
		}
		b.Process = rig.Start(t, rig.Installed(t, "nats-server"), "--addr", host, "--port", port, "--config", rig.WriteFile(t, "nats.conf", config))
		b.AwaitOutput("Server is ready")
		return b
	}
	hub = start("hub", atHub, fmt.Sprintf("listen: %q", address))
	return hub, start("leaf", atLeaf, fmt.Sprintf(`remotes: [{url: "nats://billing:secret@%s"}]`, address))
}

// reachHub has a message from the leaf stored at the hub, whose stream takes the subject "earlier".
func reachHub(leaf *broker) {
	js := leaf.client()
	rig.Eventually(leaf.t, func() error { _, err := js.Publish(leaf.t.Context(), "earlier", []byte("{}")); return err })
}

// twoStreams has the hub's sequences far ahead of the leaf's.
func twoStreams(t *testing.T, atHub, atLeaf string) (hub, leaf *broker) {
	hub, leaf = newHubAndLeaf(t, atHub, atLeaf)
	hub.makeStream(jetstream.StreamConfig{Subjects: []string{"earlier"}})
	leaf.makeStream(jetstream.StreamConfig{})
	for range 100 {
		reachHub(leaf)
	}
	return hub, leaf
}

func TestASecondStreamAndOtherSubscribersDoNotMakeAnExportLoop(t *testing.T) {
	s := newStory(t, network("e1", "e2"))
	_, leaf := twoStreams(t, "domain: hub", "domain: site")
	conn := leaf.client().Conn()
	_, err := conn.Subscribe(export.DefaultSubject, func(m *nats.Msg) { _ = m.Respond([]byte("thanks")) })
	rig.Check(t, err)
	rig.Check(t, conn.Flush())
	for range 3 {
		s.sessions("e1", "e2")
		s.onceTo(leaf, false)
	}
	rig.Check(t, leaf.has(s.made))
}

func TestTwoStreamsThatAnswerAlikeAreRefused(t *testing.T) {
	s := newStory(t, network("e1"))
	_, leaf := twoStreams(t, "", "")
	s.sessions("e1")
	s.isRefused(leaf.url(), "give their servers different JetStream domains")
}

// The export's connection outlasts any restart of a stream at the hub.
func TestAnotherPublisherIsRefusedWhereItCouldHideALoss(t *testing.T) {
	s := newStory(t, network("e1"))
	hub, leaf := newHubAndLeaf(t, "domain: hub", noJetStream)
	stream, js := hub.makeStream(jetstream.StreamConfig{Subjects: []string{"earlier"}}), hub.client()
	reachHub(leaf)
	rig.Check(t, stream.Purge(t.Context()))
	x := s.follow(leaf.url())
	s.sessions("e1")
	s.await(x, hub)
	rig.Check(t, stream.Purge(t.Context())) // This alone is no cause for doubt.
	s.made = history{}
	s.sessions("e1")
	s.await(x, hub)
	rig.Check(t, x.Stop(syscall.SIGTERM))
	rig.Check(t, rig.Unless(!strings.Contains(x.Output(), "events again"), "the export says %s", x.Output()))

	x = s.follow(leaf.url())
	rig.Eventually(t, func() error {
		for range 100 {
			_, err := js.Publish(t.Context(), "earlier", nil)
			rig.Check(t, err)
		}
		rig.Check(t, stream.Purge(t.Context()))
		return rig.Unless(!x.Running(), "the export goes on, and says %s", x.Output())
	})
	rig.Check(t, rig.Unless(strings.Contains(x.Output(), "give the export a stream of its own"), "the export says %s", x.Output()))
}
