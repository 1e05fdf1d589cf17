package server

import (
	"sync"
	"sync/atomic"

	"headroom/internal/host/socket"
)

// background is the port's one way to do work that grows with readers or with what they read. Such work calls
// pause before each slice of about a tenth of a millisecond. Slices go one at a time, each after every connection
// has been heard, and on one core also after the admits that are under way. See journal/readers.md.
type background struct {
	slices   *socket.Slicer
	admits   socket.Foreground
	deciding atomic.Int64

	// Long encodings that took turns with one another would all hold their buffers until the end.
	encoding sync.Mutex
}

func newBackground() (*background, error) {
	b := new(background)
	var err error
	b.slices, err = socket.NewSlicerBehind(&b.admits, 1)
	return b, err
}

func (b *background) pause() { b.slices.Wait() }

// beginDeciding says that a caller waits for a decision, until the matching endDeciding.
func (b *background) beginDeciding() {
	b.deciding.Add(1)
	b.admits.Begin()
}

func (b *background) endDeciding() {
	if b.deciding.Add(-1) == 0 {
		b.admits.End()
	}
}
