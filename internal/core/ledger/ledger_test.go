package ledger

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	capacity unit.Kbps = 1000
	start    unit.Time = 1e18
	reach              = time.Minute
)

func adopt(version plan.Version, c unit.Kbps, awaited ...unit.NodeID) Op {
	a := &Adopt{Plan: plan.Rank{Version: version}, Links: []Setting{{Capacity: c, Awaited: awaited}}}
	if len(awaited) > 0 {
		a.Term = Term{Now: start, Length: reach}
	}
	return Op{Adopt: a}
}

// checkIn is what an edge would send on seeing the account as it stands.
func checkIn(l *Ledger, node unit.NodeID, incarnation unit.IncarnationID, run unit.RunID) Op {
	c := &CheckIn{Node: node, Request: wire.CheckIn{Mark: unit.Mark{Incarnation: incarnation, Run: run}}, Term: Term{Now: start, Length: reach}}
	if a := l.Account(node); a != nil {
		c.Request.SeenEpoch, c.Request.SeenMark = a.Epoch, a.Mark
	}
	return Op{CheckIn: c}
}

func caller(l *Ledger, node unit.NodeID) Caller {
	return Caller{Node: node, Epoch: l.Account(node).Epoch, Run: l.Account(node).Mark.Run}
}

func tick(d time.Duration) Op { return Op{Tick: &d} }

func expect(t *testing.T, l *Ledger, op Op, want bool, why string) {
	t.Helper()
	if got := l.Apply(op); got != want {
		t.Fatalf("%s: applied = %v, want %v", why, got, want)
	}
	if err := l.Audit(); err != nil {
		t.Fatalf("%s: %v", why, err)
	}
}

func expectPool(t *testing.T, l *Ledger, want unit.Kbps) {
	t.Helper()
	if got := l.Link(0).Pool(); got != want {
		t.Fatalf("pool = %d, want %d", got, want)
	}
}

// holding returns a ledger in which node 1, in run 1, holds 600.
func holding(t *testing.T) *Ledger {
	t.Helper()
	l := New()
	expect(t, l, adopt(1, capacity), true, "the first plan")
	expect(t, l, checkIn(l, 1, 1, 1), true, "a first check-in")
	expect(t, l, Op{Grant: &Transfer{Caller: caller(l, 1), Total: 600}}, true, "a grant")
	return l
}

func TestTransfersCountOnce(t *testing.T) {
	l := holding(t)
	c := caller(l, 1)
	expect(t, l, Op{Grant: &Transfer{Caller: c, Total: 600}}, false, "a repeated grant")
	expect(t, l, Op{Grant: &Transfer{Caller: c, Total: 1001}}, false, "a grant beyond the pool")
	expect(t, l, Op{Return: &Transfer{Caller: c, Total: 200}}, true, "a return")
	expect(t, l, Op{Return: &Transfer{Caller: c, Total: 100}}, false, "an overtaken return")
	expect(t, l, Op{Return: &Transfer{Caller: c, Total: 601}}, false, "a return of more than was granted")
	expectPool(t, l, 600)
}

func TestDeadRunIsIgnored(t *testing.T) {
	l := holding(t)
	dead, late := caller(l, 1), checkIn(l, 1, 1, 2)
	expect(t, l, checkIn(l, 1, 1, 3), true, "the live run's check-in")
	expect(t, l, late, false, "a dead run's late check-in")
	expect(t, l, Op{Return: &Transfer{Caller: dead, Total: 600}}, false, "a dead run's return")
	expectPool(t, l, 400)
}

func TestReclaimNeedsBothClocks(t *testing.T) {
	horizon := start.Add(reach)
	due := horizon.Add(Allowance)
	l := holding(t)
	expect(t, l, Op{Reclaim: &Reclaim{Node: 1, Horizon: horizon, Now: due}}, false, "by the wall clock alone")
	l.Apply(tick(reach + Allowance))
	expect(t, l, Op{Reclaim: &Reclaim{Node: 1, Horizon: horizon, Now: due - 1}}, false, "by the stopwatch alone")
	expect(t, l, Op{Reclaim: &Reclaim{Node: 1, Horizon: horizon - 1, Now: due}}, false, "of a horizon since renewed")
	old := caller(l, 1)
	expect(t, l, Op{Reclaim: &Reclaim{Node: 1, Horizon: horizon, Now: due}}, true, "when due")
	expect(t, l, Op{Grant: &Transfer{Caller: old, Total: 700}}, false, "a grant to the ended epoch")
	expectPool(t, l, capacity)
}

func TestLostDiskIsFencedUntilItsHorizon(t *testing.T) {
	l := holding(t)
	expect(t, l, checkIn(l, 1, 2, 2), true, "a new incarnation's check-in")
	if a := l.Account(1); a.Epoch != 2 || a.Total(0).Quota() != 0 || len(l.FencesOf(1)) != 1 {
		t.Fatalf("account = %+v, fences = %v", a, l.FencesOf(1))
	}
	expectPool(t, l, 400)
	due := start.Add(reach + Allowance)
	expect(t, l, Op{Lapse: &Lapse{Node: 1, Now: due}}, false, "by the wall clock alone")
	l.Apply(tick(reach + Allowance))
	expect(t, l, Op{Lapse: &Lapse{Node: 1, Now: due}}, true, "when due")
	expectPool(t, l, capacity)
}

func TestLowerCapacityDrains(t *testing.T) {
	l := holding(t)
	l.Apply(adopt(2, 500))
	c := caller(l, 1)
	if !l.Link(0).Draining() || l.Account(1).Total(0).Quota() != 600 {
		t.Fatalf("link = %+v", l.Link(0))
	}
	expect(t, l, Op{Grant: &Transfer{Caller: c, Total: 601}}, false, "a grant while draining")
	l.Apply(Op{Return: &Transfer{Caller: c, Total: 150}})
	expectPool(t, l, 50)
}

func TestRefoundingWaitsForEveryClaim(t *testing.T) {
	claim := func(l *Ledger, node unit.NodeID, used unit.Kbps, inDoubt bool) {
		op := checkIn(l, node, 1, 1)
		op.CheckIn.Request.Claims, op.CheckIn.Request.InDoubt = []wire.Claim{{Used: used, Quota: used}}, inDoubt
		expect(t, l, op, true, "a claim")
	}
	for inDoubt, want := range map[bool]unit.Kbps{false: 500, true: 0} {
		l := New()
		l.Apply(adopt(7, capacity, 1, 2))
		claim(l, 1, 300, false)
		expectPool(t, l, 0)
		claim(l, 2, 200, inDoubt)
		expectPool(t, l, want)
	}
}

func TestRefoundingKeepsSlackOnlyWithinTheOldHorizon(t *testing.T) {
	for horizon, want := range map[unit.Time]unit.Kbps{start + 1: 400, start: 300} {
		l := New()
		l.Apply(adopt(7, capacity, 1, 2))
		op := checkIn(l, 1, 1, 1)
		op.CheckIn.Request.Claims, op.CheckIn.Request.OldHorizon = []wire.Claim{{Used: 300, Quota: 400}}, horizon
		if l.Apply(op); l.Account(1).Total(0).Quota() != want || l.Link(0).Pool() != 0 {
			t.Fatalf("quota = %d, want %d; link %+v", l.Account(1).Total(0).Quota(), want, l.Link(0))
		}
	}
}
