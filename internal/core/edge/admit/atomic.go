package admit

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/invariant"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// The parts of an atomic batch are decided by the usual handlers, in a trial. Only if all succeed are their changes made, one
// after another in the same step. Their records then share a frame, which a disk or a backup has whole or not at all.
// See journal/atomic-batches.md.

// batch is how the last atomic batch was decided.
type batch struct {
	results []call.Answer // They are set once all parts have succeeded.
	failed  int           // Otherwise the answer is this part's, or the whole batch's if this is negative.
	weighed int           // Its parts have weighed so many shares.
	found   []foundByPart
	whole   quota.Weighing
	search  search
	yields  bool // The part that failed is an Ensure whose option would have to give way.

	// A part has had a choice that it can do without, and no part may have one any longer.
	tookOptional, modest bool

	overAllowance   *call.Answer // This is the rejection of the first part that lacks a long allowance,
	overAllowanceAt int          // and that is the part.
}

// foundByPart is what it takes to answer for a part once its trial is over.
type foundByPart struct {
	liveTerms
	extends *routes.Route // It extends a reservation that lies there.
}

// atomic returns OK, or the answer of the part that failed.
func (d *Desk) atomic(r *call.Request, patient bool) *call.Answer {
	if len(r.Parts) == 0 {
		return &done
	}
	d.Expect(r.Parts)
	b := &d.batch
	b.tookOptional = false
	a := d.searchOptions(r, patient, false)
	if a.Outcome != call.Rejected || !b.tookOptional || willWait(patient, a) {
		return a
	}
	lacksOnlyQuota := worthWaiting(a)
	if a = d.searchOptions(r, patient, true); lacksOnlyQuota && a.Outcome == call.Rejected && !worthWaiting(a) {
		return d.searchOptions(r, patient, false) // Those choices made room. The last search is the one that is answered, and has its quota fetched.
	}
	return a
}

func (d *Desk) searchOptions(r *call.Request, patient, modest bool) *call.Answer {
	d.batch.modest = modest
	d.batch.search.begin(len(r.Parts))
	for {
		if a := d.attempt(r, patient); a != nil {
			return a
		}
	}
}

// attempt is one trial of a batch. It returns nil if another is to follow, with a lesser option for some part.
func (d *Desk) attempt(r *call.Request, patient bool) *call.Answer {
	b, admits, admitted, lapsed, budget, logged := &d.batch, d.admits, d.admitted, d.lapsed, d.budget, d.Log.Pending()
	trial := d.BeginTrial(keyOf(&r.Parts[0]))
	defer trial.Close()
	b.failed, b.overAllowance, b.yields = -1, nil, false
	results, failure := d.tryParts(r, trial, patient)
	trial.TakeBack()
	invariant.Check(d.Log.Pending() == logged, "a trial logs nothing")
	hasQuota := failure == nil && d.weighWhole(trial) == policy.Fits
	if hasQuota && b.overAllowance == nil {
		trial.Commit()
		b.results = results
		return &done
	}
	d.admits, d.admitted, d.lapsed, d.budget = admits, admitted, lapsed, budget
	switch {
	case hasQuota:
		return d.rejectOverAllowance(r, trial.Asker)
	case failure == nil:
		return d.rejectWhole(r, trial)
	case failure.Outcome == call.Unavailable: // That is about the edge, and leaves open what an earlier attempt has done.
	case b.yields && b.search.next(trial.Part+1, nil, b.weighed), b.search.mayCure(trial.Part, failure) && b.search.next(trial.Part, nil, b.weighed):
		return nil
	case d.failsEarlier(trial):
		return d.rejectWhole(r, trial)
	default:
		b.failed = trial.Part
	}
	return failure
}

// failsEarlier reports whether a part before the one that ended a trial lacks quota which no refill will bring.
func (d *Desk) failsEarlier(trial *charge.Trial) bool {
	if trial.Part == 0 {
		return false
	}
	d.weighWhole(trial)
	bar := d.batch.whole.Incurable(d.Clock.Mono())
	if bar == nil {
		return false
	}
	part, _ := trial.Quota.Blame(d.Clock.Mono(), bar)
	return part < trial.Part
}

func (d *Desk) tryParts(r *call.Request, trial *charge.Trial, patient bool) (results []call.Answer, failure *call.Answer) {
	results, d.batch.weighed, d.batch.found = r.Room.ForParts(len(r.Parts)), 0, d.batch.found[:0]
	whose, most := "an", call.MaxWeighings
	if r.Tenant != unit.DefaultTenant {
		whose, most = "a tenant's", call.MaxTenantWeighings
	}
	for trial.Part = range r.Parts {
		spent := d.Pacer.Spent()
		d.countRelease(&r.Parts[trial.Part])
		d.batch.found = append(d.batch.found, foundByPart{liveTerms: d.liveTerms(&r.Parts[trial.Part])})
		a := d.decide(&r.Parts[trial.Part], patient)
		d.Pacer.Served(spent)
		if a.Outcome != call.OK {
			return nil, a
		}
		if d.batch.weighed > most {
			return nil, call.Invalidf("%s atomic batch may weigh %d links and class limits, over all its operations and options; send fewer at once", whose, most)
		}
		results = append(results, *a)
	}
	return results, nil
}

