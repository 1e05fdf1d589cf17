package export

import (
	"bytes"
	"context"
	"io"
	"os"
	"sync"
)

// wholeWrite is the most that Linux puts into a pipe whole or not at all, so a kill leaves no half line there.
const wholeWrite = 4096

// lines writes each event as one line.
type lines struct {
	out  io.Writer
	file *os.File // It is set if the output is a regular file.

	mu   sync.Mutex
	torn bool // The output may end in half a line, which must not take the next with it.
}

func newLines(out io.Writer) *lines {
	l := &lines{out: out}
	if f, isFile := out.(*os.File); isFile {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			l.file, l.torn = f, info.Size() > 0 && !endsLine(f.Name(), info.Size())
		}
	}
	return l
}

// endsLine reports whether a file of some size is known to end in a line feed.
func endsLine(path string, size int64) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	var last [1]byte
	_, err = f.ReadAt(last[:], size-1)
	return err == nil && last[0] == '\n'
}

// Deliver writes on another goroutine, since nothing interrupts a write to a full pipe.
func (l *lines) Deliver(ctx context.Context, events []Event) (taken int, _ error) {
	texts := make([][]byte, len(events)+1)
	for i, e := range events {
		texts[i] = e.JSON
	}
	text, written := bytes.Join(texts, []byte("\n")), make(chan error, 1)
	go func() { written <- l.write(text) }()
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case err := <-written:
		if err != nil {
			return 0, finalError{err}
		}
		return len(events), nil
	}
}

func (l *lines) write(text []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.torn {
		text, l.torn = append([]byte("\n"), text...), false
	}
	for len(text) > 0 {
		part := text
		if end := bytes.LastIndexByte(text[:min(len(text), wholeWrite)], '\n'); l.file == nil && end >= 0 {
			part = text[:end+1]
		}
		if _, err := l.out.Write(part); err != nil {
			l.torn = true
			return err
		}
		text = text[len(part):]
	}
	return nil
}

func (l *lines) Settle() error {
	if l.file == nil {
		return nil
	}
	return l.file.Sync()
}

func (*lines) Close() {}

func (*lines) String() string { return "standard output" }
