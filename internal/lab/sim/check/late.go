package check

import "headroom/internal/core/call"

// checkLateCopy fails if an admitted Reserve may be from before a Release that a break has lost within the dead minute.
// A replaced machine that runs on is beyond its replacement's knowledge, and so is an old image that passes for a loss of power.
func (c *Checker) checkLateCopy(o *op) {
	if o.about.admittedByAnother(o) {
		return
	}
	for i, in := range o.in.earlier() {
		old, next := in.ids[o.ID], o.edge.incarnations[i+1]
		if next.lostPower || old == nil || !old.released || old.ended.at >= min(next.began, o.process.began) {
			continue
		}
		if o.Made < old.endedAt.Add(-Allowance) && o.decided.Sub(old.endedAt) < call.DeadTime-2*Allowance {
			c.Fail(Revived, "n%d admits a late Reserve of %s, %v after a Release that it has lost", o.edge.id, o.ID, o.decided.Sub(old.endedAt))
		}
	}
}

// admittedByAnother reports whether the incarnation has taken a Reserve of the id that it had no need to refuse, which o may only repeat.
func (r *reservation) admittedByAnother(o *op) bool {
	for _, other := range r.changes {
		if other != o && other.in == o.in && other.Op == call.Reserve && (other.Revision != 0 || other.Made > o.Made) {
			return true
		}
	}
	return false
}

// checkBlind fails if an edge wants a date of a Reserve that has a fresh one, or without a break in the last minute.
func (c *Checker) checkBlind(o *op, a *call.Answer) {
	const slack = call.DeadTime / 4 // Each of many quick breaks is dated up to a second after the last.
	if !o.in.broke || o.Made == a.EdgeTime || o.knewTime && o.at.Sub(o.in.began) > call.DeadTime+slack+o.blind {
		c.Fail(NeedlessDoubt, "n%d takes a Reserve of %s for a late copy", o.edge.id, o.ID)
	}
}
