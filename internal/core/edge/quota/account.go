package quota

import (
	"slices"
	"time"

	"headroom/internal/core/edge/contact"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/exchange"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// maxOutbox stops reports from piling up behind a stalled disk.
const maxOutbox = 16

// account is this edge's standing with one steward. A run's check-in fetches it from the ledger, which from then on
// ignores earlier runs. The boot mark keeps it for the run's next process, and a trusted disk's log for the next boot.
type account struct {
	contact.Contact
	shares []*Share

	standing *wire.Standing // This has yet to be answered with a check-in.
	heard    *wire.Standing // This is the last standing that was heard.
	heardAt  unit.Mono

	checkedIn bool
	rejoins   bool // It goes on spending an epoch that a short deadline has ended, until it has checked in again.
	answered  bool // The steward has answered the first report.
	stocked   bool // It has also stated each share that is in use, which may take many pages.
	epoch     unit.Epoch
	horizon   unit.Time
	promise   promise
	soon      shortHorizon
	lease     lease
	mark      accountMark
	log       accountLog
	offering  bool // The run has closed, and the steward has yet to take the offer of its slack.

	outgrown unit.Time // A plan has raised max_ttl, so the horizon will move to at least this time.

	fences    fenceList
	outlook   accountOutlook
	displaced accountDisplaced

	carriedUntil unit.Time // The steward's previous generation has freed nothing before this, if it is known.
	succession   succession

	end     exchange.End
	refill  refillTimer
	lines   exchange.Lines[*Share]
	news    bool // Some share has been mentioned since the last report.
	urgent  bool // Some line that is owed wants an answer.
	renewAt unit.Mono
	wake    unit.Mono

	gate   unit.Position // This frame must be synced before the next message leaves.
	outbox []outgoing
}

type outgoing struct {
	after   unit.Position
	to      unit.NodeID
	message wire.Message
}

// refound moves the account to its steward's new generation, to which it will claim its old quota.
func (a *account) refound(c contact.Contact) {
	for _, s := range a.shares {
		if s.carried = 0; a.checkedIn { // What a log has kept may be freed on an operator's word, before the edge comes to declare it.
			s.carried = s.quota()
		}
		if s.draining {
			s.fitted = wire.Unknown
		}
	}
	*a = account{Contact: c, shares: a.shares, lines: a.lines, carriedUntil: a.keptUntil(), succession: succession{open: true}, outlook: accountOutlook{forecasts: a.outlook.forecasts}}
	a.enter(0)
}

// enter begins an epoch, whose totals start from zero.
func (a *account) enter(epoch unit.Epoch) {
	a.epoch, a.checkedIn, a.horizon, a.lease = epoch, false, 0, lease{}
	a.promise.until, a.promise.lastsTo = 0, 0
	a.fences, a.soon, a.rejoins = fenceList{}, shortHorizon{}, false
	for _, s := range a.shares {
		s.granted, s.returned, s.sent, s.draining, s.gauge = 0, 0, 0, false, policy.Estimator{}
		s.inherits, s.stated, s.overfull, s.bar, s.renewals, s.long = false, false, false, 0, nil, nil
	}
}

// horizonOnItsWay reports whether a steward that answers has yet to follow a raise of max_ttl.
func (a *account) horizonOnItsWay(now unit.Mono) bool {
	return a.horizon < a.outgrown && !a.end.Silent(now)
}

// Flush serves the accounts that are due, and returns when the next will be.
func (q *Accounts) Flush(now unit.Mono) unit.Mono {
	if q.kept.parts != nil {
		q.takeUpKept()
	}
	wake := unit.Never
	for _, a := range q.accounts {
		q.followHorizon(a)
		wake = min(wake, q.followLease(a))
		if now >= a.wake || a.lines.Owed() {
			q.serve(now, a)
		}
		wake = min(wake, a.wake)
	}
	return wake
}

// Saved wakes the accounts whose messages wait for the log.
func (q *Accounts) Saved() {
	for _, a := range q.accounts {
		if len(a.outbox) > 0 {
			a.wake = 0
		}
	}
}

// serve sends what the account has to send.
func (q *Accounts) serve(now unit.Mono, a *account) {
	switch {
	case len(a.outbox) >= maxOutbox:
		a.wake = unit.Never
	case !a.checkedIn:
		a.wake = q.checkIn(now, a)
	default:
		outlookAt := min(q.reviewOutlook(now, a), q.reviewDisplaced(now, a))
		if now >= q.newsAt(a) || a.end.Due(now) || now >= a.renewAt {
			q.report(now, a, false)
		}
		owes := func() bool {
			return a.lines.Owed() && !q.waitsToRide(now, a) && a.end.MayPage() && len(a.outbox) < maxOutbox && !a.offering
		}
		for turn := q.pacer.RareTurn(); owes() && turn.Lasts(); {
			q.report(now, a, true)
		}
		a.wake = min(a.end.Wake(), a.renewAt, q.newsAt(a), outlookAt)
	}
	n := 0
	for ; n < len(a.outbox) && a.outbox[n].after <= q.log.Synced(); n++ {
		q.noteSent(a, a.outbox[n].message)
	}
	if a.epoch != 0 {
		a.restateSome(now)
		q.markAccount(a)
	}
	for _, o := range a.outbox[:n] {
		q.env.Send(o.to, o.message)
	}
	if n > 0 && len(a.outbox) >= maxOutbox {
		a.wake = now
	}
	a.outbox = slices.Delete(a.outbox, 0, n)
}

// noteSent notes the returns in a message that is about to leave.
func (q *Accounts) noteSent(a *account, m wire.Message) {
	r, ok := m.(*wire.Report)
	if !ok || r.Epoch != a.epoch {
		return
	}
	for i := range r.Lines {
		if s := q.shares[r.Lines[i].Link]; s != nil && r.Lines[i].Returned > s.sent {
			s.sent = r.Lines[i].Returned
			a.mark.note(s)
		}
		if s := q.shares[r.Lines[i].Link]; s != nil && s.noteLowering(&r.Lines[i]) {
			a.mark.note(s)
		}
	}
}

func (a *account) post(to unit.NodeID, m wire.Message) {
	a.outbox = append(a.outbox, outgoing{after: a.gate, to: to, message: m})
}

// report sends the account's news. A further page also goes on with a restatement.
func (q *Accounts) report(now unit.Mono, a *account, further bool) {
	q.awaitLog(a)
	r := &wire.Report{Group: a.Group, Epoch: a.epoch, Run: q.head().Run, EndFences: q.fenceOrder(a)}
	last := q.witnessed(a)
	r.Promise, r.Proof = last.Promise, last.PromiseProof
	if a.offering {
		r.Closing = &wire.Closing{Keep: *a.keep(func(s *Share) unit.Kbps { return s.used }), From: q.closing.From, Lasts: q.closing.Lasts}
	}
	r.Pos = max(q.log.Synced(), a.gate) // Synced by the time the report leaves, and is past the releases behind its returns.
	// A renewal that is nearly due rides on an urgent report, which is answered anyway.
	urgent := a.urgent || further || a.displaced.owed && q.displaced.counted
	renew, to := now >= a.renewAt || urgent && now >= a.renewAt.Add(-q.plan.Renewal()/4), a.Leader
	if renew {
		// The spread keeps edges that started together from renewing together.
		period := q.plan.Renewal()
		a.renewAt = now.Add(period - time.Duration(q.rand.Int64N(int64(period/4))))
		r.Routine = !a.news && !a.end.Due(now)
	}
	if a.end.Overdue(now) {
		to = a.Next(q.plan, a.end.Tries(), true)
	}
	if further {
		r.Header = a.end.NextPage(now)
	} else {
		r.Header = a.end.Next(now, renew || urgent)
	}
	if renew || r.Header.Full {
		r.Condition = q.conditionFor(a)
	}
	switch {
	case r.Header.Full:
		r.States = q.edge.LinkStates(a.Group.Steward)
		a.lines.Restate(len(a.shares))
	case renew:
		q.pacer.Spend(work.Cost(len(a.shares)) * work.Glance)
		for _, s := range a.shares {
			if s.used != s.told || s.long.unsettled() {
				s.queueLine()
			}
		}
	}
	r.Lines, r.Outlook = q.takeLines(now, a, r.Header.Full || further), q.takeOutlook(a, r.Header.Full, renew)
	r.Displaced = q.takeDisplaced(now, a, r.Header.Full)
	q.pacer.Spend(work.Cost(1+len(r.Lines)) * exchange.LineCost)
	if renew && len(r.Lines) == 0 {
		a.renewAt = q.commonRenewal(a)
	}
	a.news, a.urgent = false, false
	a.refill.sent(now, r)
	a.post(to, r)
}

func (q *Accounts) takeLines(now unit.Mono, a *account, restating bool) (lines []wire.ReportLine) {
	if restating {
		a.lines.TakeRestated(a.shares, func(s *Share) {
			s.urgent = s.urgent || s.gauge.Asking() // It stands in for reports that were lost, and an ask may have been among them.
			lines = append(lines, q.line(now, s))
		})
	}
	a.lines.TakeNews(func(s *Share) {
		if s.pending && s.account == a {
			lines = append(lines, q.line(now, s))
		}
	})
	return lines
}

// commonRenewal brings an idle account's next renewal forward to one of a few instants that all
// of its steward's edges share. Their renewals then share Raft entries and wake-ups.
func (q *Accounts) commonRenewal(a *account) unit.Mono {
	const instants, phases = 10, 61
	step := q.plan.Renewal() / instants
	phase := step * time.Duration(a.Group.Steward%phases) / phases
	at := q.clock.Now().Add(a.renewAt.Sub(q.clock.Mono()) + phase)
	return a.renewAt.Add(-time.Duration(at) % step)
}

func (q *Accounts) PutOff(m *wire.Statement) {
	if a := q.account(m.Group); a != nil && m.Run == q.head().Run {
		a.end.PutOff(q.clock.Mono(), m.Header)
	}
}

func (q *Accounts) hearStatement(from unit.NodeID, m *wire.Statement) {
	a := q.account(m.Group)
	if a == nil || m.Run != q.head().Run || m.Epoch < a.epoch || m.Epoch == a.epoch && a.rejoins || m.Term < a.Term {
		return
	}
	q.bearWitness(record.Witness{Group: a.Group, Last: m.Witness})
	q.edge.HearLinkStates(m.States)
	if !q.knowsLimit(m.NewestLimit) {
		return
	}
	if m.Epoch > a.epoch {
		a.enter(m.Epoch)
	}
	if !a.checkedIn && (!m.Header.Full || a.promise.checkInAt == 0) { // A horizon is counted from the asking, so only a process that has asked can use one.
		return
	}
	now := q.clock.Mono()
	if a.Follow(from, m.Term, nil) || !a.checkedIn {
		a.end.Restart()
	}
	fresh, answered := a.end.Receive(now, m.Header)
	var refill time.Duration
	if answered {
		refill = a.end.Trip()
	}
	if q.hearHorizon(a, m); fresh {
		q.hearLease(a, m)
		q.hearOutlook(a, m)
	}
	a.wake = 0
	q.pacer.Spend(work.Cost(len(m.Lines)) * work.Change)
	q.hearFences(a, m.Fences)
	moved := q.moved
	for i := range m.Lines {
		l := &m.Lines[i]
		s := q.shares[l.Link]
		if s == nil || s.account != a || l.Returned < 0 || l.Granted < l.Returned {
			continue
		}
		gained := max(0, l.Granted-s.granted)
		if a.checkedIn {
			q.moved += gained
		}
		s.granted, s.returned, s.sent = max(s.granted, l.Granted), max(s.returned, l.Returned), max(s.sent, l.Returned)
		s.takeAllowance(l.Long)
		switch {
		case s.stated:
		case l.Removed:
			s.standInForLimitsAfter(0)
		default:
			s.standInForLimitsAfter(m.NewestLimit)
		}
		s.inherits, s.stated = false, true
		if fresh || gained > 0 { // The line that brings quota is the share's latest, even if its statement is not.
			s.bar = l.Bar
		}
		a.mark.note(s)
		q.Touch(s)
		if fresh {
			s.fitted = s.Capacity
			q.advise(now, s, l, refill)
		}
		if gained > 0 && l.Draining {
			q.declineCopy(s)
		}
	}
	a.refill.heard(now, m, q.moved > moved, &q.refills)
	if m.Header.Full {
		q.rememberLeader(a)
	}
	if !a.checkedIn {
		a.promise.checkInAt = 0
		q.welcome(a)
	}
	unstated := func(s *Share) bool { return !s.stated && !s.Leaving && s.Overdrawn() }
	a.answered = a.answered || answered
	a.stocked = a.stocked || a.answered && !slices.ContainsFunc(a.shares, unstated)
	q.trySettle(a)
	q.CoverChanged = true
}

// standInForLimitsAfter has a link's quota cover the limits that the plan has and the ledger lacks.
func (s *Share) standInForLimitsAfter(newest unit.LinkID) {
	for _, limit := range s.Limits() {
		if limit.Link > newest && !limit.stated {
			limit.inherits = !s.Overdrawn()
		}
	}
}
