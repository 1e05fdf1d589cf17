package quota

import (
	"slices"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/exchange"
	"headroom/internal/core/plan"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file keeps what lets a crashed process go on.
//
// The boot mark has the quota, which a process of the same boot may spend without a check-in. That costs no sync,
// and serves on any disk. The marked quota never exceeds the ledger's: a grant is marked after it is committed,
// and a return before it is sent. logged.go keeps the same for a trusted disk's next boot.

var resumedKey = disk.LogID{Kind: disk.Resumed}

// accountMark is how far the boot mark is behind an account.
type accountMark struct {
	written markedAccount
	pages   []sharePage // These have changed.
}

// markedAccount is an account as the boot mark holds it, apart from its shares.
type markedAccount struct {
	Of        markedEpoch `pb:"1"`
	CheckedIn bool        `pb:"2"`
	Horizon   unit.Time   `pb:"3"`
	Leader    unit.NodeID `pb:"4"`
	Lease     unit.Time   `pb:"5" since:"8"`
	Soon      unit.Time   `pb:"80" since:"8"`
}

// markedEpoch says which totals these are. A page that is left from any others is ignored.
type markedEpoch struct {
	Group wire.Group `pb:"1"`
	Run   unit.RunID `pb:"2"`
	Epoch unit.Epoch `pb:"3"`
}

// sharePage numbers a stretch of links, whose shares and limits are marked together. It goes by the links'
// ids, which never change, so no share can leave an older copy of its totals on another page.
type sharePage uint32

const (
	linksPerPage    = 64
	pagesPerSteward = plan.MaxListed / linksPerPage
)

type markedPage struct {
	Of     markedEpoch   `pb:"1"`
	Shares []markedShare `pb:"2"`
}

type markedShare struct {
	Link     unit.LinkID   `pb:"1"`
	Granted  unit.Kbps     `pb:"2"`
	Returned unit.Kbps     `pb:"3"`
	Draining bool          `pb:"4"`
	Inherits bool          `pb:"5"`
	Overfull bool          `pb:"6" since:"8"`
	Bar      wire.ClassBar `pb:"7" since:"9"`

	Long wire.Allowance `pb:"80" since:"8"`
}

// resumptions counts the processes that have resumed a run in this boot.
type resumptions struct {
	Count exchange.Resumption `pb:"1"`
}

// StoredTypes lists the structs that the boot mark holds for the accounts.
func StoredTypes() []any {
	return []any{new(markedAccount), new(markedPage), new(resumptions), new(MarkedRefusal)}
}

func (a *account) markKey() disk.LogID {
	return disk.LogID{Kind: disk.Account, N: uint32(a.Group.Steward)}
}

func (a *account) pageKey(p sharePage) disk.LogID {
	return disk.LogID{Kind: disk.Shares, N: uint32(a.Group.Steward)*pagesPerSteward + uint32(p)}
}

func (s *Share) page() sharePage { return sharePage(s.Of.Link / linksPerPage) }

func (m *accountMark) note(s *Share) {
	if !slices.Contains(m.pages, s.page()) {
		m.pages = append(m.pages, s.page())
	}
}

// Mark stands in for Flush while the run must say nothing. It may still hear a grant, and spend that.
func (q *Accounts) Mark() {
	for _, a := range q.accounts {
		if a.epoch != 0 {
			q.markAccount(a)
		}
	}
}

// markAccount writes what has changed of an account. The log's next frame gets the same.
func (q *Accounts) markAccount(a *account) {
	for _, p := range a.mark.pages {
		page := q.markedPage(a, p)
		value := codec.Marshal(page)
		if q.env.Remember(a.pageKey(p), value); q.logs && q.asLogged(page) {
			value = codec.Marshal(page)
		}
		q.logLater(a.pageKey(p), value)
	}
	a.mark.pages = a.mark.pages[:0]
	if m := q.markedAccount(a); m != a.mark.written {
		a.mark.written = m
		value := codec.Marshal(&a.mark.written)
		q.env.Remember(a.markKey(), value)
		q.logLater(a.markKey(), value)
	}
}

func (q *Accounts) markedEpoch(a *account) markedEpoch {
	return markedEpoch{Group: a.Group, Run: q.head().Run, Epoch: a.epoch}
}

// markedAccount has the next process of an edge that rejoins go on as if it had not heard of its short deadline.
func (q *Accounts) markedAccount(a *account) markedAccount {
	return markedAccount{Of: q.markedEpoch(a), CheckedIn: a.checkedIn || a.rejoins, Horizon: a.horizon, Leader: a.Leader, Lease: a.lease.until, Soon: a.soon.at}
}

func (q *Accounts) markedPage(a *account, p sharePage) *markedPage {
	page := &markedPage{Of: q.markedEpoch(a)}
	for i := range unit.LinkID(linksPerPage) {
		link := q.shares[unit.LinkID(p)*linksPerPage+i]
		if link == nil || link.account != a {
			continue
		}
		page.Shares = append(page.Shares, link.asMarked())
		for _, limit := range link.Limits() {
			page.Shares = append(page.Shares, limit.asMarked())
		}
	}
	q.pacer.Spend(linksPerPage*work.Glance + work.Cost(len(page.Shares))*work.Lookup)
	return page
}

func (s *Share) asMarked() markedShare {
	return markedShare{Link: s.Link, Granted: s.granted, Returned: s.sent, Draining: s.draining, Inherits: s.inherits, Overfull: s.overfull, Bar: s.bar, Long: s.long.saved()}
}

// ResumeAccounts goes on with those of the run's last process.
func (q *Accounts) ResumeAccounts(b disk.Boot) {
	nth := trail.Recall[resumptions](b, resumedKey).Count + 1
	q.env.Remember(resumedKey, codec.Marshal(&resumptions{nth}))
	for _, a := range q.accounts {
		a.end.Resume(nth)
		m := trail.Recall[markedAccount](b, a.markKey())
		ours := m.Of.Group == a.Group && m.Of.Run == q.head().Run
		if ours && m.CheckedIn { // A check-in would fetch the ledger's totals, which lack the returns that are still on their way under this run.
			q.resumeAccount(a, m, b)
			q.welcome(a)
			q.restate(a) // The log may lack a grant that was only marked.
			continue
		}
		a.succession.open = a.Group.Generation > 0
		if ours && m.Lease != 0 {
			q.resumeAccount(a, m, b)
			q.goOnUnchecked(a)
		}
	}
}

func (q *Accounts) resumeAccount(a *account, m markedAccount, b disk.Boot) {
	a.epoch, a.horizon, a.lease, a.stocked = m.Of.Epoch, m.Horizon, lease{m.Lease, q.clock}, true
	q.moveSoon(a, m.Soon)
	if int(m.Leader) < len(q.plan.Nodes) && a.heard == nil { // Otherwise it joined in a plan that has yet to arrive, or another has spoken.
		a.Leader = m.Leader
	}
	for p := range sharePage(len(q.plan.Links)/linksPerPage + 1) {
		if page := trail.Recall[markedPage](b, a.pageKey(p)); page.Of == m.Of {
			q.resumeShares(a, page.Shares)
		}
	}
}

func (q *Accounts) resumeShares(a *account, shares []markedShare) {
	for _, marked := range shares {
		if s := q.shares[marked.Link]; s != nil && s.account == a {
			s.granted, s.returned, s.sent, s.draining = marked.Granted, marked.Returned, marked.Returned, marked.Draining
			s.inherits, s.overfull, s.bar = marked.Inherits, marked.Overfull, marked.Bar
			s.takeAllowance(marked.Long)
			for _, limit := range s.Limits() { // Any that the mark has come next.
				limit.inherits = !s.Overdrawn()
			}
		}
	}
}
