package export

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// natsLine is one connection. The library's reconnecting would send buffered events after others that were lost, and so out of order.
//
// It counts acknowledgements itself, since the library's future for each event doubles the cost: see journal/exporting.md.
// An event's reply subject is the inbox, its flight's number and its place in that.
type natsLine struct {
	*nats.Conn
	inbox  string
	closed chan struct{}

	mu      sync.Mutex
	flights map[string]*flight
	flown   int64
}

// flight is the events of one delivery. The line's lock guards it.
type flight struct {
	stored []bool
	taken  int        // So many of the first are stored.
	ended  chan error // It gets the first refusal, or nil once all are stored.
}

func dialNATS(url string, options []nats.Option) (_ *natsLine, err error) {
	l := &natsLine{inbox: nats.NewInbox() + ".", closed: make(chan struct{}), flights: map[string]*flight{}}
	l.Conn, err = nats.Connect(url, append([]nats.Option{
		nats.Name("headroom export"), nats.NoReconnect(), nats.FlusherTimeout(targetTimeout), nats.ClosedHandler(func(*nats.Conn) { close(l.closed) }),
	}, options...)...)
	if err != nil {
		return nil, err
	}
	if _, err := l.Subscribe(l.inbox+"*", l.hear); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *natsLine) publish(ctx context.Context, subject string, events []Event) (taken int, err error) {
	if len(events) == 0 {
		return 0, nil
	}
	f := &flight{stored: make([]bool, len(events)), ended: make(chan error, 1)}
	l.mu.Lock()
	l.flown++
	number := strconv.FormatInt(l.flown, 36)
	l.flights[number] = f
	l.mu.Unlock()

	if err = l.send(subject, l.inbox+number+"-", events); err == nil {
		err = l.await(ctx, f)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.flights, number)
	return f.taken, err
}

func (l *natsLine) send(subject, replyPrefix string, events []Event) error {
	id := make([]string, 1)
	m := &nats.Msg{Subject: subject, Header: nats.Header{jetstream.MsgIDHeader: id, "Content-Type": {eventMedia}}}
	for i, e := range events {
		m.Reply, m.Data, id[0] = replyPrefix+strconv.Itoa(i), e.JSON, string(e.Key)
		if err := l.PublishMsg(m); err != nil {
			return err
		}
	}
	return nil
}

func (l *natsLine) await(ctx context.Context, f *flight) error {
	select {
	case err := <-f.ended:
		return err
	case <-l.closed:
		return cmp.Or(l.LastError(), nats.ErrConnectionClosed)
	case <-time.After(targetTimeout):
		return cmp.Or(l.LastError(), nats.ErrTimeout)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *natsLine) hear(reply *nats.Msg) {
	number, place, _ := strings.Cut(strings.TrimPrefix(reply.Subject, l.inbox), "-")
	i, err := strconv.ParseUint(place, 10, 31)
	l.mu.Lock()
	defer l.mu.Unlock()
	if f := l.flights[number]; f != nil && err == nil && int(i) < len(f.stored) {
		f.note(int(i), refusalIn(reply.Data))
	}
}

func (f *flight) note(i int, refusal error) {
	f.stored[i] = refusal == nil
	for f.taken < len(f.stored) && f.stored[f.taken] {
		f.taken++
	}
	if over := refusal != nil || f.taken == len(f.stored); over && len(f.ended) == 0 {
		f.ended <- refusal
	}
}

// refusalIn returns nil if a reply says that a stream has the event.
func refusalIn(reply []byte) error {
	if bytes.HasPrefix(reply, []byte(`{"stream":"`)) && !bytes.Contains(reply, []byte(`"error"`)) { // This spares nearly all the decoding.
		return nil
	}
	var ack struct {
		Stream string
		Error  *jetstream.APIError
	}
	switch err := json.Unmarshal(reply, &ack); {
	case len(reply) == 0:
		return jetstream.ErrNoStreamResponse
	case ack.Error != nil:
		return ack.Error
	case err != nil, ack.Stream == "":
		return jetstream.ErrInvalidJSAck
	}
	return nil
}
