package intake

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// Grain is the step in which holdings add to the edge's count. A holding of less is never too much,
	// so small requests are served however much others hold.
	Grain = 16 << 10
	// One holding may be this fraction of the limit.
	holdingShare = 2
)

// ErrHoldsTooMuch refuses a request, before it has had any effect, because a Holding is too much.
var ErrHoldsTooMuch = status.Error(codes.ResourceExhausted, "too much is waiting in unfinished requests and unread responses; try again shortly, with fewer or smaller calls at once")

// errDropped takes the place of a response. Its code tells the caller that the call may have had its effect.
var errDropped = status.Error(codes.Unavailable, "too many responses are not being read, so this one was dropped; repeat the call shortly")

// Memory counts the bytes that clients tie up in unfinished requests and unread responses.
type Memory struct {
	Limit    int64
	Refusals SparseLog

	total atomic.Int64
}

// Held returns the count, which leaves out the last part of a grain of each holding.
func (m *Memory) Held() int64 { return m.total.Load() }

// overrun reports that refusing requests has not kept the memory down. That happens when clients do
// not read their responses.
func (m *Memory) overrun() bool { return m.Held() > 2*m.Limit }

// CheckResponse returns the error to send instead, if there is no room for a response of that size.
func (m *Memory) CheckResponse(bytes int) error {
	if bytes < Grain || !m.overrun() {
		return nil
	}
	m.Refusals.Warn("dropped a response, because too many are not being read", "limit", m.Limit)
	return errDropped
}

// Holding is what one connection or request ties up. It is safe for concurrent use.
type Holding struct {
	Memory *Memory
	bytes  atomic.Int64
}

// Add changes the holding by n bytes, which may be negative.
func (h *Holding) Add(n int) {
	after := h.bytes.Add(int64(n))
	h.count(after-int64(n), after)
}

// Clear gives back everything.
func (h *Holding) Clear() { h.count(h.bytes.Swap(0), 0) }

func (h *Holding) count(before, after int64) {
	if grains := after/Grain - before/Grain; grains != 0 {
		h.Memory.total.Add(grains * Grain)
	}
}

// Check returns ErrHoldsTooMuch if the holder's requests must be refused.
func (h *Holding) Check() error {
	m := h.Memory
	if bytes := h.bytes.Load(); bytes < Grain || bytes <= m.Limit/holdingShare && m.Held() <= m.Limit {
		return nil
	}
	m.Refusals.Warn("refused a request, because too much is waiting in unfinished requests and unread responses", "limit", m.Limit)
	return ErrHoldsTooMuch
}

// FarTooMuch reports that the memory is overrun, and that this holding is part of the cause.
func (h *Holding) FarTooMuch() bool { return h.bytes.Load() >= Grain && h.Memory.overrun() }
