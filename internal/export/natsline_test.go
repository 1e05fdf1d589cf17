package export

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

// scriptedLine leads to a server that gives every event some replies, and counts the events. Its stream is S, in some domain.
func scriptedLine(r *trial, domain string, replies ...string) (*natsLine, *atomic.Int32) {
	return lineTo(r, domain, func(int32) []string { return replies })
}

// lineTo leads to such a server, whose replies depend on how many events it has had.
func lineTo(r *trial, domain string, replies func(events int32) []string) (_ *natsLine, events *atomic.Int32) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.check(err)
	r.Cleanup(func() { _ = listener.Close() })
	events = new(atomic.Int32)
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		fmt.Fprint(conn, `INFO {"headers":true,"max_payload":1000}`, "\r\n")
		for lines := bufio.NewScanner(conn); lines.Scan(); {
			switch words := append(strings.Fields(lines.Text()), ""); words[0] {
			case "PING":
				fmt.Fprint(conn, "PONG\r\n")
			case "PUB": // A slow flight has the stream inspected. Readers have emptied it.
				reply := `{"error":{"code":404,"err_code":10037}}`
				if strings.Contains(words[1], "STREAM.INFO") {
					reply = `{"config":{"name":"S"},"state":{"last_seq":1000000}}`
				}
				fmt.Fprintf(conn, "MSG %s 2 %d\r\n%s\r\n", words[2], len(reply), reply)
			case "HPUB":
				for _, reply := range replies(events.Add(1)) {
					fmt.Fprintf(conn, "MSG %s 1 %d\r\n%s\r\n", words[2], len(reply), reply)
				}
			}
		}
	}()
	l, err := dialNATS("nats://"+listener.Addr().String(), nil)
	r.check(err)
	r.Cleanup(l.Close)
	l.first = &jetstream.StreamInfo{Config: jetstream.StreamConfig{Name: "S"}, Domain: domain}
	l.start = 1000000
	l.surveyedAt.Store(new(time.Now().Add(time.Hour)))
	r.check(l.listen())
	return l, events
}

const fullStream = `{"error":{"code":503,"description":"full"},"stream":"S","seq":0}`

func TestOnlyTheStreamsOwnAnswerCounts(t *testing.T) {
	const own = `{"stream":"S", "domain":"site", "seq":8}`
	for _, other := range []string{
		"", "thanks", "null", `{"seq":5000}`, `{"stream":"T","domain":"site","seq":5000}`, `{"stream":"S","domain":"hub","seq":5000}`, `{"stream":"S","seq":5000}`,
		`{"error":{"code":503},"stream":"T"}`, fullStream, own,
	} {
		l, _ := scriptedLine(newTrial(t), "site", other, own, other)
		if a, err := l.publish(t.Context(), DefaultSubject, make([]Event, 1)); err != nil || a[0].Sequence != 8 || l.Flush() != nil || l.usable.Err() != nil {
			t.Errorf("beside %s the event gets the answer %v, with %v", other, a, err)
		}
	}
}

func TestNoEventPassesOneThatWasNotStored(t *testing.T) {
	for _, domain := range []string{"", "site"} {
		for _, reply := range []string{fullStream, `{"stream":"S","domain":"` + domain + `","seq":0,"duplicate": true}`} {
			l, events := scriptedLine(newTrial(t), domain, reply)
			taken, err := (&jetStream{current: l, subject: DefaultSubject}).Deliver(t.Context(), make([]Event, 2))
			if _, refused := errors.AsType[refusal](err); l.Flush() != nil || !refused || taken > 0 || events.Load() != 1 {
				t.Errorf("after %s it has sent %d and taken %d, with %v", reply, events.Load(), taken, err)
			}
		}
	}
}

func TestASequenceThatHasGoneBackShowsALoss(t *testing.T) {
	for sequence, want := range map[int]error{7: errForgotten, 3: errWiped} {
		l, _ := scriptedLine(newTrial(t), "", fmt.Sprintf(`{"stream":"S","seq":%d}`, sequence))
		target := &jetStream{current: l, subject: DefaultSubject, last: receipt{Sequence: 7}, synced: receipt{Sequence: 3}}
		if taken, err := target.Deliver(t.Context(), make([]Event, 1)); taken > 0 || !errors.Is(err, want) {
			t.Errorf("at the sequence %d it has taken %d, with %v", sequence, taken, err)
		}
	}
}
