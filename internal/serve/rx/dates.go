package rx

import (
	"context"
	"time"

	"headroom/internal/core/call"
)

// An edge that has just lost its disk must be told when a call was asked for. See journal/dated-reserves.md.

type madeKey struct{}

// withDate dates the calls to edges that a wish leads to. A retransmission may be older than any end that still counts.
func withDate(ctx context.Context, w *wish, heard time.Time) context.Context {
	if w.resent {
		heard = heard.Add(-call.DeadTime)
	}
	return context.WithValue(ctx, madeKey{}, heard)
}

func dateOf(ctx context.Context) time.Time {
	if made, ok := ctx.Value(madeKey{}).(time.Time); ok {
		return made
	}
	return time.Now()
}
