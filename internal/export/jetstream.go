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
}

// natsLine is one connection. The library's reconnecting would send buffered events after others that were lost, and so out of order.
type natsLine struct {
	jetstream.JetStream
	closed chan struct{}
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
	case j.current != nil && !j.current.Conn().IsClosed():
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
	l := &natsLine{closed: make(chan struct{})}
	options := append([]nats.Option{
		nats.Name("headroom export"), nats.NoReconnect(), nats.FlusherTimeout(targetTimeout), nats.ClosedHandler(func(*nats.Conn) { close(l.closed) }),
	}, j.options...)
	conn, err := nats.Connect(j.server.String(), options...)
	if err != nil {
		return nil, err
	}
	if l.JetStream, err = jetstream.New(conn, jetstream.WithPublishAsyncMaxPending(2*mostUnderWay)); err == nil {
		err = j.ensureStream(ctx, l)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return l, nil
}

// ensureStream makes a stream unless one takes the subject.
func (j *jetStream) ensureStream(ctx context.Context, l *natsLine) error {
	ctx, cancel := context.WithTimeout(ctx, targetTimeout)
	defer cancel()
	switch _, err := l.StreamNameBySubject(ctx, j.subject); {
	case err == nil:
		return nil
	case errors.Is(err, nats.ErrNoResponders):
		return errors.New("the server does not run JetStream; start it with --jetstream")
	case !errors.Is(err, jetstream.ErrStreamNotFound):
		return fmt.Errorf("asking $JS.API.STREAM.NAMES for the stream of %s: %w", j.subject, err)
	}
	name := strings.ToUpper(strings.ReplaceAll(j.subject, ".", "_"))
	if _, err := l.CreateStream(ctx, jetstream.StreamConfig{Name: name, Subjects: []string{j.subject}, Storage: jetstream.FileStorage}); err != nil {
		return fmt.Errorf("no stream takes %s, and making %s failed: %w", j.subject, name, err)
	}
	j.log.Info("made a stream, which keeps every event until you give it limits", "stream", name, "subject", j.subject)
	return nil
}

func (j *jetStream) Deliver(ctx context.Context, events []Event) (taken int, _ error) {
	l, err := j.line(ctx)
	if err != nil {
		return 0, err
	}
	if taken, err = l.publish(ctx, j.subject, events); err != nil && ctx.Err() == nil {
		l.Conn().Close() // The next attempt looks for the stream again.
	}
	return taken, err
}

// once has the library leave repeating to the caller, which does so in order.
var once = []jetstream.PublishOpt{jetstream.WithRetryAttempts(0)}

func (l *natsLine) publish(ctx context.Context, subject string, events []Event) (taken int, _ error) {
	acks := make([]jetstream.PubAckFuture, len(events))
	for i, e := range events {
		var err error
		m := &nats.Msg{Subject: subject, Data: e.JSON, Header: nats.Header{jetstream.MsgIDHeader: {string(e.Key)}, "Content-Type": {eventMedia}}}
		if acks[i], err = l.PublishMsgAsync(m, once...); err != nil {
			return 0, err
		}
	}
	timeout := time.After(targetTimeout)
	for i, ack := range acks {
		select {
		case <-ack.Ok():
		case err := <-ack.Err():
			return i, err
		case <-l.closed:
			return i, cmp.Or(l.Conn().LastError(), nats.ErrConnectionClosed)
		case <-timeout:
			return i, cmp.Or(l.Conn().LastError(), nats.ErrTimeout)
		case <-ctx.Done():
			return i, ctx.Err()
		}
	}
	return len(events), nil
}

func (*jetStream) Settle() error { return nil }

func (j *jetStream) Close() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.current != nil {
		j.current.Conn().Close()
	}
}

func (j *jetStream) String() string { return nameOf(&j.server) }
