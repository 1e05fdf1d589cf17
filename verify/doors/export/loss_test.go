package export_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"headroom/internal/export"
	"headroom/verify/doors/rig"
)

func TestAStreamThatSyncsLateGetsAgainWhatItLost(t *testing.T) {
	s, b := newStory(t, network("e1")), newBroker(t)
	s.sessions("e1")
	s.onceTo(b, false)
	losePower := b.synced()
	s.sessions("e1")
	s.onceTo(b, false)
	s.outwaitSyncs(b)
	losePower()
	s.onceTo(b, true)
	rig.Check(t, b.has(s.made))
	s.onceTo(b, false)
}

// deliverAfterAHiddenLoss has a stream lose an event behind a connection that lasts, and another publisher take its place.
func deliverAfterAHiddenLoss(t *testing.T, b *broker, url string) error {
	b.limitBytes(-1)
	target, err := export.OpenTarget(url, export.TargetOptions{Log: slog.New(slog.DiscardHandler)})
	rig.Check(t, err)
	defer target.Close()
	deliver := func(key string) error {
		_, err := target.Deliver(t.Context(), []export.Event{{Key: []byte(key), JSON: []byte("{}")}})
		return err
	}
	rig.Check(t, deliver("lost"))
	other, _ := b.streams().(jetstream.JetStream)
	rig.Check(t, other.DeleteStream(t.Context(), "HEADROOM_EVENTS"))
	time.Sleep(200 * time.Millisecond) // No restart is quicker.
	b.limitBytes(-1)
	_, err = other.Publish(t.Context(), "headroom.events", nil)
	rig.Check(t, err)
	return deliver("next")
}

func TestAnotherPublisherHidesNoLoss(t *testing.T) {
	t.Parallel()
	b := newBroker(t)
	if err := deliverAfterAHiddenLoss(t, b, b.url()); !strings.Contains(fmt.Sprint(err), "may have lost events") {
		t.Errorf("the next delivery gives %v", err)
	}
}
