package intake

import (
	"sync"
	"sync/atomic"

	"headroom/api/reason"
)

const (
	// Grain is the step in which holdings add to their party's count. A holding of less is never too much,
	// so small requests are served however much others hold.
	Grain = 16 << 10
	// A party's requests are refused once it has this fraction of what it may hold. The rest is for the responses to those that were taken.
	requestsPart = 0.5
	// One holding may be this fraction of the pool.
	holdingShare = 4
)

// ErrHoldsTooMuch refuses a request, before it has had any effect, because a Holding is too much.
var ErrHoldsTooMuch = reason.Overloaded.New("too much is waiting in unfinished requests and unread responses; try again shortly, with fewer or smaller calls at once")

// errDropped takes the place of a response. Its code tells the caller that the call may have had its effect.
var errDropped = reason.Unavailable.New("too many responses are not being read, so this one was dropped; repeat the call shortly")

// Memory counts the bytes that one party ties up in unfinished requests and unread responses. It leaves out
// the last part of a grain of each holding.
type Memory struct {
	*Share
	Refusals SparseLog
}

// overrun reports that refusing requests has not kept the memory down. That happens when clients do
// not read their responses.
func (m *Memory) overrun() bool { return !m.Below(1) }

// Holding is what one connection or request ties up. It is safe for concurrent use.
type Holding struct {
	// Memory returns that of the holder's party, which changes when a connection shows a token.
	Memory func() *Memory
	bytes  atomic.Int64

	mu        sync.Mutex
	counted   int64
	countedIn *Memory
}

// Add changes the holding by n bytes, which may be negative.
func (h *Holding) Add(n int) {
	after := h.bytes.Add(int64(n))
	if before := after - int64(n); after/Grain != before/Grain {
		h.recount()
	}
}

// Clear gives back everything.
func (h *Holding) Clear() {
	if before := h.bytes.Swap(0); before >= Grain {
		h.recount()
	}
}

func (h *Holding) recount() {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.Memory()
	if h.counted != 0 && h.countedIn != now {
		h.countedIn.Add(-h.counted)
		h.counted = 0
	}
	grains := h.bytes.Load() / Grain * Grain
	now.Add(grains - h.counted)
	h.counted, h.countedIn = grains, now
}

// Check returns ErrHoldsTooMuch if the holder's requests must be refused.
func (h *Holding) Check() error {
	bytes := h.bytes.Load()
	if bytes < Grain {
		return nil
	}
	m := h.Memory()
	if bytes <= m.pool.Limit/holdingShare && m.Below(requestsPart) {
		return nil
	}
	m.Refusals.Warn("refused a request, because too much is waiting in unfinished requests and unread responses", "bytes", m.Held())
	return ErrHoldsTooMuch
}

// CheckResponse returns the error to send instead, if there is no room for a response of that size.
func (h *Holding) CheckResponse(bytes int) error {
	if bytes < Grain || !h.Memory().overrun() {
		return nil
	}
	m := h.Memory()
	m.Refusals.Warn("dropped a response, because too many are not being read", "bytes", m.Held())
	return errDropped
}

// FarTooMuch reports that the party's memory is overrun, and that this holding is part of the cause.
func (h *Holding) FarTooMuch() bool { return h.bytes.Load() >= Grain && h.Memory().overrun() }
