package policy

import (
	"math"
	"slices"

	"headroom/internal/core/unit"
)

// Dealer shares out one link's free capacity. The zero Dealer is ready to use; a new leader
// starts with one.
//
// Tell it of every sharer that holds quota, then call Deal before the next message could leave.
// Call Deal too when the Books change, and at the time it last named. It counts its own grants
// into each sharer's quota; call Seat if quota changes in any way that it was not told of.
type Dealer struct {
	seats   []*seat // in order of arrival
	byNode  map[unit.NodeID]*seat
	waiting []*seat

	taken  unit.Kbps // used by those who answer, and all the quota of those who do not
	base   unit.Kbps
	weight float64
	dealt  unit.Kbps // the free capacity that the widest bands now in force came from
}

type seat struct {
	node        unit.NodeID
	quota, used unit.Kbps
	signal      Signal
	high        unit.Kbps
	live        bool
	waiting     bool
}

// Seat notes a sharer that holds quota and has not been heard: one that a new leader finds in the
// ledger, or one that has gone silent. All of its quota counts as used, and it gets no orders.
func (d *Dealer) Seat(node unit.NodeID, quota unit.Kbps) {
	d.update(node, func(s *seat) { s.quota, s.used, s.signal, s.live = quota, quota, Signal{}, false })
}

// Hear takes an edge's line, also the first one after a check-in. quota is the ledger's figure,
// after this line's return and with every grant ordered so far. If urgent, the next Deal has an
// Order for the edge.
func (d *Dealer) Hear(_ unit.Mono, node unit.NodeID, sig Signal, used, quota unit.Kbps, urgent bool) {
	d.update(node, func(s *seat) {
		if (urgent || !s.live) && !s.waiting {
			s.waiting = true
			d.waiting = append(d.waiting, s)
		}
		s.quota, s.used, s.live = quota, min(sane(used), quota), true
		s.signal = Signal{Rate: sane(sig.Rate), Base: sane(sig.Base), Need: sane(sig.Need)}
	})
}

// Leave forgets a sharer whose quota has gone: reclaimed, fenced or retired.
func (d *Dealer) Leave(node unit.NodeID) {
	d.Seat(node, 0)
	d.seats = slices.DeleteFunc(d.seats, func(s *seat) bool { return s.node == node })
	delete(d.byNode, node)
}

// Deal appends what to send to orders, at most one for each edge, and says when to call it again
// if nothing happens. sharers is how many edges have a path over the link, heard or not.
// The grants add up to no more than the pool.
func (d *Dealer) Deal(_ unit.Mono, b Books, sharers int, orders []Order) ([]Order, unit.Mono) {
	free := max(b.Capacity-b.Fenced-d.taken, 0)
	var wanted unit.Kbps
	for _, s := range d.waiting {
		wanted += max(s.used+s.signal.Need-s.quota, 0)
	}
	pool := max(b.Pool, 0)
	if wanted > pool && wanted <= free {
		free -= wanted
		d.dealt = most
	}
	band := func(s *seat) Advice { return d.band(s, free, b.Capacity, sharers) }

	if free < d.dealt/2 {
		d.dealt = free
		for _, s := range d.seats {
			if a := band(s); s.live && !s.waiting && a.High < s.high {
				s.high = a.High
				orders = append(orders, Order{Node: s.node, Advice: a, Send: Urgent})
			}
		}
	}
	for _, s := range d.waiting {
		s.waiting = false
		if !s.live {
			continue
		}
		a := band(s)
		grant := min(max(s.used+max((a.Low+a.High)/2, s.signal.Need)-s.quota, 0), pool)
		pool -= grant
		s.quota += grant
		s.high = a.High
		d.dealt = max(d.dealt, free)
		orders = append(orders, Order{Node: s.node, Grant: grant, Advice: a, Send: Quiet})
	}
	d.waiting = d.waiting[:0]
	return orders, unit.Never
}

// band gives each edge what covers one refill, then a part of the rest by the root of its rate.
func (d *Dealer) band(s *seat, free, capacity unit.Kbps, sharers int) Advice {
	budget := float64(free) / 2
	target := float64(s.signal.Base) * min(1, budget/float64(d.base+1))
	unheard := float64(max(sharers-len(d.seats), 0)) * weigh(Signal{})
	spare := max(budget-float64(d.base), 0) / 2 * weigh(s.signal) / (d.weight + unheard)
	target += min(spare, float64(capacity)/16)
	return Advice{Low: unit.Kbps(target / 2), High: unit.Kbps(target * 3 / 2), Full: free <= capacity/20}
}

func weigh(s Signal) float64 { return math.Sqrt(float64(s.Rate + 10*unit.Mbps)) }

// update changes a seat and keeps the sums true.
func (d *Dealer) update(node unit.NodeID, change func(*seat)) {
	s := d.byNode[node]
	if s == nil {
		if d.byNode == nil {
			d.byNode = map[unit.NodeID]*seat{}
		}
		s = &seat{node: node}
		d.byNode[node] = s
		d.seats = append(d.seats, s)
	}
	d.count(s, -1)
	change(s)
	d.count(s, 1)
}

func (d *Dealer) count(s *seat, sign unit.Kbps) {
	d.taken += sign * s.used
	d.base += sign * s.signal.Base
	if s.live {
		d.weight += float64(sign) * weigh(s.signal)
	}
}
