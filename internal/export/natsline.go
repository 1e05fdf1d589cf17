package export

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"headroom/internal/host/names"
)

const (
	// refusalGrace is how long the stream has to store an event that a stream of its name in some domain has refused.
	refusalGrace = 200 * time.Millisecond
	// answersKept is how many events later a second answer is still compared with the first.
	answersKept = 1 << 14
)

// errUnstored is the answer of a replicated stream that has noted an event's id, and has refused the event or has yet to store it.
var errUnstored = errors.New("the stream calls an event a repeat, but has not stored it; that ends with its duplicate window")

// natsLine is one connection to one stream. The library's reconnecting would skip the checks that a new connection needs.
//
// It reads the answers to events itself, since the library takes the first one for the stream's, whoever has sent it.
// An event's reply subject is the inbox and its serial number.
type natsLine struct {
	*nats.Conn
	inbox, server string
	usable        context.Context // Its cause says what has ended the line.
	end           context.CancelCauseFunc

	streams  jetstream.StreamManager
	messages nats.JetStreamManager // Unlike the newer API, it reads a message from the stream's leader, and never from a replica or a mirror.

	// The stream described itself so when the line was new.
	first *jetstream.StreamInfo
	// The stream had this sequence before the line sent anything, if nothing but the export has written to it.
	start uint64
	// It has sent so many events, has heard so many answers, and waits no more for so many.
	sent, heard, landed atomic.Uint64

	sending sync.Mutex // Events go out in the order of their serial numbers.
	pace    pace

	prodding sync.Mutex    // One flight prods for all.
	replies  atomic.Uint64 // So many have had the stream's name, whatever they answered.

	surveying  sync.Mutex
	surveyedAt atomic.Pointer[time.Time] // The last survey that passed began then.

	mu       sync.Mutex
	awaited  map[uint64]*flight
	answered [answersKept]struct{ serial, sequence uint64 }
}

// flight is some events of one edge that are on their way together. The line's lock guards it.
type flight struct {
	first    uint64 // This is its first serial number.
	answers  []answer
	open     int           // So many have no answer yet.
	answered chan struct{} // It is closed once none is open.
}

// answer is what a stream says to an event. The zero one stands for silence.
type answer struct {
	jetstream.PubAck
	Error *jetstream.APIError
}

// refusal is of one event, by a stream that may take it later.
type refusal struct{ error }

