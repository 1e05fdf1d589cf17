package steward

import (
	"testing"
	"time"

	"headroom/internal/core/exchange"
	"headroom/internal/core/ledger"
	"headroom/internal/core/wire"
)

// An edge counts what the stopwatch has left, so it could admit nothing once that ran out, whatever the calendar says.
func TestADeadlineThatAFastLeaderSetIsStillRenewedByTheStopwatch(t *testing.T) {
	o, end := newOffice(t), new(exchange.End)
	first, l := o.join(0, end), o.steward.leader
	fast := l.horizon(0)
	fast.Now = fast.Now.Add(time.Hour)
	l.do(ledger.Op{Renew: &ledger.Renew{Caller: l.sessions[0].caller, Term: fast}})
	o.pass(2 * o.site.Plan.Renewal())

	o.steward.Receive(0, &wire.Report{Epoch: first.Epoch, Run: first.Run, Pos: 1, Header: end.Next(o.now.Mono, true)})
	o.pass(2 * renewalWait)
	a := o.steward.committed.Account(0)
	if left := a.Deadline.Stopwatch - l.stopwatch(); a.Deadline.Horizon != fast.Now.Add(fast.Length) || left < fast.Length-time.Second {
		t.Errorf("just after a renewal the stopwatch has %v left of %v, and the horizon is %v", left, fast.Length, a.Deadline.Horizon)
	}
}