// countRelease counts the shares of a part that is a Release. Those of any other are counted as it is weighed.
func (d *Desk) countRelease(part *call.Request) {
	if part.Op != call.Release {
		return
	}
	if entry, state := d.Book.Find(keyOf(part)); state == book.Live {
		d.batch.weighed += len(d.Router.RouteOf(&entry).Shares)
	}
}

// forgone refuses the choices that a request can do without. Its caller never sees it, since the request goes on without them.
var forgone = call.Answer{Outcome: call.Rejected, Reason: call.LinkFull, RetryAfter: quota.RetryLater}

// offer puts a part's choices in the order in which this trial is to try them, or refuses them all.
func (b *batch) offer(part int, choices []choice) *call.Answer {
	if choices[0].optional {
		if b.modest {
			return &forgone
		}
		b.tookOptional = true
	}
	b.search.arrange(part, choices)
	return nil
}

// turnDown is rejectChoice, except where that would fail a batch or make it wait. Its trial then goes on as if the choice had
// its quota, and leaves that question to weighWhole.
func (d *Desk) turnDown(asker book.Key, c *choice, waits bool) (*choice, *call.Answer) {
	if d.Trial() != nil && c.refusal == nil && (waits || !c.optional) {
		return c, nil
	}
	return nil, d.rejectChoice(asker, c)
}

// weigh puts a choice to the policy. In a trial, it comes on top of the earlier parts.
func (d *Desk) weigh(asker book.Key, c *choice, was *charge.Holding) {
	if trial := d.Trial(); trial != nil {
		trial.Quota.Weigh(d.Quota, asker, &c.Weighing, c.Route.Rank, c.Ahead(was))
	} else {
		d.Quota.Weigh(asker, &c.Weighing)
	}
}

// weighWhole puts a batch to the policy as one request.
func (d *Desk) weighWhole(trial *charge.Trial) policy.Fit {
	w := &d.batch.whole
	trial.Quota.ListNeeds(w)
	d.Quota.Weigh(trial.Asker, w)
	return w.Verdict
}

// rejectWhole answers a batch that does not fit, and fetches the quota of all its parts for the retry.
// It returns nil instead if no refill would help, but a lesser option of an earlier part might.
func (d *Desk) rejectWhole(r *call.Request, trial *charge.Trial) *call.Answer {
	w, now := &d.batch.whole, d.Clock.Mono()
	if bar := w.Incurable(now); bar != nil {
		if part, _ := trial.Quota.Blame(now, bar); d.batch.search.next(part, trial.Quota.Takers(bar), d.batch.weighed) {
			return nil
		}
	}
	a := w.Refuse(now, trial.Asker, d.Quota.Touch)
	d.waits.lacking, d.replaced, d.asker = w.Needs, charge.Holding{}, view.Asker{ID: trial.Asker[0]}
	d.batch.failed, d.refused = trial.Quota.Blame(now, a)
	found := d.batch.found[d.batch.failed]
	if found.extends != nil {
		a = d.unlessRoomMayCome(a, found.extends)
	}
	return d.withSubject(&r.Parts[d.batch.failed], found.liveTerms, a)
}

// showTrueStanding has the answer of an Ensure that has failed a batch show the id as it is, and not as the trial had it.
func (d *Desk) showTrueStanding(part *call.Request, a *call.Answer) {
	if part.Op == call.Ensure && (a.Outcome == call.Rejected || a.Outcome == call.Overtaken) {
		shown := d.withStanding(part, keyOf(part), call.Answer{})
		a.Standing, a.Left = shown.Standing, shown.Left
	}
}

// concludeAtomic gives the answer to the batch that was decided last.
func (d *Desk) concludeAtomic(t call.Ticket, r *call.Request, a *call.Answer) {
	whole, parts := *a, d.batch.results
	switch failed := d.batch.failed; {
	case a.Outcome == call.OK:
		for i := range parts {
			d.note(&r.Parts[i], &parts[i])
		}
	case failed >= 0:
		whole, parts = *d.note(&r.Parts[failed], a), r.Room.ForParts(len(r.Parts))
		d.showTrueStanding(&r.Parts[failed], &whole)
		aborted := call.AbortedBy(failed)
		for range r.Parts {
			parts = append(parts, *aborted)
		}
		parts[failed] = whole
	}
	for i := range parts {
		parts[i].Plan, parts[i].Waited = d.Router.Plan, whole.Waited
	}
	if parts != nil {
		whole.Page = &call.Page{Parts: parts}
	}
	d.send(t, r, &whole)
}
