package edge

import (
	"slices"

	"headroom/internal/core/call"
)

// This file says what a start may answer before it has heard from everybody.

// planCurrent reports whether the plan is as new as any that the edge has answered under, or has heard of.
func (e *Edge) planCurrent() bool {
	return !e.router.outdated && !e.heardPlan.After(e.plan.Rank())
}

// outsidePlan is invalid for a request that a later plan might allow, and may have admitted.
func (e *Edge) outsidePlan(format string, args ...any) *call.Answer {
	a := invalid(format, args...)
	if !e.planCurrent() {
		a.Outcome, a.Cause = call.Unavailable, planBehind.Cause+"; by the one that it has, "+a.Cause
	}
	return a
}

// admitsInPart reports whether the edge admits on some links, and waits only for stewards that are away.
func (e *Edge) admitsInPart() bool {
	const patience = 10 // So many greetings take about four seconds, which is more than an election does.
	return e.serves() && !slices.ContainsFunc(e.quota.accounts, func(a *account) bool {
		return a.checkedIn && !a.stocked || !a.checkedIn && a.Greetings < patience
	})
}
