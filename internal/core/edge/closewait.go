package edge

import (
	"slices"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/unit"
)

// A stop needs only one backup to take its close, and a start inherits a closed copy only before it is vouched for. So a new
// folder asks its stewards whether there is a close to wait for. See journal/bug-closed-copy-a-moment-late.md.

// closedCopyWait has an end because nothing is renewed meanwhile, and the backup may be gone for good.
const closedCopyWait = 30 * time.Second

const announcePeriod = 500 * time.Millisecond

// announceClose stands in for the offers, which cannot leave while the disk saves nothing. It is repeated for
// leaders that come later, and returns when to call it again.
func (e *Edge) announceClose(now unit.Mono) unit.Mono {
	if !e.logStalled() {
		return unit.Never
	}
	if now >= e.closing.tellAt {
		e.closing.tellAt = now.Add(announcePeriod)
		e.quota.sayClosed()
	}
	return e.closing.tellAt
}

func (q *quota) sayClosed() {
	for _, a := range q.accounts {
		hello := q.hello(a)
		hello.Closed = q.recovery.Head().Run
		for _, voter := range a.voters {
			q.env.Send(voter, hello)
		}
	}
}

// mayHaveClosed reports whether a steward says that the last run has closed, or none has answered.
func (e *Edge) mayHaveClosed() bool {
	heard := func(a *account) bool { return a.heard != nil }
	closed := func(a *account) bool { return heard(a) && (a.heard.Closed || a.heard.ClosedUnsaved) }
	accounts := e.quota.accounts
	return slices.ContainsFunc(accounts, closed) || len(accounts) > 0 && !slices.ContainsFunc(accounts, heard)
}

// closeWait is how much longer a start with no proof waits for a closed copy, once it could go on in doubt.
func (r *recoverer) closeWait() time.Duration {
	_, unheard := r.shipper.Cleared()
	switch {
	case r.edge.Newcomer() && !r.machine.Attested() && unheard+len(r.copies.unreadFormers()) > 0 && r.edge.mayHaveClosed():
		return closedCopyWait
	case !r.shipper.WitnessedWhole(): // A former backup that has been retired is not asked, and offers its copy.
		return 2 * backup.OfferPeriod
	}
	return 0
}
