package admit

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/policy"
)

// This file holds a choice to the long allowances. That comes after the policy has weighed it, so that a link which lacks room says so.

// overAllowance returns the rejection of a choice that has been weighed, if only an allowance bars it. It fetches what is lacking in any case.
// A trial goes on as if a part with no other option fitted, so that one retry has the allowance of the whole batch.
func (d *Desk) overAllowance(k book.Key, c *choice, was *charge.Holding, only bool) *call.Answer {
	refusal, trial := d.AskAllowances(k, &c.Change, was), d.Trial()
	switch {
	case refusal == nil, trial == nil && c.Verdict != policy.Fits:
		return nil
	case trial == nil:
		c.overAllowance = true
		return refusal
	case !only, refusal.Reason != call.QuotaOnItsWay:
		return refusal
	case d.batch.overAllowance == nil:
		d.batch.overAllowance, d.batch.overAllowanceAt = refusal, trial.Part
	}
	return nil
}

// rejectOverAllowance answers a batch that has all of its quota, and lacks allowance.
func (d *Desk) rejectOverAllowance(r *call.Request, asker book.Key) *call.Answer {
	b := &d.batch
	d.Quota.AwaitAllowance(&b.whole, asker, b.overAllowance)
	b.failed, d.waits.lacking, d.replaced, d.refused = b.overAllowanceAt, nil, charge.Holding{}, 0
	return d.withSubject(&r.Parts[b.failed], b.found[b.failed].liveTerms, b.overAllowance)
}
