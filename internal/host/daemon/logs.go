package daemon

import (
	"bytes"
	"io"
	"time"
)

// LogQueue passes log lines on from a goroutine of its own, so that a log collector that stalls
// cannot stall the node. Lines that find the queue full are dropped.
type LogQueue struct {
	lines chan []byte // nil is the end
	done  chan struct{}
}

// NewLogQueue starts passing lines to w.
func NewLogQueue(w io.Writer) *LogQueue {
	q := &LogQueue{lines: make(chan []byte, 1024), done: make(chan struct{})}
	go func() {
		defer close(q.done)
		for line := <-q.lines; line != nil; line = <-q.lines {
			_, _ = w.Write(line) // there is nowhere else to report it
		}
	}()
	return q
}

func (q *LogQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
	}
	return len(line), nil
}

// Flush waits up to a second for the queued lines to be written. Later ones never are.
func (q *LogQueue) Flush() {
	go func() { q.lines <- nil }()
	select {
	case <-q.done:
	case <-time.After(time.Second):
	}
}
