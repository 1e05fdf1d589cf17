package peer

import (
	"sync"

	"headroom/internal/core/wire"
)

// largestKept is room enough for a stretch of a log on its way to a backup.
const largestKept = 1 << 20

// bodyBuffers holds buffers to encode into, and to put pieces together in. Without it, shipping makes most of a busy edge's garbage.
var bodyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writeBuffers holds what a link gathers for one write, so that no link keeps a buffer of its own.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

func emptyBuffer(from *sync.Pool) *[]byte {
	buffer := from.Get().(*[]byte)
	*buffer = (*buffer)[:0]
	return buffer
}

// sendMessage reports whether there was room for the message.
func (l *link) sendMessage(m wire.Message) (bytes int, queued bool) {
	body := emptyBuffer(&bodyBuffers)
	*body = wire.Append(append(*body, byte(kindMessage)), m)
	if len(*body) <= pieceBytes { // A larger one is recycled once it is sent.
		defer bodyBuffers.Put(body)
	}
	return len(*body), l.send(parcel{class: class(m.Class()), body: *body})
}

func recycle(body []byte) {
	if cap(body) <= largestKept {
		bodyBuffers.Put(&body)
	}
}
