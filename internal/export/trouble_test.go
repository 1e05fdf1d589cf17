package export

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	v1 "headroom/api/headroomv1"
)

// failingOutput takes some bytes, fails once, and then takes all.
type failingOutput struct {
	io.Writer
	room int
	err  error
}

func (o *failingOutput) Write(text []byte) (int, error) {
	err := o.err
	if o.err = nil; err != nil {
		text = text[:o.room]
	}
	n, _ := o.Writer.Write(text)
	return n, err
}

func TestAGapFailsALaterRunIfItsOwnEndedOtherwise(t *testing.T) {
	r := newTrial(t)
	r.check(r.run(&fakeEdge{last: 1}))
	r.fails(r.run(&fakeEdge{first: 9, last: 9}, &fakeEdge{refusal: errors.New("down")}), "not caught up")
	r.fails(r.run(&fakeEdge{first: 9, last: 9}, &fakeEdge{}), "were gone")
	r.expect("events 2 to 8")
	r.check(r.run(&fakeEdge{first: 9, last: 9}, &fakeEdge{}))
}

func TestAFullDiskIsTriedAgainAndLeavesNoHalfLine(t *testing.T) {
	r := newTrial(t)
	r.patience, r.options.Stdout = time.Hour, &failingOutput{&r.out, 9, syscall.ENOSPC}
	r.check(r.run(&fakeEdge{last: 3}))
	r.expect("no space left", "e0/1", "e0/1", "e0/2", "e0/3")
}

func TestAStateFileKeepsItsHostOnlyWhileItIsNoCopy(t *testing.T) {
	r := newTrial(t)
	r.check(r.run(&fakeEdge{}))
	text, err := os.ReadFile(r.state)
	r.check(err)
	r.check(os.WriteFile(r.state, bytes.Replace(text, []byte(`"name": "`), []byte(`"name": "former-`), 1), 0o600))
	time.Sleep(20 * time.Millisecond)         // A file's times move in ticks.
	r.check(os.Chmod(r.state+".lock", 0o660)) // A container's volume may get this at each start.
	for _, keeps := range []bool{true, false} {
		s, err := OpenState(r.state)
		r.check(err)
		if strings.HasPrefix(s.stored.Name, "former-") != keeps {
			t.Errorf("the name is %q, and its lock file is the first: %v", s.stored.Name, keeps)
		}
		r.check(errors.Join(s.Close(), touch(r.state+".copy"), os.Rename(r.state+".copy", r.state+".lock")))
	}
}

// pickyTarget refuses the events of the edge "refused".
type pickyTarget struct{ lines }

func (*pickyTarget) Deliver(_ context.Context, events []Event) (int, error) {
	if bytes.Contains(events[0].Key, []byte("refused")) {
		return 0, errors.New("refused")
	}
	return len(events), nil
}

func TestRefusedEventsHoldUpNoOtherEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		log, page := slog.New(slog.DiscardHandler), []*v1.Event{{Sequence: 1}}
		x := &exporter{Config: Config{Target: new(pickyTarget), Log: log}, underWay: semaphore.NewWeighted(1), target: trouble{log: log}}
		go func() { _ = newFollower(x, "c", "refused", place{}).deliver(ctx, page) }()
		synctest.Wait()
		if err := newFollower(x, "c", "other", place{}).deliver(ctx, page); err != nil {
			t.Error(err)
		}
	})
}

func TestAShorterPauseDoesNotReplaceALongerOne(t *testing.T) {
	w := new(webhook)
	for _, seconds := range []string{"7200", "1"} {
		_ = w.judge(&http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {seconds}}}, nil)
	}
	if left := w.pauseLeft(); left < time.Hour {
		t.Errorf("the pause has %v left", left)
	}
}

func TestASilentHTTP2ConnectionIsGivenUpThoughItIsNeverIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, err := newWebhook(&url.URL{Scheme: "http", Host: "127.0.0.1"}, TargetOptions{})
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var dialled, givenUp atomic.Bool
		transport := w.client.Transport.(*http.Transport)
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			first := !dialled.Swap(true)
			near, far := net.Pipe()
			go func() {
				if _, _ = io.Copy(io.Discard, far); first {
					givenUp.Store(true)
				}
			}()
			context.AfterFunc(ctx, func() { _ = far.Close() })
			return near, nil
		}
		for range 10 {
			go func() { _, _ = w.Deliver(ctx, []Event{{JSON: []byte("{}")}}) }()
			time.Sleep(targetTimeout / 3)
		}
		if !givenUp.Load() {
			t.Error("the first connection is still open")
		}
	})
}

// sluggishTarget takes a minute over its first delivery, and refuses its second.
type sluggishTarget struct {
	lines
	deliveries atomic.Int32
}

func (s *sluggishTarget) Deliver(_ context.Context, events []Event) (int, error) {
	switch s.deliveries.Add(1) {
	case 1:
		time.Sleep(time.Minute)
	case 2:
		return 0, errors.New("refused")
	}
	return len(events), nil
}

func TestAWaitBehindOtherEdgesUsesUpNoPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, page := slog.New(slog.DiscardHandler), []*v1.Event{{Sequence: 1}}
		x := &exporter{
			Config: Config{Target: new(sluggishTarget), Log: log, Once: true, Patience: time.Second},
			fail:   func(error) {}, underWay: semaphore.NewWeighted(1), target: trouble{log: log},
		}
		go func() { _ = newFollower(x, "c", "first", place{}).deliver(t.Context(), page) }()
		synctest.Wait()
		if err := newFollower(x, "c", "second", place{}).deliver(t.Context(), page); err != nil {
			t.Error(err)
		}
	})
}
