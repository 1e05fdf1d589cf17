package daemon

import (
	"bytes"
	"io"
	"maps"
	"testing"

	"headroom/internal/core/call"
)

// The daemon as a whole is tested in e2e, as a process.

type answers map[int]call.Outcome

func (a answers) Answer(i int, answer *call.Answer) { a[i] += answer.Outcome }
func (answers) Waits(int)                           {}

func TestEachTicketIsAnsweredOnce(t *testing.T) {
	var table tickets
	first, second := answers{}, answers{}
	table.issue(first, 0)
	table.answer(table.issue(first, 1), &call.Answer{Outcome: call.OK})
	table.issue(second, 0)
	table.answerAll(&stopping)
	table.answerAll(&stopping)
	if !maps.Equal(first, answers{0: call.Unavailable, 1: call.OK}) || !maps.Equal(second, answers{0: call.Unavailable}) {
		t.Errorf("got %v and %v", first, second)
	}
	if n := testing.AllocsPerRun(100, func() { table.answer(table.issue(first, 0), &stopping) }); n > 0 {
		t.Errorf("%v allocations for each request", n)
	}
}

func TestListenAddress(t *testing.T) {
	for advertised, want := range map[string]string{
		"192.0.2.1:7100":     "192.0.2.1:7100",
		"[2001:db8::1]:7100": "[2001:db8::1]:7100",
		"localhost:7100":     "localhost:7100",
		"edge.example:7100":  ":7100",
	} {
		if got := listenAddress(advertised); got != want {
			t.Errorf("%s: got %s, want %s", advertised, got, want)
		}
	}
}

func TestStalledLogReaderBlocksNobody(t *testing.T) {
	r, w := io.Pipe()
	q := NewLogQueue(w)
	const lines = 10_000
	for range lines {
		_, _ = q.Write([]byte("line\n"))
	}
	go func() {
		q.Flush()
		<-q.done
		_ = w.Close()
	}()
	text, _ := io.ReadAll(r)
	if n := bytes.Count(text, []byte("line\n")); n < cap(q.lines) || n == lines {
		t.Errorf("%d of %d lines came through", n, lines)
	}
}
