package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// roomyTarget has a stream without limits, on a quick line.
func roomyTarget(r *trial, replies func(events int32) []string) (_ *jetStream, sent func() int32) {
	l, events := lineTo(r, "", replies)
	l.pace.most, l.pace.roomUntil = math.MaxInt32, math.MaxInt32
	return &jetStream{current: l, subject: DefaultSubject, log: slog.New(slog.NewTextHandler(&r.told, nil))}, func() int32 {
		r.check(l.Flush())
		return events.Load()
	}
}

func storedAt(sequence int32) []string {
	return []string{fmt.Sprintf(`{"stream":"S","seq":%d}`, sequence)}
}

func backlog() []Event {
	events := make([]Event, fewEvents+1)
	for i := range events {
		events[i].Key = []byte("c/e/" + strconv.Itoa(i+1))
	}
	return events
}

func TestOnlyABacklogIsSentAhead(t *testing.T) {
	for count, want := range map[int]int32{fewEvents: 1, fewEvents + 1: fewEvents + 1} {
		target, sent := roomyTarget(newTrial(t), func(int32) []string { return []string{fullStream} })
		if taken, err := target.Deliver(t.Context(), backlog()[:count]); taken > 0 || err == nil || sent() != want {
			t.Errorf("of %d events it has sent %d and taken %d, with %v", count, sent(), taken, err)
		}
	}
}

func TestAFewEventsAreSentAheadOnlyOnceTheyHaveTakenLong(t *testing.T) {
	if mayHurry(10, leisure/2) || !mayHurry(10, leisure) {
		t.Error("a distant server gets one event for each round trip, or a near one gets several")
	}
}

func TestAThinLinkGetsNoFlightThatWouldTimeOut(t *testing.T) {
	p := pace{roomUntil: math.MaxInt32}
	p.noteFlight(nil, 100, targetTimeout)
	if alone, second := p.allows(0, 0), p.allows(20, 0); alone < 2 || alone > 50 || second != 1 {
		t.Errorf("one edge may send %d events, and then another %d", alone, second)
	}
}

func TestAPassingIsToldThoughItsFlightWasCutShort(t *testing.T) {
	r := newTrial(t)
	target, _ := roomyTarget(r, func(int32) []string { return nil })
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if taken, err := target.Deliver(ended, backlog()); taken > 0 || err == nil {
		t.Fatalf("it has taken %d, with %v", taken, err)
	}
	next, _ := roomyTarget(r, func(n int32) []string {
		if n == 1 {
			time.Sleep(quickestRestart)
		}
		if n <= 100 {
			return storedAt(1000 + n)
		}
		return []string{fmt.Sprintf(`{"stream":"S","seq":%d,"duplicate":true}`, n)}
	})
	target.current = next.current
	if taken, err := target.Deliver(t.Context(), backlog()); taken != fewEvents+1 || err != nil {
		t.Errorf("with the repeats it has taken %d, with %v", taken, err)
	}
	if told := r.told.String(); strings.Count(told, "out of order") != 1 || !strings.Contains(told, "event=c/e/101 passed=c/e/100") {
		t.Errorf("it says %q", told)
	}
}

func TestTheSizeAtWhichAnAccountWasFullIsALimitForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pace
		allowsAt := func(size uint64) int {
			p.noteStream(&jetstream.StreamInfo{State: jetstream.StreamState{Bytes: size}}, 0)
			p.most = 1000
			return p.allows(0, 0)
		}
		p.noteFlight([]answer{readAnswer([]byte(`{"error":{"code":400,"err_code":10002},"stream":"S"}`))}, 1, time.Second)
		got := []int{allowsAt(50 * largestMessage), allowsAt(20 * largestMessage), allowsAt(60 * largestMessage)}
		time.Sleep(fullMemory)
		if got = append(got, allowsAt(60*largestMessage)); !slices.Equal(got, []int{1, 30, 1, 1000}) {
			t.Errorf("it allows flights of %v", got)
		}
	})
}

func TestKnownIssueAnEventOfABacklogCanPassOneThatWasRefused(t *testing.T) {
	r := newTrial(t)
	target, sent := roomyTarget(r, func(n int32) []string {
		if n == 1 || n > fewEvents+1 {
			return []string{fullStream}
		}
		return storedAt(n)
	})
	taken, err := target.Deliver(t.Context(), backlog())
	if _, refused := errors.AsType[refusal](err); !refused || taken > 0 || !strings.Contains(r.told.String(), "event=c/e/2 passed=c/e/1") {
		t.Errorf("it has taken %d, with %v, and says %s", taken, err, &r.told)
	}
	if _, _ = target.Deliver(t.Context(), backlog()); sent() != fewEvents+2 {
		t.Errorf("after a refusal it has sent %d events in all", sent())
	}
}

func TestASequenceThatGoesBackWithinAFlightShowsALoss(t *testing.T) {
	target, _ := roomyTarget(newTrial(t), func(n int32) []string { return storedAt(n%100 + 1) })
	if taken, err := target.Deliver(t.Context(), backlog()); taken > 0 || !errors.Is(err, errForgotten) {
		t.Errorf("it has taken %d, with %v", taken, err)
	}
}

func TestAStreamsOwnAnswerOutweighsARefusalThatCameFirst(t *testing.T) {
	f := &flight{first: 1, answers: make([]answer, 2), open: 2}
	l := &natsLine{awaited: map[uint64]*flight{1: f, 2: f}}
	for _, reply := range []string{fullStream, storedAt(8)[0], fullStream} {
		l.settle(1, readAnswer([]byte(reply)))
	}
	if f.answers[0].Sequence != 8 || f.open != 1 {
		t.Errorf("the flight is %+v", f)
	}
}

func TestOneQuickAnswerDoesNotMakeAShapedLinkCountAsFast(t *testing.T) {
	p := pace{roomUntil: math.MaxInt32}
	var got []int
	for _, heard := range []uint64{1, 4, 16, 1} {
		p.noteFlight(nil, heard, time.Millisecond)
		got = append(got, p.allows(0, 0))
	}
	if !slices.Equal(got, []int{4, 16, 64, 64}) {
		t.Errorf("it allows flights of %v", got)
	}
}

func TestALineThatEndsClosesAtOnce(t *testing.T) {
	l, _ := scriptedLine(newTrial(t), "")
	closed := l.StatusChanged(nats.CLOSED)
	l.end(jetstream.ErrNoStreamResponse)
	select {
	case <-closed:
	case <-time.After(targetTimeout):
		t.Error("the connection stays open until the next attempt")
	}
}

func TestALineThatEndsDropsWhatTheKernelHasYetToSend(t *testing.T) {
	r := newTrial(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.check(err)
	defer listener.Close()
	var l natsLine
	l.usable, l.end = context.WithCancelCause(t.Context())
	conn, err := l.Dial("tcp", listener.Addr().String())
	r.check(err)
	server, err := listener.Accept()
	r.check(err)
	defer server.Close()
	r.check(conn.SetWriteDeadline(time.Now().Add(time.Second)))
	written, _ := conn.Write(make([]byte, 64<<20))
	l.end(jetstream.ErrNoStreamResponse)
	_, _ = conn.Read(make([]byte, 1)) // This returns once the socket is closed.
	_ = conn.Close()
	if read, err := io.Copy(io.Discard, server); err == nil || read >= int64(written) {
		t.Errorf("the server has got %d of %d bytes, and then %v", read, written, err)
	}
}
