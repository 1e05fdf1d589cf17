package export

import (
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

	mu     sync.Mutex
	buffer []byte
}

func newLines(out io.Writer) *lines {
	l := &lines{out: out}
	if f, isFile := out.(*os.File); isFile {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			l.file = f
			if info.Size() > 0 && !endsLine(f.Name(), info.Size()) { // A line that a kill has torn must not take the next with it.
				l.buffer = []byte("\n")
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

func (l *lines) Deliver(_ context.Context, events []Event) (taken int, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, e := range events {
		l.buffer = append(append(l.buffer, e.JSON...), '\n')
		if i+1 < len(events) && (l.file != nil || len(l.buffer)+len(events[i+1].JSON) < wholeWrite) {
			continue
		}
		_, err := l.out.Write(l.buffer)
		if l.buffer = l.buffer[:0]; err != nil {
			l.buffer = append(l.buffer, '\n') // Another edge's events may follow before the export has ended.
			return taken, finalError{err}
		}
		taken = i + 1
	}
	return taken, nil
}

func (l *lines) Settle() error {
	if l.file == nil {
		return nil
	}
	return l.file.Sync()
}

func (*lines) Close() {}

func (*lines) String() string { return "standard output" }
