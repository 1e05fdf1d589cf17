package policy

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

const (
	// sweepPeriod is the longest that a busy link goes without a sweep.
	sweepPeriod = 250 * time.Millisecond
	// sweepGap, for each seat, is the shortest, so that sweeps take a bounded share of the thread.
	sweepGap = 10 * time.Microsecond
)

// sweeping is a Dealer's state between sweeps.
type sweeping struct {
	sweptAt, auditedAt unit.Mono
	due                bool
	audit              bool      // the next sweep is to ask for fresh figures
	lowPool            unit.Kbps // the least since the last sweep
	donors             []donor
	takers             []*seat
}

type donor struct {
	seat   *seat
	excess unit.Kbps
}

// sweepIfDue looks at every seat. It takes slack from where it is worth least if the pool is low,
// and sends it unasked to where it is worth most if the pool has some to spare. short is what
// waiting edges lack. It returns when to try again, if the last sweep was too recent.
func (d *Dealer) sweepIfDue(now unit.Mono, short unit.Kbps, due bool) unit.Mono {
	t := &d.terms
	d.lowPool = min(d.lowPool, t.pool)
	low := short > 0 || t.pool < t.reserve/4
	grown := t.pool > t.reserve && t.pool-d.lowPool > max(t.free/8, d.common.Mean/2)
	if d.due = d.due || due || low || grown || d.audit; !d.due {
		return unit.Never
	}
	if next := d.sweptAt.Add(time.Duration(len(d.seats)) * sweepGap); now < next {
		return next
	}
	if low {
		d.recall(short + t.reserve - t.pool)
	}
	if d.audit {
		d.poll(now)
	}
	d.push()
	d.sweptAt, d.lowPool, d.due = now, t.pool, false
	return unit.Never
}

// recall asks for the given amount, from as few edges as will do. Only a retry is worth crumbs.
func (d *Dealer) recall(amount unit.Kbps) {
	pressing := slices.ContainsFunc(d.queue, func(s *seat) bool { return s.spare() < 0 })
	d.donors = d.donors[:0]
	for _, s := range d.seats {
		if !s.live {
			continue
		}
		a := d.advise(s)
		switch excess := s.spare() - a.Keep; {
		case excess <= 0:
		case s.recalled:
			amount -= excess
		case pressing || excess >= max(kbps(s.demand.mean/2), (a.High-a.Keep)/2):
			d.donors = append(d.donors, donor{s, excess})
		}
	}
	slices.SortStableFunc(d.donors, func(a, b donor) int { return cmp.Compare(b.excess, a.excess) })
	for _, donor := range d.donors {
		if amount <= 0 {
			break
		}
		amount -= donor.excess
		d.tell(donor.seat, 0, Urgent)
	}
}

// poll asks for the figures of every edge that may have freed something without saying so.
func (d *Dealer) poll(now unit.Mono) {
	d.audit, d.auditedAt = false, now
	for _, s := range d.seats {
		if s.live && !s.recalled && s.heardAt < now && s.used > 0 && s.told.High > s.slack() {
			d.tell(s, 0, Urgent)
		}
	}
}

// push raises bands that were set when the link was tighter, and says so when it is no longer full.
func (d *Dealer) push() {
	t := &d.terms
	eased := func(s *seat) bool { return s.told.Full && !t.full }
	d.takers = d.takers[:0]
	for _, s := range d.seats {
		if s.live && s.order == 0 && (eased(s) || !s.recalled && t.pool > t.reserve/2 && d.outgrown(s)) {
			d.takers = append(d.takers, s)
		}
	}
	slices.SortStableFunc(d.takers, neediestFirst)
	for _, s := range d.takers {
		lack := max(d.advise(s).Keep-s.spare(), 0)
		if grant := min(lack, max(t.pool-t.reserve/2, 0)); grant >= lack/2 || eased(s) {
			d.tell(s, grant, Quiet)
		}
	}
}

// outgrown reports whether a seat would ask much later than it now should.
func (d *Dealer) outgrown(s *seat) bool {
	was, low := s.told.Low, d.advise(s).Low
	return low > 4*was+kbps(s.demand.large) || low-was >= kbps(s.demand.mean/2) && d.terms.worthSending(s, was, low)
}
