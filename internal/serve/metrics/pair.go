package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

var (
	pairLeads = gauge("pair_leads", "1 while this node leads the edge, and 0 while it is the other half. Absent without a standby.", "pair")
	paired    = gauge("paired", "1 while this node knows that either half could go on without the other. Absent without a standby.", "pair")
)

// collectPair labels both halves' series with the edge's id.
func collectPair(out chan<- prometheus.Metric, p *plan.Plan, e *view.Edge) {
	if e.Pair == nil || !p.WantsPair(e.Node) {
		return
	}
	edge := p.Nodes[p.EdgeOf(e.Node)].Name
	emit(out, pairLeads, bit(e.Pair.Leads), edge)
	emit(out, paired, bit(e.Pair.Paired), edge)
}
