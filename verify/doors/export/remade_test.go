package export_test

import (
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/nats-io/nats.go/jetstream"

	"headroom/internal/export"
	"headroom/verify/doors/rig"
)

// remake replaces the export's stream with an empty one.
func (b *broker) remake(js jetstream.StreamManager, name string) jetstream.Stream {
	rig.Check(b.t, js.DeleteStream(b.t.Context(), b.stream))
	stream, err := js.CreateStream(b.t.Context(), jetstream.StreamConfig{Name: name, Subjects: []string{export.DefaultSubject}})
	rig.Check(b.t, err)
	b.stream = name
	return stream
}

// outwaitSyncs makes all that the export has delivered count as synced.
func (s *story) outwaitSyncs(b *broker) {
	state, err := os.ReadFile(s.state)
	rig.Check(s.t, err)
	yearsLater := regexp.MustCompile(`"endedAt": "\d+`).ReplaceAll(state, []byte(`"endedAt": "2000`))
	rig.Check(s.t, os.WriteFile(s.state, yearsLater, 0o600))
	s.onceTo(b, false)
}

func TestAStreamThatIsMadeAnewGetsEveryEvent(t *testing.T) {
	s, b := newStory(t, network("e1")), newBroker(t)
	js, _ := b.streams().(jetstream.JetStream)
	for _, remake := range []func(){
		func() { b.remake(js, "BILLING") },
		func() { // Another publisher takes it past every receipt, and a reader empties it.
			stream := b.remake(js, b.stream)
			for range 200 {
				_, err := js.Publish(t.Context(), export.DefaultSubject, nil)
				rig.Check(t, err)
			}
			rig.Check(t, stream.Purge(t.Context()))
		},
	} {
		s.sessions("e1")
		s.onceTo(b, false)
		s.outwaitSyncs(b)
		remake()
		s.onceTo(b, true)
		rig.Check(t, b.has(s.made))
	}
}

func TestAStreamThatIsOnlyEmptiedAndRestartedGetsNoOldEventAgain(t *testing.T) {
	s, b := newStory(t, network("e1")), newBroker(t)
	s.sessions("e1")
	s.onceTo(b, false)
	s.outwaitSyncs(b)
	stream, err := b.streams().Stream(t.Context(), b.stream)
	rig.Check(t, err)
	rig.Check(t, stream.Purge(t.Context()))
	_ = b.Stop(syscall.SIGINT)
	b.start()
	s.onceTo(b, false)
}

// deliverToARemadeStream returns how many events a stream has got ahead of the one that its forerunner had.
func deliverToARemadeStream(t *testing.T, b *broker, url string, remake func(jetstream.StreamManager) jetstream.Stream) uint64 {
	b.limitBytes(-1)
	target, err := export.OpenTarget(url, export.TargetOptions{Log: slog.New(slog.DiscardHandler)})
	rig.Check(t, err)
	defer target.Close()
	js := b.streams()
	_, err = target.Deliver(t.Context(), []export.Event{{Key: []byte("admitted")}})
	rig.Check(t, err)
	stream := remake(js)
	for attempt := 0; !strings.Contains(fmt.Sprint(err), "may have lost events"); attempt++ {
		rig.Check(t, rig.Unless(attempt < 2, "the delivery gives %v", err))
		_, err = target.Deliver(t.Context(), []export.Event{{Key: []byte("released")}})
	}
	info, err := stream.Info(t.Context())
	rig.Check(t, err)
	return info.State.Msgs
}

func TestAStreamThatIsMadeAnewUnderAnExportGetsNoEventOutOfTurn(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"the same name", "another name", "beside the old one"} {
		b := newBroker(t)
		ahead := deliverToARemadeStream(t, b, b.url(), func(js jetstream.StreamManager) jetstream.Stream {
			switch way {
			case "the same name":
				return b.remake(js, b.stream)
			case "another name":
				return b.remake(js, "BILLING")
			}
			_, err := js.UpdateStream(t.Context(), jetstream.StreamConfig{Name: b.stream, Subjects: []string{"archive"}})
			rig.Check(t, err)
			stream, err := js.CreateStream(t.Context(), jetstream.StreamConfig{Name: "BILLING", Subjects: []string{export.DefaultSubject}})
			rig.Check(t, err)
			return stream
		})
		if ahead > 0 {
			t.Errorf("%s: the release has come before its admit", way)
		}
	}
}
