package server

import (
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
)

// effort is the node's work on a request, counted in the links and class limits that it may weigh. One operation
// can take hundreds of times another's, so tenants' turns and rations go by this.
type effort int

const (
	// usualEffort is the least that an operation counts as.
	usualEffort effort = 16
	// pieceEffort takes the node a few tenths of a millisecond. No piece has more than pieceRequests.
	pieceEffort   = pieceRequests * usualEffort
	pieceRequests = 64
)

// noteRoute learns how long the party's routes are, since a change of a reservation does not name its links.
func (p *party) noteRoute(links int) {
	if int64(links) > p.longestRoute.Load() {
		p.longestRoute.Store(int64(links))
	}
}

func (p *party) effortOf(r *call.Request, in *plan.Plan) (sum effort) {
	if !in.HasTenants() {
		return usualEffort
	}
	if r.Op == call.Atomic {
		for i := range r.Parts {
			sum += p.effortOf(&r.Parts[i], in)
		}
		return sum * effort(atomicTime/bulkTime)
	}
	own := max(len(r.Links), int(p.longestRoute.Load()))
	weighed := 0
	for i := range r.Options {
		weighed += max(own, len(r.Options[i].Links))
	}
	if weighed = max(weighed, own); len(in.Limits) > 0 {
		weighed *= len(in.Classes)
	}
	return max(usualEffort, effort(weighed))
}
