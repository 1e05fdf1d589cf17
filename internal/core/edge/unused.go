package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// Only fitQuota calls these, and nothing calls fitQuota. The three go together.

func (e *Edge) held(book.Entry, *share) unit.Kbps { return 0 }

func rejection(reason call.Reason, link string, retry time.Duration) call.Answer {
	return call.Answer{Outcome: call.Rejected, Reason: reason, Link: link, RetryAfter: retry}
}
