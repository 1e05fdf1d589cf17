package quota

import (
	"slices"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
)

// A trusted disk's log has the accounts too, for a run that follows a reboot. The logged quota never exceeds the ledger's:
// a grant rides in the next frame, with whatever it lets in, and a report waits until its returns are synced.

// accountLog is how far the log is behind an account.
type accountLog struct {
	written markedAccount
	pages   []sharePage // These have changed.
	lowered bool        // One of them has less than the steward has been told of.
}

// followTrust begins or ends the logging of the accounts.
func (q *Accounts) followTrust() {
	logs := q.plan.LeaseOf(q.self) > 0
	if logs == q.logs {
		return
	}
	q.logs, q.logBehind = logs, logs
	for _, a := range q.accounts {
		a.log, a.gate = accountLog{}, max(a.gate, q.log.Latest()) // No return may pass the state that voids the logged accounts.
		if logs {
			a.log.pages = a.everyPage()
		}
	}
}

func (a *account) everyPage() (pages []sharePage) {
	for _, s := range a.shares {
		pages = append(pages, s.page())
	}
	slices.Sort(pages)
	return slices.Compact(pages)
}

// logLater has the next frame take a page, whenever that is written.
func (q *Accounts) logLater(a *account, p sharePage) {
	if q.logs && !slices.Contains(a.log.pages, p) {
		a.log.pages, q.logBehind = append(a.log.pages, p), true
	}
}

// logFirst keeps the account's next report back until the log has what the share has given up.
func (q *Accounts) logFirst(s *Share) {
	q.logLater(s.account, s.page())
	s.account.log.lowered = q.logs
}

// awaitLog comes before a report is made.
func (q *Accounts) awaitLog(a *account) {
	if a.log.lowered {
		q.log.Touch()
		a.gate = q.log.Latest()
	}
}

// Changed returns the parts of the accounts that the frame which is being ended must have.
func (q *Accounts) Changed() (parts []record.Account) {
	if !q.logBehind {
		return nil
	}
	q.logBehind = false
	add := func(key disk.LogID, v any) {
		parts = append(parts, record.Account{Kind: key.Kind, N: key.N, Value: codec.Marshal(v)})
	}
	for _, a := range q.accounts {
		if a.log.lowered {
			a.gate = q.log.Next()
		}
		if a.epoch != 0 {
			for _, p := range a.log.pages {
				add(a.pageKey(p), q.markedPage(a, p, (*Share).asLogged))
			}
			if m := q.markedAccount(a); m != a.log.written {
				a.log.written = m
				add(a.markKey(), &a.log.written)
			}
		}
		a.log.pages, a.log.lowered = a.log.pages[:0], false
	}
	return parts
}

// asLogged has every return, sent or not, since the frame also has the releases behind it.
func (s *Share) asLogged() markedShare {
	m := s.asMarked()
	if m.Returned = s.returned; s.long != nil {
		m.Long = s.long.totals
	}
	return m
}
