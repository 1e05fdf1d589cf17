package steward

import (
	"time"

	"headroom/internal/core/ledger"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// An edge hears only of a horizon that is committed. A renewal often rides on a request for quota, whose
// answer must not wait for that. So it states the old horizon, and a later statement brings the new one.

// untoldRenewal is a horizon that no statement has had yet.
type untoldRenewal struct {
	number uint64 // It is that of the operation.
	before unit.Time
	tellBy unit.Mono // The next patrol after this sends a statement for it.
}

// renew raises an edge's horizon, if that is at least half a renewal period old.
func (l *leader) renew(s *session, a *ledger.Account, m *wire.Report) {
	op := &ledger.Renew{Caller: s.caller, Term: l.horizon()}
	age := op.Term.Now.Add(op.Term.Length).Sub(a.Deadline.Horizon)
	if age < l.plan.Renewal()/2 {
		return
	}
	l.tick()
	spare := l.plan.Renewal() - age - patrolPeriod // The edge's horizon gets no older than a period.
	asking := !m.Routine && !m.Header.Full
	afloat := a.Mooring == ledger.Afloat && l.float.barrier <= l.done
	op.Untold = asking && afloat && spare > restfulWait && s.untold == nil
	var wait time.Duration
	if op.Untold {
		s.untold, wait = &untoldRenewal{number: l.ahead.Applied + 1, before: a.Deadline.Horizon, tellBy: l.site.Clock.Mono().Add(spare)}, restfulWait
	} else {
		s.untold, wait = nil, renewalWait
	}
	l.doWithin(ledger.Op{Renew: op}, wait)
}

// tellHorizon returns the horizon for a statement that is about to be sent.
func (l *leader) tellHorizon(s *session, a *ledger.Account) unit.Time {
	if r := s.untold; r != nil && r.number > max(l.done, l.ahead.ChangedAt(s.node)) {
		return r.before
	}
	s.untold = nil
	return a.Deadline.Horizon
}

// tellRenewal sends a statement for a horizon that no other has brought in time.
func (l *leader) tellRenewal(now unit.Mono, s *session) {
	if s.inTouch && s.untold != nil && now >= s.untold.tellBy {
		s.routine = true
		l.sendStatement(now, s, false)
		l.await(s)
	}
}
