package export

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"headroom/internal/host/names"
)

// errUnstored is the answer of a replicated stream that has noted an event's id, and has refused the event or has yet to store it.
var errUnstored = errors.New("the stream calls an event a repeat, but has not stored it; that ends with its duplicate window")

// natsLine is one connection. The library's reconnecting would send buffered events after others that were lost, and so out of order.
//
// It counts acknowledgements itself, since the library's future for each event doubles the cost: see journal/exporting.md.
// An event's reply subject is the inbox, its flight's number and its place in that.
type natsLine struct {
	*nats.Conn
	inbox  string
	closed chan struct{}

	server, stream string
	streams        jetstream.StreamManager
	permitted      context.Context // It ends once the server has denied this user a subject.
	singly         atomic.Bool     // The stream may refuse one event and take the next, so each must wait for the one before.

	// The stream has been silent so often, and has proved sound after so many of those times. It may have restarted
	// behind the connection meanwhile, and other publishers have filled the places of what it lost.
	silences, proved atomic.Int64

	first atomic.Pointer[jetstream.StreamInfo] // The stream described itself so when the line was new.

	surveying  sync.Mutex
	surveyedAt time.Time // The last survey that passed began then.

	mu       sync.Mutex
	flights  map[string]*flight
	flown    int64
	storedAt time.Time // The stream last acknowledged an event then.
}

// flight is the events of one delivery. The line's lock guards it.
type flight struct {
	stored []bool
	taken  int        // So many of the first are stored.
	last   uint64     // This is the highest sequence that the stream has given one,
	lastAt int        // and this is that one's place.
	floor  uint64     // The stream had reached this sequence beforehand.
	synced uint64     // It had reached this one long ago.
	ended  chan error // It gets the first refusal, or nil once all are stored.
}

func dialNATS(url string, options []nats.Option) (_ *natsLine, err error) {
	l := &natsLine{inbox: nats.NewInbox() + ".", closed: make(chan struct{}), flights: map[string]*flight{}}
	permitted, deny := context.WithCancel(context.Background())
	l.Conn, err = nats.Connect(url, append([]nats.Option{
		nats.Name("headroom export"), nats.NoReconnect(), nats.FlusherTimeout(targetTimeout), nats.ClosedHandler(func(*nats.Conn) { close(l.closed) }),
		nats.SkipHostLookup(), nats.SetCustomDialer(names.Dialer(targetTimeout)),
		nats.ErrorHandler(func(_ *nats.Conn, _ *nats.Subscription, err error) {
			if errors.Is(err, nats.ErrPermissionViolation) {
				deny()
			}
		}),
	}, options...)...)
	if err != nil {
		return nil, err
	}
	l.server, l.permitted = l.ConnectedServerId(), permitted
	if l.streams, err = jetstream.New(l.Conn); err == nil {
		_, err = l.Subscribe(l.inbox+"*", l.hear)
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// publish sends events without waiting between them, to a stream that has given two receipts.
func (l *natsLine) publish(ctx context.Context, subject string, events []Event, last, synced receipt) (taken int, _ receipt, err error) {
	f := &flight{stored: make([]bool, len(events)), floor: last.Sequence, synced: synced.Sequence, ended: make(chan error, 1)}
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
	return f.taken, receipt{Server: l.server, Stream: l.stream, Made: l.made(), Sequence: f.last, Key: string(events[f.lastAt].Key)}, err
}

// send pads each message to the size of the one before, so that a server with no room for one has none for the next.
func (l *natsLine) send(subject, replyPrefix string, events []Event) error {
	id, padding, longest := make([]string, 1), make([]string, 1), 0
	m := &nats.Msg{Subject: subject, Header: nats.Header{jetstream.MsgIDHeader: id, "Content-Type": {eventMedia}, "Pad": padding}}
	for i, e := range events {
		size := len(e.Key) + len(e.JSON)
		longest = max(longest, size)
		m.Reply, m.Data, id[0], padding[0] = replyPrefix+strconv.Itoa(i), e.JSON, string(e.Key), strings.Repeat("-", 1+longest-size)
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
		if f.note(int(i), reply.Data); f.stored[i] {
			l.noteStored()
		}
	}
}

func (l *natsLine) noteStored() {
	const quickestRestart = 150 * time.Millisecond
	if time.Since(l.storedAt) > quickestRestart {
		l.silences.Add(1)
	}
	l.storedAt = time.Now()
}

func (f *flight) note(i int, reply []byte) {
	sequence, repeat, refusal := readAck(reply)
	switch {
	case refusal != nil, repeat:
	case sequence <= f.synced:
		refusal = finalError{errWiped}
	case sequence <= f.floor:
		refusal = finalError{errForgotten}
	}
	if sequence > f.last {
		f.last, f.lastAt = sequence, i
	}
	f.stored[i] = refusal == nil
	for f.taken < len(f.stored) && f.stored[f.taken] {
		f.taken++
	}
	if over := refusal != nil || f.taken == len(f.stored); over && len(f.ended) == 0 {
		f.ended <- refusal
	}
}

// readAck returns where a stream has an event, and whether it had it before.
func readAck(reply []byte) (sequence uint64, repeat bool, refusal error) {
	if rest, plain := bytes.CutPrefix(reply, []byte(`{"stream":"`)); plain && !bytes.Contains(rest, []byte(`"error"`)) { // This spares nearly all the decoding.
		_, rest, _ = bytes.Cut(rest, []byte(`"seq":`))
		if sequence, err := strconv.ParseUint(string(bytes.TrimSuffix(rest, []byte("}"))), 10, 64); err == nil && sequence > 0 {
			return sequence, false, nil
		}
	}
	var ack struct {
		jetstream.PubAck
		Error *jetstream.APIError
	}
	switch err := json.Unmarshal(reply, &ack); {
	case len(reply) == 0:
		return 0, false, jetstream.ErrNoStreamResponse
	case ack.Error != nil:
		return 0, false, ack.Error
	case err != nil, ack.Stream == "":
		return 0, false, jetstream.ErrInvalidJSAck
	case ack.Sequence == 0:
		return 0, false, errUnstored
	}
	return ack.Sequence, ack.Duplicate, nil
}
