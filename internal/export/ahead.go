package export

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

// This file says how many of an edge's events may be on their way to a stream at once. See journal/sending-ahead.md.
//
// A stream can refuse or miss any one message and take the next, so only one at a time is sure to keep their order.
// That is too slow for a backlog or a distant server. Those get flights of many, while no refusal is to be expected.

const (
	// A delivery of up to fewEvents goes one at a time, until that has taken leisure.
	fewEvents, leisure = 200, 100 * time.Millisecond
	// flightSpan is how long all that is on its way may take at the line's last pace, so that a thin link is not taken for a dead one.
	flightSpan = targetTimeout / 5
	// A line may have growth times as many events on their way as it has ever carried. A shaped link lets a short burst through at any pace.
	growth = 4
	// fullMemory is how long the size at which a server or an account was full counts as the stream's limit.
	fullMemory = 5 * time.Minute
	// largestMessage is more than any event takes up in a stream.
	largestMessage = 16 << 10
)

// These errors say that a stream's account, and its server, has no room. A stream's description shows neither limit.
const fullAccount, fullServer jetstream.ErrorCode = 10002, 10023

// mayHurry reports whether a delivery of so many events, which has lasted so long, may send some ahead.
func mayHurry(events int, lasted time.Duration) bool { return events > fewEvents || lasted >= leisure }

// pace limits the flights of a line.
type pace struct {
	mu        sync.Mutex
	most      int    // So many fit into flightSpan.
	carried   uint64 // No flight has seen more answers than these.
	roomUntil uint64 // The stream has room for the events up to this serial number.

	fullAt    time.Time // The account or the server was last found full then,
	fullBytes int64     // and the stream had this size. It is zero until the stream has said.
}

// allows returns the size of the largest flight that may follow so many sent events, of which so many have landed.
func (p *pace) allows(sent, landed uint64) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(min(p.most-int(sent-landed), int(max(p.roomUntil, sent)-sent)), 1)
}

// noteFlight takes the answers to a flight, during which the line has heard so many for all edges.
func (p *pace) noteFlight(answers []answer, heard uint64, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.carried = max(p.carried, heard)
	p.most = min(int(time.Duration(heard)*flightSpan/max(took, time.Microsecond)), growth*int(p.carried))
	for _, a := range answers {
		if !a.stored() {
			p.most = 1
		}
		if a.Error != nil && (a.Error.ErrorCode == fullAccount || a.Error.ErrorCode == fullServer) {
			p.roomUntil, p.fullAt, p.fullBytes = 0, time.Now(), 0
		}
	}
}

// noteStream takes a description that counts at least so many of the line's events.
func (p *pace) noteStream(info *jetstream.StreamInfo, landed uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	events, size := room(info), int64(info.State.Bytes)
	if time.Since(p.fullAt) < fullMemory {
		p.fullBytes = cmp.Or(p.fullBytes, size)
		events = min(events, (p.fullBytes-size)/largestMessage)
	}
	p.roomUntil = landed + uint64(max(events, 0))
}

// room returns how many more events a stream's own limits are sure to let in.
func room(info *jetstream.StreamInfo) int64 {
	c, has, events := info.Config, info.State, int64(math.MaxInt32)
	if c.Discard != jetstream.DiscardNew {
		return events
	}
	if c.MaxMsgs > 0 {
		events = min(events, c.MaxMsgs-int64(has.Msgs))
	}
	if c.MaxMsgsPerSubject > 0 && c.DiscardNewPerSubject {
		events = min(events, c.MaxMsgsPerSubject-int64(has.Msgs))
	}
	if c.MaxBytes > 0 {
		events = min(events, (c.MaxBytes-int64(has.Bytes))/largestMessage)
	}
	return events
}
