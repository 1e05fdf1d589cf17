package edge

import (
	"headroom/internal/core/edge/admit"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// After a break, what the lost tail admitted may still be in use. The stewards know for how long, since they fence its quota.
// But their ledgers may have gone back with the edge's disk, if an operator has declared that put back, or if the edge is a
// cluster of one. The doubt then also lasts until all has expired. See journal/bugs/cluster-of-one-is-put-back.md.

// reviewDoubt ends the doubt if that is due, and returns when to look again.
func (e *Edge) reviewDoubt() unit.Mono {
	b := &e.state.Breaks
	if b.PutBackAt != 0 && e.outlastedDeclaration() {
		b.PutBackAt = 0
		e.records.SaveState()
	}
	if !b.InDoubt || !e.isRegistered() || !e.planCurrent() || !e.quota.UnfencedEverywhere() {
		return unit.Never
	}
	if until := e.unfencedUntil(); e.clock.Now() < until {
		return e.clock.At(until)
	}
	b.InDoubt = false
	e.records.SaveState()
	return unit.Never
}

// outlastedDeclaration reports whether all that a declared disk has lost is over, by limits that no later plan can show to have been higher.
// The plan may have gone back too, until a refounding of the Arbiter has brought in the operator's copy.
func (e *Edge) outlastedDeclaration() bool {
	b, arbiter := &e.state.Breaks, &e.plan.Stewards[plan.Arbiter]
	refoundedSince := arbiter.Generation > 0 && b.Gaps.Last().Taken != 0 && arbiter.FoundedAt > b.Gaps.Last().From
	return refoundedSince && e.planCurrent() && e.clock.Earliest() >= e.outlasts(b.PutBackAt)
}

// unfencedUntil is how long a lost reservation may last that no fence covers.
func (e *Edge) unfencedUntil() unit.Time {
	if e.onlyRenews() {
		return e.outlasts(e.state.Breaks.Gaps.Last().To)
	}
	return e.outlasts(e.state.Breaks.PutBackAt)
}

// outlasts is when stopwatches will have counted out all that a break at some time may have lost.
func (e *Edge) outlasts(broke unit.Time) unit.Time {
	until := e.quota.OutlastsLedgers(broke)
	if until == 0 {
		return 0
	}
	return e.records.Due(e.plan, broke, until)
}

func (e *Edge) onlyRenews() bool {
	return e.state.Breaks.InDoubt && (e.unwitnessed || e.plan.Alone(e.self))
}

func (e *Edge) mode() admit.Mode {
	b := &e.state.Breaks
	return admit.Mode{
		Refusal: e.dismissal, InDoubt: b.InDoubt, OnlyRenews: e.onlyRenews(), PlanCurrent: e.planCurrent(),
		Gaps: b.Gaps, Incarnation: unit.IncarnationAt(e.state.Lineage.Head().Incarnation.Began()),
	}
}
