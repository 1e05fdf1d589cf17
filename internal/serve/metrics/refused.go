package metrics

import (
	"maps"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/serve/refused"
)

const (
	// mostBlamed bounds the label sets of one edge that name a link. Each makes two series, so 400 edges have about 50,000 at the worst.
	mostBlamed = 64
	// staleAfter is how long one of those must have stood still before it makes way for another. Any scrape has seen its last value by then.
	staleAfter = 10 * time.Minute
	// otherLinks stands for those that have found no place. No link can have this name.
	otherLinks = "(other links)"
)

var (
	refusedLabels = []string{"link", "class", "reason", "advisory"}
	refusedIDs    = counter("refused_total", "Ids that were rejected, without their retries. The link is empty if the reason is no fault of one.", refusedLabels...)
	refusedRate   = counter("refused_kbps_total", "Sum of the rates that they asked for.", refusedLabels...)
)

// refusedCounts has a series only for what has been refused, since few of an edge's links ever refuse anything.
type refusedCounts struct {
	mu      sync.Mutex
	counts  map[refusedKind]refusedCount
	blamed  int
	sweptAt time.Time
}

type refusedKind struct {
	link, class string
	reason      call.Reason
	advisory    bool
}

func (k refusedKind) blames() bool { return k.link != "" && k.link != otherLinks }

type refusedCount struct {
	ids  uint64
	rate unit.Kbps
	at   time.Time
}

// Refused counts one id.
func (r *refusals) Refused(id *refused.Refusal) { r.byLink.add(id) }

func (c *refusedCounts) add(r *refused.Refusal) {
	kind := refusedKind{"", r.Class, r.Reason, r.Advisory}
	switch r.Reason {
	case call.LinkFull, call.LinkDown, call.Kept, call.OverLimit:
		kind.link = r.Link
	default:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	count, known := c.counts[kind]
	if !known && kind.blames() && !c.takePlace(r.At) {
		kind.link = otherLinks
		count = c.counts[kind]
	}
	if c.counts == nil {
		c.counts = map[refusedKind]refusedCount{}
	}
	c.counts[kind] = refusedCount{count.ids + 1, count.rate + r.Rate, r.At}
}

func (c *refusedCounts) takePlace(now time.Time) bool {
	if c.blamed == mostBlamed && now.Sub(c.sweptAt) >= time.Second {
		c.sweptAt = now
		for kind, count := range c.counts {
			if kind.blames() && now.Sub(count.at) >= staleAfter {
				delete(c.counts, kind)
				c.blamed--
			}
		}
	}
	if c.blamed == mostBlamed {
		return false
	}
	c.blamed++
	return true
}

func (c *refusedCounts) collect(out chan<- prometheus.Metric) {
	c.mu.Lock()
	counts := maps.Clone(c.counts)
	c.mu.Unlock()
	for kind, count := range counts {
		labels := []string{kind.link, kind.class, reasonNames[kind.reason], strconv.FormatBool(kind.advisory)}
		emit(out, refusedIDs, count.ids, labels...)
		emit(out, refusedRate, count.rate, labels...)
	}
}
