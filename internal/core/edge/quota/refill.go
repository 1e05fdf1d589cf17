package quota

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// maxTimedAsks bounds the asks that wait for a steward that does not answer. The oldest are kept.
const maxTimedAsks = 8

// refillTimer times an account's asks, from when the edge decides to ask until a grant is in its hands. That
// includes the edge's own sync, a batch's wait, repeats and an election, all of which exchange.End leaves out.
type refillTimer struct {
	asks []timedAsk
}

type timedAsk struct {
	seq uint64
	at  unit.Mono
}

// sent notes a report, if it asks for anything.
func (t *refillTimer) sent(now unit.Mono, r *wire.Report) {
	if len(t.asks) < maxTimedAsks && slices.ContainsFunc(r.Lines, func(l wire.ReportLine) bool { return l.Urgent }) {
		t.asks = append(t.asks, timedAsk{r.Header.Seq, now})
	}
}

// heard ends the asks that a statement answers. If it grants anything, the oldest of them was a refill.
func (t *refillTimer) heard(now unit.Mono, m *wire.Statement, granted bool, into *view.Refills) {
	answered := 0
	for answered < len(t.asks) && t.asks[answered].seq <= m.Header.Ack {
		answered++
	}
	if answered > 0 && granted {
		into.Note(now.Sub(t.asks[0].at))
	}
	t.asks = slices.Delete(t.asks, 0, answered)
}
