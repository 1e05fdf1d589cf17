package export_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"headroom/internal/export"
	"headroom/verify/doors/rig"
)

func buildRelease(t *testing.T) string {
	released := filepath.Join(t.TempDir(), "headroom")
	rig.Check(t, rig.Build(rig.ReleasedSource(t, "f3e7481d"), released, "./cmd/headroom"))
	return released
}

func TestAnExportGoesOnFromTheStateFileOfARelease(t *testing.T) {
	s := newStory(t, network("e1", "e2", "e3"))
	released := buildRelease(t)

	got := history{}
	for _, program := range []string{released, rig.Binary, rig.Binary} {
		s.sessions("e1", "e2", "e3")
		out, err := exec.CommandContext(t.Context(), program, s.args("-", "--once")...).Output()
		rig.Check(t, err)
		for line := range bytes.Lines(out) {
			got.add(t, line)
		}
	}
	if !reflect.DeepEqual(got, s.made) {
		t.Errorf("the exports wrote\n%v\nand the callers made\n%v", got, s.made)
	}
}

func TestAStreamThatIsMadeAnewAroundAnUpgradeGetsEveryEvent(t *testing.T) {
	s := newStory(t, network("e1"))
	released := buildRelease(t)
	for _, runsBetween := range []bool{false, true} {
		b := newBroker(t)
		s.state += ".next"
		s.sessions("e1")
		rig.Check(t, exec.CommandContext(t.Context(), released, s.args(b.url(), "--once")...).Run())
		if s.sessions("e1"); runsBetween {
			s.onceTo(b, false)
		}
		b.remake(b.streams(), b.stream)
		s.onceTo(b, true)
		rig.Check(t, b.has(s.made))
	}
}

// remakeBehindAnotherPublisher leaves a new stream that has had a message, and shows none.
func (b *broker) remakeBehindAnotherPublisher() {
	js, _ := b.streams().(jetstream.JetStream)
	stream := b.remake(js, b.stream)
	_, err := js.Publish(b.t.Context(), export.DefaultSubject, nil)
	rig.Check(b.t, errors.Join(err, stream.Purge(b.t.Context())))
}

func (s *story) exportByRelease(released string, b *broker) {
	s.sessions("e1")
	rig.Check(s.t, exec.CommandContext(s.t.Context(), released, s.args(b.url(), "--once")...).Run())
}

// A run that delivers nothing gets no receipt, and writes the state file all the same.
func TestAnotherPublisherHidesNoStreamThatIsMadeAnewAroundAnUpgrade(t *testing.T) {
	s := newStory(t, network("e1"))
	released := buildRelease(t)
	for _, between := range []func(*broker){
		func(b *broker) { b.remakeBehindAnotherPublisher() },
		func(b *broker) { s.onceTo(b, false); b.remakeBehindAnotherPublisher() },
		func(b *broker) {
			b.remakeBehindAnotherPublisher()
			x := s.follow("nats://" + rig.FreeAddress(t))
			rig.Eventually(t, func() error {
				state, err := os.ReadFile(s.state)
				return errors.Join(err, rig.Unless(bytes.Contains(state, []byte(`"runs"`)), "the state file is as the release left it"))
			})
			_ = x.Stop(syscall.SIGKILL)
		},
	} {
		b := newBroker(t)
		s.state += ".next"
		s.exportByRelease(released, b)
		between(b)
		s.onceTo(b, true)
		rig.Check(t, b.has(s.made))
	}
}

func TestACopiedStateFileOfAReleaseHidesNoStreamThatWasMadeAnew(t *testing.T) {
	s, b := newStory(t, network("e1")), newBroker(t)
	s.exportByRelease(buildRelease(t), b)
	b.remakeBehindAnotherPublisher()
	rig.Check(t, os.Chtimes(s.state, time.Time{}, time.Now()))
	s.onceTo(b, true)
	rig.Check(t, b.has(s.made))
}

func TestAStreamThatHasShownTheEventsOfAReleaseNeedNotShowThemAgain(t *testing.T) {
	s, b := newStory(t, network("e1")), newBroker(t)
	s.exportByRelease(buildRelease(t), b)
	s.onceTo(b, false)
	stream, err := b.streams().Stream(t.Context(), b.stream)
	rig.Check(t, errors.Join(err, stream.Purge(t.Context())))
	s.onceTo(b, false)
}
