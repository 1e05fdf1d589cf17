package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// DefaultSubject is the one for a NATS URL without a path.
const DefaultSubject = "headroom.events"

// quickestRestart is less than a stream takes to lose events and be back, behind a connection that lasts.
const quickestRestart = 150 * time.Millisecond

var subjectPattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*$`)

// jetStream publishes events to one subject, and counts each as taken once a stream has stored it.
type jetStream struct {
	server  url.URL
	subject string
	options []nats.Option
	log     *slog.Logger

	mu       sync.Mutex
	current  *natsLine
	failure  error // All who have waited for the attempt to connect that failed so share its outcome.
	failedAt time.Time

	noting       sync.Mutex // A save must not wait for an attempt to connect.
	last, synced receipt

	cutShort atomic.Bool // Some flight has ended without all its answers.
}

func newJetStream(u *url.URL, o TargetOptions) (*jetStream, error) {
	j := &jetStream{server: url.URL{Scheme: u.Scheme, User: u.User, Host: u.Host}, subject: cmp.Or(strings.Trim(u.Path, "/"), DefaultSubject), log: o.Log}
	if !subjectPattern.MatchString(j.subject) || u.RawQuery != "" {
		return nil, fmt.Errorf("all that may follow a NATS server's address is one subject without wildcards, such as /%s", DefaultSubject)
	}
	if o.Credential != "" {
		if _, err := os.Stat(o.Credential); err != nil {
			return nil, err
		}
		j.options = append(j.options, nats.UserCredentials(o.Credential))
	}
	return j, nil
}

func (j *jetStream) line(ctx context.Context) (*natsLine, error) {
	asked := time.Now()
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.current != nil {
		ended := context.Cause(j.current.usable)
		if _, final := errors.AsType[finalError](ended); ended == nil || final {
			return j.current, ended
		}
		j.current.Close()
	}
	if j.failedAt.After(asked) {
		return nil, j.failure
	}
	if j.current, j.failure = j.connect(ctx); j.failure != nil {
		j.failedAt = time.Now()
	}
	return j.current, j.failure
}

func (j *jetStream) connect(ctx context.Context) (*natsLine, error) {
	l, err := dialNATS(strings.ReplaceAll(j.server.String(), ",", "%2C"), j.options) // The library would take it for a list.
	if err != nil {
		return nil, err
	}
	if err := j.ready(ctx, l); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// ready binds a new line to the stream that takes the subject, once that has shown what it has.
func (j *jetStream) ready(ctx context.Context, l *natsLine) error {
	var name string
	err := l.within(ctx, func(ctx context.Context) (err error) {
		name, err = j.ensureStream(ctx, l.streams)
		return err
	})
	if err != nil {
		return err
	}
	if err := l.meet(ctx, name, j.subject); err != nil {
		return err
	}
	if standIn := j.syncedReceipt(); standIn.standsIn() {
		r, err := l.adopt(ctx, standIn)
		if err != nil {
			return err
		}
		j.setSynced(r)
	}
	if err := l.begin(ctx, j.lastReceipt(), j.syncedReceipt()); err != nil {
		return err
	}
	return l.listen()
}

// ensureStream makes a stream unless one takes the subject, and returns its name.
func (j *jetStream) ensureStream(ctx context.Context, streams jetstream.StreamManager) (string, error) {
	switch name, err := streams.StreamNameBySubject(ctx, j.subject); {
	case err == nil:
		return name, nil
	case errors.Is(err, nats.ErrNoResponders):
		return "", errors.New("the server does not run JetStream; start it with --jetstream")
	case !errors.Is(err, jetstream.ErrStreamNotFound):
		return "", fmt.Errorf("asking $JS.API.STREAM.NAMES for the stream of %s: %w", j.subject, err)
	}
	name := strings.ToUpper(strings.ReplaceAll(j.subject, ".", "_"))
	if _, err := streams.CreateStream(ctx, jetstream.StreamConfig{Name: name, Subjects: []string{j.subject}, Storage: jetstream.FileStorage}); err != nil {
		return "", fmt.Errorf("no stream takes %s, and making %s failed: %w", j.subject, name, err)
	}
	j.log.Info("made a stream, which keeps every event until you give it limits", "stream", name, "subject", j.subject)
	return name, nil
}

// Deliver sends each flight only once the stream has all of the one before.
func (j *jetStream) Deliver(ctx context.Context, events []Event) (taken int, _ error) {
	l, err := j.line(ctx)
	if err != nil {
		return 0, err
	}
	err = j.survey(ctx, l, time.Now()) // The events must not get ahead of what the stream has lost since the last.
	var before answer
	for began := time.Now(); err == nil && taken < len(events); {
		next := events[taken:]
		if !mayHurry(len(events), time.Since(began)) {
			next = next[:1]
		}
		var stored []answer
		stored, err = j.store(ctx, l, next)
		for _, a := range stored {
			if a.Sequence < before.Sequence && j.cutShort.Load() { // A repeat's answer shows where an earlier flight has put it.
				j.tellOfPassing(events[taken], events[taken-1])
			}
			taken, before = taken+1, a
		}
	}
	return taken, endAt(ctx, l, err)
}

// store sends one flight, and returns the answers to those of the first events that a receipt now covers.
// It leaves the last receipt as it is unless the stream still has that too, since a new one would hide the loss.
func (j *jetStream) store(ctx context.Context, l *natsLine, events []Event) (_ []answer, refused error) {
	newest, synced, sentAt := j.lastReceipt(), j.syncedReceipt(), time.Now()
	answers, err := l.publish(ctx, j.subject, events)
	if err != nil {
		if len(answers) > 1 {
			j.cutShort.Store(true)
		}
		return nil, err
	}
	if first := slices.IndexFunc(answers, func(a answer) bool { return !a.stored() }); first >= 0 {
		if i := slices.IndexFunc(answers[first:], func(a answer) bool { return a.stored() && !a.Duplicate }); i >= 0 {
			j.tellOfPassing(events[first+i], events[first])
		}
		answers, refused = answers[:first], answers[first].err()
	}
	if len(answers) == 0 {
		return nil, refused
	}
	var r receipt
	for i, a := range answers {
		switch {
		case !a.Duplicate && a.Sequence <= synced.Sequence:
			return nil, finalError{errWiped}
		case !a.Duplicate && a.Sequence <= max(newest.Sequence, r.Sequence):
			return nil, finalError{errForgotten}
		case a.Sequence > r.Sequence:
			r = l.receiptOf(a.Sequence, string(events[i].Key))
		}
	}
	if err := j.survey(ctx, l, time.Now().Add(-quickestRestart)); err != nil {
		return nil, err
	}
	if time.Since(sentAt) > quickestRestart { // Another edge's receipt may be about to pass this one.
		if err := l.inspect(ctx, r, synced); err != nil {
			return nil, err
		}
	}
	j.note(r)
	return answers, refused
}

func (j *jetStream) tellOfPassing(later, earlier Event) {
	j.log.Error("events may be out of order in the stream, which has refused or missed some and stored later ones; none is lost",
		"event", string(later.Key), "passed", string(earlier.Key))
}

func (j *jetStream) survey(ctx context.Context, l *natsLine, after time.Time) error {
	return l.survey(ctx, after, func() error { return l.inspect(ctx, j.lastReceipt(), j.syncedReceipt()) })
}

func (j *jetStream) note(r receipt) {
	j.noting.Lock()
	defer j.noting.Unlock()
	if r.Sequence > j.last.Sequence {
		j.last = r
	}
}

func (j *jetStream) lastReceipt() receipt {
	j.noting.Lock()
	defer j.noting.Unlock()
	return j.last
}

func (j *jetStream) syncedReceipt() receipt {
	j.noting.Lock()
	defer j.noting.Unlock()
	return j.synced
}

func (j *jetStream) setSynced(r receipt) {
	j.noting.Lock()
	defer j.noting.Unlock()
	j.synced = r
}

func (j *jetStream) resume(r receipt) {
	j.Close()
	j.noting.Lock()
	defer j.noting.Unlock()
	j.last = r
}

func (j *jetStream) check(ctx context.Context, r receipt) error {
	l, err := j.line(ctx)
	if err != nil {
		return err
	}
	return endAt(ctx, l, l.inspect(ctx, r, j.syncedReceipt()))
}

// endAt ends a line at any failure but the refusal of an event, so that the next attempt looks for the stream again.
func endAt(ctx context.Context, l *natsLine, err error) error {
	if _, refused := errors.AsType[refusal](err); err != nil && !refused && ctx.Err() == nil {
		l.end(err)
	}
	return err
}

// Settle can do nothing, since NATS has no call that syncs a stream.
func (*jetStream) Settle() error { return nil }

func (j *jetStream) Close() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.current != nil {
		j.current.Close()
	}
	j.current, j.failedAt = nil, time.Time{}
}

func (j *jetStream) String() string { return nameOf(&j.server) }
