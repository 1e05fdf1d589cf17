package export_test

import (
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"testing"

	"github.com/nats-io/nats.go/jetstream"

	"headroom/internal/export"
	"headroom/verify/doors/rig"
)

// backlog has a large event among each 100 small ones.
func backlog() []export.Event {
	events := make([]export.Event, 1000)
	for i := range events {
		events[i] = export.Event{Key: []byte(strconv.Itoa(i)), JSON: []byte("{}")}
		if i%100 == 99 {
			events[i].JSON = []byte(strings.Repeat("x", 10_000))
		}
	}
	return events
}

func (b *broker) target() export.Target {
	target, err := export.OpenTarget(b.url(), export.TargetOptions{Log: slog.New(slog.DiscardHandler)})
	rig.Check(b.t, err)
	b.t.Cleanup(target.Close)
	return target
}

// A reader could make room at any moment, and the stream would then take whatever came next.
func TestABacklogSendsAStreamOnlyOneEventMoreThanItHasRoomFor(t *testing.T) {
	t.Parallel()
	for _, c := range []jetstream.StreamConfig{{MaxMsgs: 300}, {MaxBytes: 100_000}, {MaxMsgsPerSubject: 300, DiscardNewPerSubject: true}} {
		b := newBroker(t)
		c.Discard = jetstream.DiscardNew
		b.makeStream(c)
		conn := b.client().Conn()
		sent, err := conn.SubscribeSync(export.DefaultSubject)
		rig.Check(t, err)
		rig.Check(t, conn.Flush())
		taken, refusal := b.target().Deliver(t.Context(), backlog())
		rig.Check(t, conn.Flush())
		if count, _, err := sent.Pending(); err != nil || count != taken+1 || !strings.Contains(fmt.Sprint(refusal), "maximum") {
			t.Errorf("it has sent %d and taken %d, with %v", count, taken, refusal)
		}
	}
}

func TestAFullAccountTakesNoSmallEventOfABacklogAheadOfALargeOne(t *testing.T) {
	t.Parallel()
	b := newBroker(t)
	b.restartWith(`accounts {A {jetstream {max_file: 15000}, users: [{user: billing, password: secret}]}}`)
	stream := b.makeStream(jetstream.StreamConfig{})
	taken, refusal := b.target().Deliver(t.Context(), backlog())
	info, err := stream.Info(t.Context())
	rig.Check(t, err)
	if taken != 99 || info.State.Msgs != 99 {
		t.Errorf("it has taken %d, with %v, and the stream has %d", taken, refusal, info.State.Msgs)
	}
}
