package node

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/replica"
	"headroom/internal/core/unit"
)

const (
	// An edge is hot above this many requests a second, and cool again below half of it.
	hotRate    = 1500
	ratePeriod = time.Second
	// A shorter burst is not worth a new leader, which must shake hands with every sharer.
	hotPeriods = 3
)

// duty is what decides whether this node should lead stewards.
type duty struct {
	openedAt unit.Mono
	started  unit.Time // The process began no later. It is zero until the clock is trusted.
	fitness  replica.Fitness
	stopping bool
	heat     int // The rate has been above hotRate for so many periods in a row, up to hotPeriods.
	requests int
	since    unit.Mono
}

// handedOver reports whether the node leads no steward that another could lead.
func (n *Node) handedOver() bool {
	return !slices.ContainsFunc(n.host.Groups(), func(g *replica.Group) bool {
		leader, known := g.Leader()
		return known && leader == n.self && len(g.Voters()) > 1
	})
}

func (n *Node) updateDuty() {
	d, now := &n.duty, n.clock.Mono()
	if elapsed := now.Sub(d.since); elapsed >= ratePeriod {
		rate := float64(d.requests) / elapsed.Seconds()
		if d.requests, d.since = 0, now; rate > hotRate || d.heat == hotPeriods && rate > hotRate/2 {
			d.heat = min(d.heat+1, hotPeriods)
		} else {
			d.heat = 0
		}
	}
	fitness := replica.Fit
	switch {
	case d.stopping, n.edge.Stalled(), n.clock.Disputed():
		fitness = replica.Unfit
	case d.heat == hotPeriods:
		fitness = replica.Busy
	}
	if fitness != d.fitness {
		d.fitness = fitness
		n.host.SetFitness(fitness)
	}
	n.host.SetPast(n.past())
}

// past is what the replicas may conclude about this disk and process.
func (n *Node) past() replica.Past {
	d, c := &n.duty, n.clock
	if d.started == 0 && c.Trusted() {
		d.started = c.Now().Add(c.Lag() + clock.Accuracy - c.Mono().Sub(d.openedAt))
	}
	return replica.Past{Born: cmp.Or(n.edge.Born(), replica.Unborn), Started: d.started}
}

// SetStrained says whether the process is short of processor time. Its busiest stewards then send it fewer
// packets, at the cost of slower refills.
func (n *Node) SetStrained(strained bool) { n.relay.SetStrained(strained) }
