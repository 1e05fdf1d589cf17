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
	streams, err := jetstream.New(l.Conn)
	if err == nil {
		err = j.ensureStream(ctx, streams)
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// ensureStream makes a stream unless one takes the subject.
func (j *jetStream) ensureStream(ctx context.Context, streams jetstream.StreamManager) error {
	ctx, cancel := context.WithTimeout(ctx, targetTimeout)
	defer cancel()
	switch _, err := streams.StreamNameBySubject(ctx, j.subject); {
	case err == nil:
		return nil
	case errors.Is(err, nats.ErrNoResponders):
		return errors.New("the server does not run JetStream; start it with --jetstream")
	case !errors.Is(err, jetstream.ErrStreamNotFound):
		return fmt.Errorf("asking $JS.API.STREAM.NAMES for the stream of %s: %w", j.subject, err)
	}
	name := strings.ToUpper(strings.ReplaceAll(j.subject, ".", "_"))
	if _, err := streams.CreateStream(ctx, jetstream.StreamConfig{Name: name, Subjects: []string{j.subject}, Storage: jetstream.FileStorage}); err != nil {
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
		l.Close() // The next attempt looks for the stream again.
	}
	return taken, err
}

func (*jetStream) Settle() error { return nil }

func (j *jetStream) Close() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.current != nil {
		j.current.Close()
	}
}

func (j *jetStream) String() string { return nameOf(&j.server) }
