package policy

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// sweep looks at every seat. It takes slack from where it is worth least if the pool is low, and
// sends it unasked to where it is worth most if the pool has some to spare.
func (d *Dealer) sweep(now unit.Mono, short unit.Kbps) {
	t := &d.terms
	if short > 0 || t.pool < t.reserve/4 {
		d.recall(short + t.reserve - t.pool)
	}
	if d.audit {
		d.audit, d.auditedAt = false, now
		for _, s := range d.seats {
			if s.live && !s.recalled && s.heardAt < now && s.told.High > s.slack() {
				d.tell(s, 0, Urgent)
			}
		}
	}
	d.push()
	d.sweptAt, d.lowPool = now, t.pool
}

// recall asks for the given amount, from as few edges as will do.
func (d *Dealer) recall(amount unit.Kbps) {
	donors := d.scratch[:0]
	pressing := d.terms.pool == 0 && slices.ContainsFunc(d.queue, func(s *seat) bool { return s.spare() < 0 })
	for _, s := range d.seats {
		if !s.live {
			continue
		}
		a := d.advise(s)
		s.excess = s.spare() - a.Keep
		switch {
		case s.excess <= 0:
		case s.recalled:
			amount -= s.excess
		case pressing || s.excess >= max(unit.Kbps(s.demand.usual*K.Gap/8), (a.High-a.Keep)/2):
			donors = append(donors, s)
		}
	}
	slices.SortStableFunc(donors, func(a, b *seat) int { return cmp.Compare(b.excess, a.excess) })
	for _, s := range donors {
		if amount <= 0 {
			break
		}
		amount -= s.excess
		d.tell(s, 0, Urgent)
	}
	d.scratch = donors
}

// push raises bands that were set when the link was tighter, and ends what a full link called for.
func (d *Dealer) push() {
	t := &d.terms
	takers := d.scratch[:0]
	for _, s := range d.seats {
		if !s.live || s.order > 0 {
			continue
		}
		a := d.advise(s)
		switch {
		case s.told.Full && !a.Full:
			takers = append(takers, s)
		case s.recalled || t.pool <= t.reserve/2:
		case a.Low > 4*s.told.Low+unit.Kbps(s.demand.large), s.ladder.risk(s.told.Low, a.Low) > K.Push*t.cost*s.demand.requests && a.Low-s.told.Low >= unit.Kbps(s.demand.usual/2):
			takers = append(takers, s)
		}
	}
	slices.SortStableFunc(takers, func(a, b *seat) int {
		return cmp.Compare(b.ladder.gradeAt(b.spare()), a.ladder.gradeAt(a.spare()))
	})
	for _, s := range takers {
		a := d.advise(s)
		lack := max(a.Keep-s.spare(), 0)
		if grant := min(lack, max(t.pool-t.reserve/2, 0)); grant >= lack/2 || s.told.Full && !a.Full {
			d.tell(s, grant, Quiet)
		}
	}
	d.scratch = takers
}
