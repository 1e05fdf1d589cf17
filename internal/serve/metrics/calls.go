package metrics

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"headroom/internal/core/call"
)

var opNames = [...]string{
	0: "unknown", call.Reserve: "reserve", call.Release: "release", call.Extend: "extend",
	call.Modify: "modify", call.Get: "get", call.List: "list",
	call.ListEvents: "list_events", call.Ensure: "ensure", call.Hint: "hint",
}

var outcomeNames = [call.Outcomes]string{
	call.OK: "ok", call.Rejected: "rejected", call.Invalid: "invalid", call.Exists: "exists",
	call.Ended: "ended", call.Frozen: "frozen", call.NotFound: "not_found", call.MaybeLost: "maybe_lost",
	call.Unavailable: "unavailable", call.Overloaded: "overloaded", call.NotLeader: "not_leader",
	call.OutOfRange: "out_of_range", call.Outdated: "outdated", call.Denied: "denied", call.Aborted: "aborted",
	call.Unsupported: "unsupported", call.Overtaken: "overtaken",
}

var (
	operations = counter("operations_total", "Operations answered, alone or in batches.", "op")
	answers    = counter("answers_total", "The same operations, by outcome.", "outcome")
)

// Calls counts what the API answers. It is cheap enough for every operation.
type Calls struct {
	answered [len(opNames)][len(outcomeNames)]atomic.Uint64
	seconds  prometheus.Histogram
	refusals
}

func newCalls() *Calls {
	return &Calls{seconds: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "headroom_call_duration_seconds",
		Help:    "Time from a call's or batch's arrival at the machine until its last answer is durable.",
		Buckets: delayBuckets,
	})}
}

// Answered counts one operation.
func (c *Calls) Answered(op call.Op, outcome call.Outcome) {
	c.answered[op][outcome].Add(1)
}

// Took times one call or batch.
func (c *Calls) Took(d time.Duration) { c.seconds.Observe(d.Seconds()) }

func (c *Calls) collect(out chan<- prometheus.Metric) {
	var outcomes [len(outcomeNames)]uint64
	for op, name := range opNames {
		if name == "" { // An atomic batch is counted by its parts.
			continue
		}
		var sum uint64
		for outcome := range outcomes {
			n := c.answered[op][outcome].Load()
			sum, outcomes[outcome] = sum+n, outcomes[outcome]+n
		}
		emit(out, operations, sum, name)
	}
	for outcome := call.OK; int(outcome) < len(outcomeNames); outcome++ {
		emit(out, answers, outcomes[outcome], outcomeNames[outcome])
	}
}
