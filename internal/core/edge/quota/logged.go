package quota

import (
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
)

// A trusted disk's log has the accounts too, for a run that follows a reboot. The logged quota never exceeds the ledger's:
// a grant rides in the next frame, with whatever it lets in, and a report waits until its returns are synced.

// accountLog is how far the log is behind an account.
type accountLog struct {
	unstated []sharePage // The log of this run has yet to get these afresh.
	lowered  bool        // A share has less than the steward has been told of,
	needBy   unit.Mono   // and gets a frame of its own then.
}

// followTrust begins or ends the logging of the accounts.
func (q *Accounts) followTrust() {
	logs := q.plan.LeaseOf(q.self) > 0
	if logs == q.logs {
		return
	}
	q.logs, q.changed = logs, nil
	for _, a := range q.accounts {
		a.log, a.gate = accountLog{}, max(a.gate, q.log.Latest()) // No return may pass the state that voids the logged accounts.
		if a.epoch != 0 {
			q.restate(a)
		}
	}
}

// restate has the boot mark and the log get all of an account again, a few pages in each step.
func (q *Accounts) restate(a *account) {
	if !q.logs && a.checkedIn {
		return
	}
	var pages []sharePage
	for _, s := range a.shares {
		pages = append(pages, s.page())
	}
	slices.Sort(pages)
	a.log.unstated, a.mark.written, a.wake = slices.Compact(pages), markedAccount{}, 0
}

func (a *account) restateSome(now unit.Mono) {
	const pagesInAStep = 8
	n := min(len(a.log.unstated), pagesInAStep)
	a.mark.pages, a.log.unstated = append(a.mark.pages, a.log.unstated[:n]...), a.log.unstated[n:]
	if len(a.log.unstated) > 0 {
		a.wake = now
	}
}

// logLater has the next frame take a part of an account, whenever that is written.
func (q *Accounts) logLater(key disk.LogID, value []byte) {
	if q.logs {
		q.changed.Take(record.Account{Kind: key.Kind, N: key.N, Value: value})
	}
}

// logFirst keeps the account's next report back until the log has what the share has given up.
func (q *Accounts) logFirst(s *Share) {
	if !q.logs {
		return
	}
	a := s.account
	if !a.log.lowered {
		a.log.needBy = q.clock.Mono().Add(ridePatience)
	}
	a.mark.note(s)
	a.log.lowered, a.wake = true, 0
}

// ridePatience is how long a return that nobody has asked for waits for a frame that is written anyway.
const ridePatience = time.Second

// newsAt is when an account's news may be reported, if nothing else calls for a report.
func (q *Accounts) newsAt(a *account) unit.Mono {
	switch {
	case !a.news:
		return unit.Never
	case a.log.lowered && !a.urgent && !q.log.Due():
		return a.log.needBy
	}
	return 0
}

func (q *Accounts) waitsToRide(now unit.Mono, a *account) bool { return a.news && now < q.newsAt(a) }

// awaitLog comes before a report is made. No run spends the accounts of a closed log, and an offer waits for the close record.
func (q *Accounts) awaitLog(a *account) {
	if a.log.lowered && !q.log.Sealed() {
		q.log.Touch()
		a.gate = q.log.Latest()
	}
}

// Changed returns the parts of the accounts that the frame which is being ended must have.
func (q *Accounts) Changed() record.Accounts {
	changed := q.changed
	if changed == nil {
		return nil
	}
	q.changed = nil
	for _, a := range q.accounts {
		if a.log.lowered && len(a.mark.pages) == 0 {
			a.log.lowered, a.gate, a.wake = false, q.log.Next(), 0
		}
	}
	return changed
}

// asLogged turns a page of the boot mark into the log's, and reports whether they differ. That has every return,
// sent or not, since its frame also has the releases behind it.
func (q *Accounts) asLogged(page *markedPage) (differs bool) {
	for i, marked := range page.Shares {
		m, s := &page.Shares[i], q.shares[marked.Link]
		if m.Returned = s.returned; s.long != nil {
			m.Long = s.long.totals
		}
		differs = differs || *m != marked
	}
	return differs
}