func dialNATS(url string, options []nats.Option) (_ *natsLine, err error) {
	l := &natsLine{inbox: nats.NewInbox() + ".", awaited: map[uint64]*flight{}}
	l.surveyedAt.Store(new(time.Time))
	l.usable, l.end = context.WithCancelCause(context.Background())
	l.Conn, err = nats.Connect(url, append([]nats.Option{
		nats.Name("headroom export"), nats.NoReconnect(), nats.FlusherTimeout(targetTimeout),
		nats.SkipHostLookup(), nats.SetCustomDialer(l),
		nats.ClosedHandler(func(c *nats.Conn) { l.end(cmp.Or(c.LastError(), nats.ErrConnectionClosed)) }),
		nats.ErrorHandler(func(_ *nats.Conn, _ *nats.Subscription, err error) { l.end(err) }),
	}, options...)...)
	if err != nil {
		return nil, err
	}
	l.server = l.ConnectedServerId()
	if l.streams, err = jetstream.New(l.Conn); err == nil {
		l.messages, err = l.JetStream()
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// Dial makes the line's socket, which drops whatever it has yet to send as soon as the line ends.
// The stream may just have missed an event, and a new leader would store the rest of the flight ahead of that.
func (l *natsLine) Dial(network, address string) (net.Conn, error) {
	conn, err := names.Dialer(targetTimeout).Dial(network, address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(l.usable, func() { _ = conn.Close() })
	return conn, conn.(*net.TCPConn).SetLinger(0)
}

// within gives some calls of the server's API their time, and ends them with the line, since a server answers no call that it denies.
func (l *natsLine) within(ctx context.Context, calls func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, targetTimeout)
	defer cancel()
	defer context.AfterFunc(l.usable, cancel)()
	err := calls(ctx)
	if errors.Is(err, context.Canceled) || errors.Is(err, nats.ErrConnectionClosed) || errors.Is(err, net.ErrClosed) {
		return cmp.Or(context.Cause(l.usable), err)
	}
	return err
}

// listen comes once the stream is known, and before any event.
func (l *natsLine) listen() error {
	_, err := l.Subscribe(l.inbox+"*", l.hear)
	return err
}

// publish sends one or more of the first events, and returns an answer for each of those. Only with an error can some be silence.
func (l *natsLine) publish(ctx context.Context, subject string, events []Event) ([]answer, error) {
	if err := context.Cause(l.usable); err != nil {
		return nil, err
	}
	sentAt, heard := time.Now(), l.heard.Load()
	f, err := l.send(subject, events)
	if err == nil {
		body := bytes.Clone(events[0].JSON) // A round of prods can outlast this call.
		err = l.await(ctx, f, func(ctx context.Context) { l.prod(ctx, subject, body) })
	}
	l.mu.Lock()
	for i := range f.answers {
		delete(l.awaited, f.first+uint64(i))
	}
	l.mu.Unlock()
	l.landed.Add(uint64(len(f.answers)))
	l.pace.noteFlight(f.answers, l.heard.Load()-heard, time.Since(sentAt))
	return f.answers, err
}

// send pads each message to the size of the one before, so that a server with no room for one has none for the next.
func (l *natsLine) send(subject string, events []Event) (*flight, error) {
	l.sending.Lock()
	defer l.sending.Unlock()
	sent := l.sent.Load()
	count := min(len(events), l.pace.allows(sent, l.landed.Load()))
	f := &flight{first: sent + 1, answers: make([]answer, count), open: count, answered: make(chan struct{})}
	l.sent.Add(uint64(count))
	l.mu.Lock()
	for i := range count {
		l.awaited[f.first+uint64(i)] = f
	}
	l.mu.Unlock()

	id, padding, longest := make([]string, 1), make([]string, 1), 0
	m := &nats.Msg{Subject: subject, Header: nats.Header{jetstream.MsgIDHeader: id, "Content-Type": {eventMedia}, "Pad": padding}}
	for i, e := range events[:count] {
		size := len(e.Key) + len(e.JSON)
		longest = max(longest, size)
		m.Reply, m.Data = l.inbox+strconv.FormatUint(f.first+uint64(i), 10), e.JSON
		id[0], padding[0] = string(e.Key), strings.Repeat("-", 1+longest-size)
		if err := l.PublishMsg(m); err != nil {
			return f, err
		}
	}
	return f, nil
}

func (l *natsLine) await(ctx context.Context, f *flight, ifLate func(context.Context)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(prodAfter, func() { ifLate(ctx) }).Stop()
	select {
	case <-f.answered:
		return nil
	case <-l.usable.Done():
		return context.Cause(l.usable)
	case <-time.After(targetTimeout):
		return nats.ErrTimeout
	case <-ctx.Done():
		return ctx.Err()
	}
}

// hear passes on only what the line's stream says. A stream behind a leaf node may take the subject too, and any subscriber can answer.
func (l *natsLine) hear(reply *nats.Msg) {
	if len(reply.Data) == 0 && reply.Header.Get("Status") == "503" {
		l.end(jetstream.ErrNoStreamResponse)
	}
	a := readAnswer(reply.Data)
	if a.Stream != l.first.Config.Name {
		return
	}
	l.replies.Add(1)
	switch serial, err := strconv.ParseUint(strings.TrimPrefix(reply.Subject, l.inbox), 10, 64); {
	case err != nil:
	case a.Domain == l.first.Domain:
		l.compare(serial, a)
		l.settle(serial, a)
	case a.Domain == "" && a.Error != nil: // A refusal names no domain.
		time.AfterFunc(refusalGrace, func() { l.settle(serial, a) })
	}
}

// compare ends the line if two answers to one event differ. One stream can answer twice, when its leader changes, but says the same.
func (l *natsLine) compare(serial uint64, a answer) {
	last := &l.answered[serial%answersKept]
	if last.serial == serial && last.sequence != a.Sequence {
		l.end(finalError{fmt.Errorf("two streams named %s take the subject, and nothing tells their answers apart; "+
			"give their servers different JetStream domains, with neither left out, or have one stream take the other as its source", a.Stream)})
	}
	last.serial, last.sequence = serial, a.Sequence
}

// settle lets a later answer take the place of a refusal, which may have been another stream's.
func (l *natsLine) settle(serial uint64, a answer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := l.awaited[serial]
	if f == nil {
		return
	}
	was := &f.answers[serial-f.first]
	if was.Stream == "" {
		l.heard.Add(1)
		if f.open--; f.open == 0 {
			close(f.answered)
		}
	}
	if !was.stored() {
		*was = a
	}
}

// readAnswer gives no stream's name to a reply that is no stream's answer.
func readAnswer(reply []byte) (a answer) {
	if json.Unmarshal(reply, &a) != nil {
		return answer{}
	}
	return a
}

func (a answer) stored() bool { return a.err() == nil }

func (a answer) err() error {
	switch {
	case a.Error != nil:
		return refusal{a.Error}
	case a.Sequence == 0:
		return refusal{errUnstored}
	}
	return nil
}
