package steward

import (
	"time"

	"headroom/internal/core/ledger"
	"headroom/internal/core/wire"
)

// This file is the leader's part in short_ttl. ledger/short.go has the rules.

// A raise that is asked for ahead of need waits so long for others to share its entry.
const raiseWait = 20 * time.Millisecond

// hearAllowance records what an edge has made of its allowance. It may spend a raise once a line has told it of that.
func (l *leader) hearAllowance(s *session, t *allocation, a *ledger.Account, line *wire.ReportLine) {
	was := a.Total(line.Link).Long
	wait := raiseWait
	if line.Urgent {
		wait = 0
	}
	if line.Long.Raised > was.Raised && !l.withholds(s.node) && l.doWithin(ledger.Op{Allow: &ledger.Transfer{Caller: s.caller, Link: line.Link, Total: line.Long.Raised}}, wait) {
		l.mention(t.holder(s), false)
	}
	if line.Long.Lowered > was.Lowered {
		l.doWithin(ledger.Op{Forgo: &ledger.Transfer{Caller: s.caller, Link: line.Link, Total: line.Long.Lowered}}, returnWait)
	}
}

// needsRenewal reports whether a term would move either of an account's deadlines, on either clock, by enough to be worth an operation.
func (l *leader) needsRenewal(a *ledger.Account, term ledger.Term) bool {
	if term.Short == 0 && a.Shrinks() {
		return true
	}
	moves := func(d ledger.Deadline, length time.Duration) bool { // A leader with a fast clock may have set its horizon.
		return max(term.Now.Add(length).Sub(d.Horizon), l.stopwatch()+length-d.Stopwatch) >= l.plan.Renewal()/2
	}
	return moves(a.Deadline, term.Length) || term.Short > 0 && moves(a.Soon, term.Short)
}

// shrink frees all but the allowances of an edge that has let its short deadline pass.
func (l *leader) shrink(s *session, a *ledger.Account) {
	if !a.Open || !a.Shrinks() || !l.passed(a.Soon) {
		return
	}
	l.tick()
	if l.do(ledger.Op{Shrink: &ledger.Reclaim{Node: s.node, Horizon: a.Soon.Horizon, Now: l.site.Clock.Earliest()}}) {
		l.site.Env.Note("reclaiming all but a silent edge's long allowance", "steward", l.name.Steward, "holder", s.node)
		l.loseTouch(s)
	}
}
