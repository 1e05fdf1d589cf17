package gateway

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"headroom/internal/core/fair"
	"headroom/internal/serve/uplink"
)

// largeMessage is the memory for a stream's next message, if that is more than the stream itself is counted as.
// It is not counted against the stream's link, or a few slow readers would keep their token's calls from that edge.
type largeMessage struct {
	parties *parties
	party   *party
	held    int64
	since   atomic.Pointer[time.Time] // It has had its room since then. Nil if it has none.
}

// nextMessageBytes is the length of the message that some bytes begin, or zero if they do not yet say.
func nextMessageBytes(b []byte) int {
	if len(b) < prefixBytes {
		return 0
	}
	return prefixBytes + int(binary.BigEndian.Uint32(b[1:]))
}

// await holds back a message until there is room for it, or ctx ends. Streams stop well short of their party's share.
func (m *largeMessage) await(ctx context.Context, bytes int) {
	const lookEvery = 10 * time.Millisecond
	needed := 2 * int64(bytes) // The server keeps a copy until the caller has read it.
	if needed <= uplink.Window {
		return
	}
	ps := m.parties
	for ctx.Err() == nil && m.party.large.Load() > 0 && !fair.Allows(2*int(m.party.held.Load()), int(ps.limit-ps.held.Load()-needed)) {
		m.party.starved.Add(1)
		time.Sleep(lookEvery)
		m.party.starved.Add(-1)
	}
	m.add(needed)
	m.since.Store(new(time.Now()))
}

func (m *largeMessage) free() {
	m.add(-m.held)
	m.since.Store(nil)
}

// starvesOthers reports whether a message has had its room for so long, and another now waits for some. Any goroutine may ask.
func (m *largeMessage) starvesOthers(after time.Duration) bool {
	since := m.since.Load()
	return since != nil && time.Since(*since) >= after && m.party.starved.Load() > 0
}

func (m *largeMessage) add(bytes int64) {
	m.held += bytes
	m.parties.held.Add(bytes)
	m.party.held.Add(bytes)
	m.party.large.Add(bytes)
}
