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

// TestTheStateFilesOfReleases has the program of each release write them.
func TestTheStateFilesOfReleases(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"f3e7481d", "6ead4b46", "207a44ba"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			released := filepath.Join(t.TempDir(), "headroom")
			rig.Check(t, rig.Build(rig.ReleasedSource(t, commit), released, "./cmd/headroom"))
			for name, test := range map[string]func(t *testing.T, released string){
				"an export goes on":                   anExportGoesOn,
				"a remade stream gets every event":    aRemadeStreamGetsEveryEvent,
				"another publisher hides none":        anotherPublisherHidesNoRemadeStream,
				"a copied state file hides none":      aCopiedStateFileHidesNoRemadeStream,
				"a stream shows its events only once": aStreamShowsItsEventsOnlyOnce,
			} {
				t.Run(name, func(t *testing.T) { test(t, released) })
			}
		})
	}
}

// onceBy does without the cluster's folder, which an older release cannot read.
func (s *story) onceBy(program, to string) *exec.Cmd {
	return exec.CommandContext(s.t.Context(), program, "export", "--once", "--api", s.API("e1"), "--credential", filepath.Join(s.Dir, "client.json"), "--state", s.state, "--to", to)
}

func anExportGoesOn(t *testing.T, released string) {
	s := newStory(t, network("e1", "e2", "e3"))
	got := history{}
	for _, program := range []string{released, rig.Binary, rig.Binary} {
		s.sessions("e1", "e2", "e3")
		out, err := s.onceBy(program, "-").Output()
		rig.Check(t, err)
		for line := range bytes.Lines(out) {
			got.add(t, line)
		}
	}
	if !reflect.DeepEqual(got, s.made) {
		t.Errorf("the exports wrote\n%v\nand the callers made\n%v", got, s.made)
	}
}

func aRemadeStreamGetsEveryEvent(t *testing.T, released string) {
	s := newStory(t, network("e1"))
	for _, runsBetween := range []bool{false, true} {
		b := newBroker(t)
		s.state += ".next"
		s.sessions("e1")
		rig.Check(t, s.onceBy(released, b.url()).Run())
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
	rig.Check(s.t, s.onceBy(released, b.url()).Run())
}

// A run that delivers nothing gets no receipt, and writes the state file all the same.
func anotherPublisherHidesNoRemadeStream(t *testing.T, released string) {
	s := newStory(t, network("e1"))
	for _, between := range []func(*broker){
		func(b *broker) { b.remakeBehindAnotherPublisher() },
		func(b *broker) { s.onceTo(b, false); b.remakeBehindAnotherPublisher() },
		func(b *broker) {
			b.remakeBehindAnotherPublisher()
			asLeft, err := os.ReadFile(s.state)
			rig.Check(t, err)
			x := s.follow("nats://" + rig.FreeAddress(t))
			rig.Eventually(t, func() error {
				state, err := os.ReadFile(s.state)
				return errors.Join(err, rig.Unless(!bytes.Equal(state, asLeft), "the state file is as the release left it"))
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

func aCopiedStateFileHidesNoRemadeStream(t *testing.T, released string) {
	s, b := newStory(t, network("e1")), newBroker(t)
	s.exportByRelease(released, b)
	b.remakeBehindAnotherPublisher()
	rig.Check(t, os.Chtimes(s.state, time.Time{}, time.Now()))
	s.onceTo(b, true)
	rig.Check(t, b.has(s.made))
}

func aStreamShowsItsEventsOnlyOnce(t *testing.T, released string) {
	s, b := newStory(t, network("e1")), newBroker(t)
	s.exportByRelease(released, b)
	s.onceTo(b, false)
	stream, err := b.streams().Stream(t.Context(), b.stream)
	rig.Check(t, errors.Join(err, stream.Purge(t.Context())))
	s.onceTo(b, false)
}
