package edge

import (
	"slices"

	"headroom/internal/core/clock"
	"headroom/internal/core/disk"
	"headroom/internal/core/exchange"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file keeps what a later start judges the log by, and what lets a crashed process go on.
//
// The quota is in the boot mark and not in the log, since only a process of the same boot may spend
// it without a check-in. The marked quota never exceeds the ledger's: a grant is marked after it is
// committed, and a return before it is sent.

var (
	resumedKey = disk.LogID{Kind: disk.Resumed}
	clockKey   = disk.LogID{Kind: disk.Clock}
	tipLog     = disk.LogID{Kind: disk.Tip} // It also names the boot mark's copy of the position.
)

// diskTrust is the state of proving the disk to later starts.
type diskTrust struct {
	tip  unit.Position // The tip log has been given this position.
	memo clock.Memo    // The boot mark holds this.

	// These count the log's frames since the process began: those on disk, those that need no more tips, and those passed to Saved.
	synced, proven, saved int
	tips                  []int // So many were on disk when each tip that is in flight was written.
}

// distrust says why a start after a power loss would not believe the disk, or nothing if it would.
func distrust(p *plan.Plan, self unit.NodeID) string {
	switch p.Nodes[self].TrustDisk {
	case plan.TrustAlways:
		return ""
	case plan.TrustNever:
		return "trust_disk is false"
	}
	return "the topology does not say trust_disk: true"
}

// Synced takes the news that more frames of the log, or of its tip, are on disk. On a trusted disk a frame counts as saved only
// once the tip has its position too, so that no answer rests on a frame whose loss would not show.
func (e *Edge) Synced(log disk.LogID, frames int) {
	d := &e.disk
	if log == tipLog {
		d.proven, d.tips = d.tips[frames-1], slices.Delete(d.tips, 0, frames)
	} else {
		d.synced += frames
		e.saveTip(e.inFlight[d.synced-d.saved-1])
	}
	if len(d.tips) == 0 {
		d.proven = d.synced
	}
	if more := d.proven - d.saved; more > 0 {
		d.saved = d.proven
		e.Saved(more)
	}
}

// saveTip copies a synced position to a second file, where it shows if the log's end is ever
// lost. Only a trusted disk needs that, since any other is in doubt after a reboot anyway.
func (e *Edge) saveTip(synced unit.Mark) {
	if d := &e.disk; distrust(e.plan, e.self) == "" && d.tip < synced.Pos && synced.Run == e.recovery.Record().Vouched {
		d.tip, d.tips = synced.Pos, append(d.tips, d.synced)
		e.env.Write(tipLog, disk.Frame{Base: true, Trim: true, Prompt: true, Data: wire.Marshal(synced)})
	}
}

// readTip returns the zero Mark if the tip log says nothing, as when it is itself damaged.
func readTip(c disk.Contents) (tip unit.Mark) {
	if n := len(c.Frames); n == 0 || wire.Unmarshal(c.Frames[n-1].Data, &tip) != nil {
		return unit.Mark{}
	}
	return tip
}

// recall returns an entry of the boot mark, or the zero value if there is none.
func recall[T any](b disk.Boot, key disk.LogID) (value T) {
	if wire.Unmarshal(b.Marks[key], &value) != nil {
		var none T
		return none
	}
	return value
}

// markClock leaves the time for the next process of this boot, but not a time that has leapt before the log says so.
func (e *Edge) markClock() {
	e.noticeLeap()
	memo := e.clock.Memo()
	if e.leapUnsaved() {
		memo = clock.Memo{}
	}
	if memo != e.disk.memo {
		e.disk.memo = memo
		e.env.Remember(clockKey, wire.Marshal(memo))
	}
}

// accountMark is how far the boot mark is behind an account.
type accountMark struct {
	written markedAccount
	pages   []sharePage // These have changed.
}

// markedAccount is an account as the boot mark holds it, apart from its shares.
type markedAccount struct {
	_         struct{} `cbor:",toarray"`
	Of        markedEpoch
	CheckedIn bool
	Horizon   unit.Time
	Leader    unit.NodeID
}

// markedEpoch says which totals these are. A page that is left from any others is ignored.
type markedEpoch struct {
	_     struct{} `cbor:",toarray"`
	Group wire.Group
	Run   unit.RunID
	Epoch unit.Epoch
}

// sharePage numbers a stretch of links, whose shares and limits are marked together. It goes by the links'
// ids, which never change, so no share can leave an older copy of its totals on another page.
type sharePage uint32

const (
	linksPerPage    = 64
	pagesPerSteward = plan.MaxListed / linksPerPage
)

type markedPage struct {
	_      struct{} `cbor:",toarray"`
	Of     markedEpoch
	Shares []markedShare
}

type markedShare struct {
	_        struct{} `cbor:",toarray"`
	Link     unit.LinkID
	Granted  unit.Kbps
	Returned unit.Kbps
	Draining bool
}

func (a *account) markKey() disk.LogID {
	return disk.LogID{Kind: disk.Account, N: uint32(a.group.Steward)}
}

func (a *account) pageKey(p sharePage) disk.LogID {
	return disk.LogID{Kind: disk.Shares, N: uint32(a.group.Steward)*pagesPerSteward + uint32(p)}
}

func (s *share) page() sharePage { return sharePage(s.of.link / linksPerPage) }

func (m *accountMark) note(s *share) {
	if !slices.Contains(m.pages, s.page()) {
		m.pages = append(m.pages, s.page())
	}
}

// markAccount writes what has changed of an account.
func (q *quota) markAccount(a *account) {
	of := markedEpoch{Group: a.group, Run: q.recovery.Head().Run, Epoch: a.epoch}
	for _, p := range a.mark.pages {
		page := markedPage{Of: of, Shares: q.markedShares(a, p)}
		q.pacer.Spend(linksPerPage*work.Glance + work.Cost(len(page.Shares))*work.Lookup)
		q.env.Remember(a.pageKey(p), wire.Marshal(&page))
	}
	a.mark.pages = a.mark.pages[:0]
	if m := (markedAccount{Of: of, CheckedIn: a.checkedIn, Horizon: a.horizon, Leader: a.leader}); m != a.mark.written {
		a.mark.written = m
		q.env.Remember(a.markKey(), wire.Marshal(&a.mark.written))
	}
}

func (q *quota) markedShares(a *account, p sharePage) (marked []markedShare) {
	for i := range unit.LinkID(linksPerPage) {
		link := q.shares[unit.LinkID(p)*linksPerPage+i]
		if link == nil || link.account != a {
			continue
		}
		shares := link.nest
		if shares == nil {
			shares = []*share{link}
		}
		for _, s := range shares {
			marked = append(marked, markedShare{Link: s.link, Granted: s.granted, Returned: s.sent, Draining: s.draining})
		}
	}
	return marked
}

// resume takes up the run where its last process left it.
func (e *Edge) resume(b disk.Boot) {
	if !e.rules().Show {
		return
	}
	e.shipper.Vouch(e.recovery.Head().Incarnation)
	e.quota.resumeAccounts(b)
}

func (q *quota) resumeAccounts(b disk.Boot) {
	nth := recall[exchange.Resumption](b, resumedKey) + 1
	q.env.Remember(resumedKey, wire.Marshal(nth))
	for _, a := range q.accounts {
		a.end.Resume(nth)
		q.edge.bearWitness(recall[witness](b, witnessKey(a.group)))
		m := recall[markedAccount](b, a.markKey())
		if !m.CheckedIn || m.Of.Group != a.group || m.Of.Run != q.recovery.Head().Run {
			continue
		}
		// A check-in would fetch the ledger's totals, which lack the returns that are still on their way under this run.
		a.epoch, a.horizon, a.stocked = m.Of.Epoch, m.Horizon, true
		if int(m.Leader) < len(q.plan.Nodes) { // Otherwise it joined in a plan that has yet to arrive.
			a.leader = m.Leader
		}
		for p := range sharePage(len(q.plan.Links)/linksPerPage + 1) {
			if page := recall[markedPage](b, a.pageKey(p)); page.Of == m.Of {
				q.resumeShares(a, page.Shares)
			}
		}
		q.welcome(a)
	}
}

func (q *quota) resumeShares(a *account, shares []markedShare) {
	for _, marked := range shares {
		if s := q.shares[marked.Link]; s != nil && s.account == a {
			s.granted, s.returned, s.sent, s.draining = marked.Granted, marked.Returned, marked.Returned, marked.Draining
		}
	}
}

// OutdatesMark reports whether a run has served from this folder since the boot mark was last kept, as with another folder for
// the mark. The logs then differ from the mark because they are newer. It holds only until the start has written anything.
func (e *Edge) OutdatesMark(b disk.Boot) bool {
	marked, r := recall[unit.Mark](b, tipLog), e.replayed
	return r != nil && marked.Pos > 0 && r.Lineage.Includes(marked) && r.Vouched != 0 && r.Vouched != marked.Run
}
