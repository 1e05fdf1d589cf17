package quota

import (
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// After a reboot, a run may spend the quota in a trusted log before a steward has checked it in, but only until the lease that
// the steward last gave. An operator's word that the machine is off counts from then on. The limit ends at each steward
// with that one's check-in. To confirm, to renew and to declare are all to spend. verify/model/alone.pml has these rules.

// lease is an account's. The zero lease has ended.
type lease struct {
	until unit.Time
	clock *clock.Clock
}

func (l lease) lasts() bool { return l.until != 0 && l.clock.Now() < l.until }

// Spendable reports whether the share's quota is known to be the edge's.
func (s *Share) Spendable() bool { return s.account != nil && s.account.spendable() }

func (a *account) spendable() bool { return a.checkedIn || a.rejoins || a.lease.lasts() }

// hearLease takes that of a statement which is the latest, and so was made after the edge asked.
func (q *Accounts) hearLease(a *account, m *wire.Statement) {
	if m.Leased > 0 {
		ends := max(a.promise.checkInAt, a.end.AskedAt()).Add(clock.Least(unit.Mono(m.Leased)))
		a.lease = lease{max(a.lease.until, q.clock.Now().Add(ends.Sub(q.clock.Mono()))), q.clock}
	}
}

// keptAccounts are those that an earlier run has left in the log.
type keptAccounts struct {
	parts record.Accounts
	run   unit.RunID
}

// KeepAccounts lets the run spend an earlier one's quota, once a stopwatch has measured the time between them.
func (q *Accounts) KeepAccounts(parts record.Accounts, of unit.RunID) {
	q.kept = keptAccounts{parts, of}
}

// Unmeasured reports whether the run has kept quota that it cannot spend for want of that measure.
func (q *Accounts) Unmeasured() bool {
	return q.kept.parts != nil && q.unchecked() != nil && !q.clock.DownLongerThan(q.plan.Lease)
}

// takeUpKept brings every deadline forward by as much as the edge's time may be behind the one that they were stated in.
func (q *Accounts) takeUpKept() {
	behind, measured := q.clock.Behind()
	if !measured {
		return
	}
	kept := q.kept
	q.kept = keptAccounts{}
	for _, a := range q.accounts {
		logged := disk.Boot{Marks: kept.parts}
		m := trail.Recall[markedAccount](logged, a.markKey())
		if a.checkedIn || m.Of.Group != a.Group || m.Of.Run != kept.run || a.epoch != 0 && a.epoch != m.Of.Epoch {
			continue
		}
		for _, t := range []*unit.Time{&m.Lease, &m.Horizon, &m.Soon} {
			if *t != 0 {
				*t = t.Add(-behind)
			}
		}
		if m.Lease > q.clock.Now() {
			q.resumeAccount(a, m, logged)
			q.goOnUnchecked(a)
		}
	}
}

// goOnUnchecked is for an account that has been resumed within its lease. Its steward has had the time to answer.
func (q *Accounts) goOnUnchecked(a *account) {
	if a.heard == nil {
		a.end.GiveUp()
	}
	q.restate(a)
	q.CoverChanged = true
	q.touchAll()
}

// followLease voids the quota of an account whose lease has ended before its check-in, and returns when that will be.
func (q *Accounts) followLease(a *account) unit.Mono {
	switch {
	case a.checkedIn || a.lease.until == 0:
		return unit.Never
	case a.lease.lasts():
		return q.clock.At(a.lease.until)
	}
	q.env.Note("the lease has ended with no check-in, so nothing is admitted or renewed on this steward's links", "steward", q.name(a))
	a.enter(a.epoch)
	a.wake, a.stocked, q.CoverChanged = 0, false, true
	q.touchAll()
	return unit.Never
}

// spendsUntil is when the first lease ends of those that the run goes by, or zero if it goes by none.
func (q *Accounts) spendsUntil() (until unit.Time) {
	for _, a := range q.accounts {
		if !a.checkedIn && a.lease.lasts() && (until == 0 || a.lease.until < until) {
			until = a.lease.until
		}
	}
	return until
}

// LeaseLeft is how long the disk that wrote some accounts may still spend them. The clock must count on from that log.
func LeaseLeft(parts record.Accounts, c *clock.Clock, p *plan.Plan) (left time.Duration) {
	most := p.LongestLease()
	for key := range parts {
		if key.Kind != disk.Account {
			continue
		}
		if until := trail.Recall[markedAccount](disk.Boot{Marks: parts}, key).Lease; until != 0 {
			left = max(left, c.Count().Leaps().Delay(until.Add(-most), until, most).Sub(c.Earliest()))
		}
	}
	return left
}

// hearFenceLeases notes by when the disks of the fenced incarnations will surely have stopped spending.
func (q *Accounts) hearFenceLeases(a *account, told []wire.Fence) {
	for _, f := range told {
		slowest := f.Leased - clock.Least(unit.Mono(f.Leased))
		ends := q.clock.Mono().Add(f.Leased + slowest)
		if a.fences.leases == nil {
			a.fences.leases = map[unit.IncarnationID]unit.Mono{}
		}
		if known, ok := a.fences.leases[f.Name]; !ok || ends < known {
			a.fences.leases[f.Name] = ends
		}
	}
}
