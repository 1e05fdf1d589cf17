package rpc

import (
	"context"
	"slices"
	"time"
)

const (
	arrivalGrain = time.Second
	mostArrivals = 64
)

// arrivals dates the bytes of a request that are unread, a little too early at worst.
type arrivals struct {
	spans    []arrival // Oldest first.
	lastRead time.Time // The first byte of the last read came then.
}

// arrival is some bytes, and when the first of them came.
type arrival struct {
	bytes int
	at    time.Time
}

func (a *arrivals) add(bytes int, now time.Time) {
	if last := len(a.spans) - 1; last >= 0 && now.Sub(a.spans[last].at) < arrivalGrain {
		a.spans[last].bytes += bytes
		return
	}
	if len(a.spans) == mostArrivals { // The oldest two are both over a minute old.
		a.spans[1] = arrival{a.spans[0].bytes + a.spans[1].bytes, a.spans[0].at}
		a.spans = a.spans[1:]
	}
	if bytes > 0 {
		a.spans = append(a.spans, arrival{bytes, now})
	}
}

// read takes at least one of the bytes that were added.
func (a *arrivals) read(bytes int) {
	a.lastRead = a.spans[0].at
	for len(a.spans) > 0 && a.spans[0].bytes <= bytes {
		bytes -= a.spans[0].bytes
		a.spans = slices.Delete(a.spans, 0, 1)
	}
	if bytes > 0 {
		a.spans[0].bytes -= bytes
	}
}

type streamKey struct{}

// Held is for how long the server has had what was last read of a request. The context is that of a call with a goroutine.
func Held(ctx context.Context) time.Duration {
	s := ctx.Value(streamKey{}).(*Stream)
	s.call.conn.mu.Lock()
	defer s.call.conn.mu.Unlock()
	return time.Since(s.arrivals.lastRead)
}
