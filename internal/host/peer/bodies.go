package peer

import (
	"sync"

	"headroom/internal/core/wire"
)

// largestKept is room enough for a stretch of a log on its way to a backup.
const largestKept = 1 << 20

// bodyBuffers holds buffers to encode into. Without it, shipping makes most of a busy edge's garbage.
var bodyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writeBuffers holds what a link gathers for one write, so that no link keeps a buffer of its own.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// encode returns a message's body in a pooled buffer. An outbox copies a small one, and recycles a large one once it is sent.
func encode(m wire.Message) *[]byte {
	buffer := bodyBuffers.Get().(*[]byte)
	*buffer = wire.Append(append((*buffer)[:0], byte(kindMessage)), m)
	return buffer
}

func recycle(body []byte) {
	if cap(body) <= largestKept {
		bodyBuffers.Put(&body)
	}
}
