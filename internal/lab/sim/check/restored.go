package check

import (
	"headroom/internal/core/call"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
)

// An edge in doubt tells its operator how far its restored log reaches, and the operator keeps what it lists on the
// strength of that. This file holds the edge to it. All its times are by the clock of the process that wrote the log.

// life is when one process ran.
type life struct {
	process     *process
	first, last unit.Time
	// It was serving throughout the last part of that, so its log then held all that its incarnation had acknowledged.
	serving     *incarnation
	servingFrom unit.Time
}

// age brings a process's life up to its latest view, and dates what it has acknowledged since the last.
func (p *process) age() {
	now := p.view.Clock.Now
	if p.acknowledged != nil {
		*p.acknowledged, p.acknowledged = now, nil
	}
	if p.at(recovery.Restoring) { // What it writes now is no part of any restored log.
		if p.life != nil { // Its log reaches the step in which its proof failed.
			p.life.last = now
		}
		p.life = nil
		return
	}
	serving := p.at(recovery.Serving, recovery.InDoubt)
	if p.life == nil || p.life.serving != nil && (!serving || p.life.serving != p.incarnation) {
		p.life = &life{process: p, first: now}
		if p.view.Clock.Trusted { // Otherwise it may be standing at the time of the log that it started from.
			p.life.first--
		}
		p.edge.lives = append(p.edge.lives, p.life)
	}
	if p.life.last = now; serving && p.life.serving == nil {
		p.life.serving, p.life.servingFrom = p.incarnation, now
	}
}

// stamp returns where the process's time will be noted once this step is over.
func (p *process) stamp() *unit.Time {
	if p.acknowledged == nil {
		p.acknowledged = new(unit.Time(unit.Never))
	}
	return p.acknowledged
}

// author returns the incarnation whose log reaches a time, or nil unless there is only one that it can be.
func (e *edge) author(reaches unit.Time) (in *incarnation) {
	for _, l := range e.lives {
		switch {
		case reaches <= l.first || reaches > l.last:
		case in != nil || l.serving == nil || reaches < l.servingFrom:
			return nil
		default:
			in = l.serving
		}
	}
	return in
}

// restoredAs returns the record that an id must have been restored from, or nil if the edge has not promised any.
// It has not if a later incarnation's record explains the answer. A log may hold that even after it has been torn down.
func (o *op) restoredAs(r *reservation, explains func(*reservation) bool) *reservation {
	author := o.edge.author(o.restoredTo)
	if o.unsure || author == nil || author == r.in || author.ids[r.id] == nil {
		return nil
	}
	old := author.ids[r.id]
	if old.changed == nil || *old.changed >= o.restoredTo || len(old.open) > 0 || old.changedLater() || old.anyLater(explains) {
		return nil
	}
	return old
}

// checkRestored compares a restored reservation with the last word of the log that it is said to come from.
func (c *Checker) checkRestored(o *op, r *reservation, got *call.Reservation) {
	old := o.restoredAs(r, (*reservation).everRewritten)
	if old == nil {
		return
	}
	c.Counts.Restored++
	switch k := old.claim; {
	case old.released && o.at.Sub(old.endedAt) < call.DeadTime-2*Allowance:
		c.Fail(BadMerge, "n%d has restored %s, which was released before the end of its restored log", o.edge.id, r.id)
	case k == nil || old.ended != nil:
	case k.rate != got.Rate || k.expires != got.Expires || k.group != got.Group:
		c.Fail(BadMerge, "n%d has restored %+v, but by the end of its restored log that had %d kbps until %v in the group %q", o.edge.id, *got, k.rate, k.expires, k.group)
	}
}

// checkNotRestored fails if an id that the edge knows nothing of is live in the log that it is said to have restored.
func (c *Checker) checkNotRestored(o *op, r *reservation) {
	if old := o.restoredAs(r, (*reservation).everChanged); old != nil && old.claim != nil && old.ended == nil && o.decided.Add(Allowance) < old.claim.expires {
		c.Fail(BadMerge, "n%d has not restored %s, which was live at the end of its restored log", o.edge.id, r.id)
	}
}
