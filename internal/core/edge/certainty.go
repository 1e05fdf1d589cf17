package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
)

// This file says what a start may answer before it has heard from everybody.

// HearOfPlan takes the news of the plan that a peer has.
func (e *Edge) HearOfPlan(theirs plan.Rank) {
	if theirs.After(e.heardPlan) {
		e.heardPlan = theirs
	}
}

// planCurrent reports whether the plan is as new as any that the edge has answered under, or has heard of. Until a
// backup has vouched for the disk, it may be from before any number of changes.
func (e *Edge) planCurrent() bool {
	return e.recovery.CanAdmit() && !e.router.outdated && !e.heardPlan.After(e.plan.Rank())
}

// outsidePlan is invalid for a request that a later plan might allow, and may have admitted.
func (e *Edge) outsidePlan(format string, args ...any) *call.Answer {
	a := invalid(format, args...)
	if !e.planCurrent() {
		a.Outcome, a.Cause = call.Unavailable, planBehind.Cause+"; by the one that it has, "+a.Cause
	}
	return a
}

// Known reports whether the run has checked in, so that any later start from the same log must hear of it.
func (e *Edge) Known() bool { return e.recovery.Known() }

// fullyBacked reports whether a steward and every backup have this run on record. No later start from the same log
// then gets a backup's word, which it needs to admit anything.
func (e *Edge) fullyBacked() bool {
	return e.recovery.Known() && e.recovery.Record().Backing == recovery.EveryBackup
}

// surelyEnded reports whether an id that is not live holds nothing, whatever the stewards that are still unheard may know.
// One of those can show that another run admitted an unknown id, but no run admits one that its log has dead.
// See journal/bug-one-steward-away.md.
func (e *Edge) surelyEnded(k book.Key, state book.State) bool {
	entry, _ := e.book.Find(k)
	return state == book.Dead && e.fullyBacked() && !e.hasRestoredExpiry(k, &entry) && !e.lapsed(k)
}

// admitsInPart reports whether the edge admits on some links, and waits only for stewards that are away.
func (e *Edge) admitsInPart() bool {
	const patience = 10 // So many greetings take about four seconds, which is more than an election does.
	return e.fullyBacked() && !slices.ContainsFunc(e.quota.accounts, func(a *account) bool {
		return a.checkedIn && !a.stocked || !a.checkedIn && a.hellos < patience
	})
}
