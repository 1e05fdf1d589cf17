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
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// DefaultSubject is the one for a NATS URL without a path.
const DefaultSubject = "headroom.events"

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
	switch {
	case j.current != nil && !j.current.IsClosed():
		return j.current, nil
	case j.failedAt.After(asked):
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
	if l.stream, err = j.ensureStream(ctx, l.streams); err == nil {
		err = l.inspect(ctx, j.lastReceipt(), j.syncedReceipt()) // Newer events must not get ahead of lost ones.
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// ensureStream makes a stream unless one takes the subject, and returns its name.
func (j *jetStream) ensureStream(ctx context.Context, streams jetstream.StreamManager) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, targetTimeout)
	defer cancel()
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

func (j *jetStream) Deliver(ctx context.Context, events []Event) (taken int, _ error) {
	l, err := j.line(ctx)
	if err != nil {
		return 0, err
	}
	if cmp.Or(j.lastReceipt(), j.syncedReceipt()) != (receipt{}) {
		if err := closeAt(ctx, l, l.survey(ctx, j.lastReceipt)); err != nil {
			return 0, err
		}
	}
	for taken < len(events) && err == nil {
		some := events[taken:]
		if l.singly.Load() {
			some = some[:1]
		}
		var count int
		var r receipt
		proved := l.proved.Load()
		if count, r, err = l.publish(ctx, j.subject, some, j.lastReceipt(), j.syncedReceipt()); errors.Is(err, errForgotten) {
			break // The last receipt stays, as the proof.
		}
		if silences := l.silences.Load(); silences != proved && count > 0 { // The new receipt must not hide the loss of an earlier one.
			if err := cmp.Or(j.checkOn(ctx, l, j.lastReceipt()), j.checkOn(ctx, l, r)); err != nil {
				return taken, err
			}
			l.proved.Store(silences)
		}
		taken += count
		j.note(r)
	}
	if _, refused := errors.AsType[*jetstream.APIError](err); refused || errors.Is(err, errUnstored) {
		l.singly.Store(true)
	} else if err != nil && ctx.Err() == nil {
		l.Close() // The next attempt looks for the stream again.
	}
	return taken, err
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
	return j.checkOn(ctx, l, r)
}

func (j *jetStream) checkOn(ctx context.Context, l *natsLine, r receipt) error {
	return closeAt(ctx, l, l.inspect(ctx, r, j.syncedReceipt()))
}

// closeAt ends a line whose stream has failed a check, so that the next attempt looks for the stream again.
func closeAt(ctx context.Context, l *natsLine, err error) error {
	if err != nil && ctx.Err() == nil {
		l.Close()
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
}

func (j *jetStream) String() string { return nameOf(&j.server) }
