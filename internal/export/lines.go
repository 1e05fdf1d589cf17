package export

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
)

// wholeWrite is the most that Linux puts into a pipe whole or not at all, so a kill leaves no half line there.
const wholeWrite = 4096

var lineFeed = []byte("\n")

// lines writes each event as one line.
type lines struct {
	out  io.Writer
	file *os.File // It is set if the output is a regular file.

	mu   sync.Mutex
	rest []byte // The output may end in half a line, which this ends, so that it does not take the next with it.
}

func newLines(out io.Writer) *lines {
	l := &lines{out: out}
	if f, isFile := out.(*os.File); isFile {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			if l.file = f; info.Size() > 0 && !endsLine(f.Name(), info.Size()) {
				l.rest = lineFeed
			}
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
	var size int
	text, written := bytes.Join(texts, lineFeed), make(chan error, 1)
	go func() {
		var err error
		size, err = l.write(text)
		written <- err
	}()
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case err := <-written:
		if err != nil && !mayPass(err) {
			return 0, finalError{err}
		}
		return bytes.Count(text[:size], lineFeed), err
	}
}

// mayPass tells a disk's trouble from an output that is closed for good.
func mayPass(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO)
}

func (l *lines) write(text []byte) (size int, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.rest) > 0 {
		n, err := l.out.Write(l.rest)
		if l.rest = l.rest[n:]; err != nil {
			return 0, err
		}
	}
	for size < len(text) {
		part := text[size:]
		if end := bytes.LastIndexByte(part[:min(len(part), wholeWrite)], '\n'); l.file == nil && end >= 0 {
			part = part[:end+1]
		}
		n, err := l.out.Write(part)
		if size += n; err != nil {
			if n > 0 && part[n-1] != '\n' {
				l.rest = part[n : n+bytes.IndexByte(part[n:], '\n')+1]
			}
			return size, err
		}
	}
	return size, nil
}

func (l *lines) Settle() error {
	if l.file == nil {
		return nil
	}
	err := l.file.Sync()
	if err != nil { // The disk may have any part of what was written.
		l.mu.Lock()
		defer l.mu.Unlock()
		l.rest = lineFeed
	}
	return err
}

func (*lines) Close() {}

func (*lines) String() string { return "standard output" }
