package metrics

import (
	"maps"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

var (
	tenantRejects = counter("tenant_rejects_total", "Requests that were rejected or denied, and reserves that were shed.", "tenant", "class", "reason")
	firstClass    = counter("first_class_refusals_total", "Those of them in the first of several classes, apart from denied ones and first decisions that quota is on its way.")
	tenantLive    = gauge("tenant_reservations", "A tenant's live reservations.", "tenant")
	tenantHeld    = gauge("tenant_reserved_kbps", "The most that a listed tenant holds on one link of this edge.", "tenant")
	tenantLimit   = gauge("tenant_limit_kbps", "The tenant's edge_limit, if it has one.", "tenant")
)

// refusals counts the requests for bandwidth that were turned down.
type refusals struct {
	mu         sync.Mutex
	counts     map[refusal]uint64
	firstClass uint64 // It has a series from the start, since Prometheus takes no series' first value for a rise.
	byLink     refusedCounts
}

type refusal struct{ tenant, class, reason string }

var defaultTenant plan.Tenant

// TurnedDown takes an answer whose Reservation says what was asked for.
func (r *refusals) TurnedDown(p *plan.Plan, a *call.Answer) {
	var reason string
	switch a.Outcome {
	case call.Rejected:
		if a.Reason == call.RejectedBefore { // That rejection has been counted.
			return
		}
		reason = reasonNames[a.Reason]
	case call.Denied, call.Overloaded:
		reason = outcomeNames[a.Outcome]
	default: // The request was wrong in itself, or the edge serves nobody.
		return
	}
	tenant := &defaultTenant
	if a.Reservation.Tenant != unit.DefaultTenant {
		tenant = p.Tenant(a.Reservation.Tenant)
	}
	if tenant == nil { // Its name would be a label that came from a request.
		return
	}
	class := p.CountsAs(a.Reservation.Class)
	isFirst := len(p.Classes) > 1 && class == p.Classes[0].Name && a.Outcome != call.Denied && tenant.MayUse(class)
	worthRetrying := a.Outcome == call.Rejected && a.Reason == call.QuotaOnItsWay && !a.Waited
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.counts == nil {
		r.counts = map[refusal]uint64{}
	}
	r.counts[refusal{tenant.ID.Name(), class, reason}]++
	if isFirst && !worthRetrying {
		r.firstClass++
	}
}

func (r *refusals) collectCounts(out chan<- prometheus.Metric) {
	r.mu.Lock()
	counts, first := maps.Clone(r.counts), r.firstClass
	r.mu.Unlock()
	emit(out, firstClass, first)
	r.byLink.collect(out)
	for key, count := range counts {
		emit(out, tenantRejects, count, key.tenant, key.class, key.reason)
	}
}

func collectTenants(out chan<- prometheus.Metric, p *plan.Plan, tenants []view.Tenant) {
	for _, t := range tenants {
		emit(out, tenantLive, t.Live, t.ID.Name())
		if t.ID != unit.DefaultTenant {
			emit(out, tenantHeld, t.Held, t.ID.Name())
		}
		if listed := p.Tenant(t.ID); listed != nil && listed.EdgeLimit > 0 {
			emit(out, tenantLimit, listed.EdgeLimit, t.ID.Name())
		}
	}
}
