package ledger

import (
	"slices"
	"testing"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func takeNumber(run unit.RunID, seen unit.RunNumber) Op {
	return Op{TakeNumber: &Numbering{Node: 1, Run: run, Seen: seen}}
}

func numberedCheckIn(l *Ledger, incarnation unit.IncarnationID, run unit.RunID, number unit.RunNumber) Op {
	op := checkIn(l, 1, incarnation, run)
	op.CheckIn.Request.Mark.Number = number
	return op
}

func list(run unit.RunID, change uint32, backup unit.NodeID) Op {
	return Op{List: &Listing{Node: 1, Run: run, List: wire.BackupList{Change: change, Backups: []wire.Listing{{Node: backup}}}}}
}

func TestANumberShutsTheEarlierRunOutAndFencesNothing(t *testing.T) {
	l := holding(t)
	earlier := caller(l, 1)
	earlier.Pos = 40
	op := takeNumber(2, 0)
	op.TakeNumber.Heard = earlier
	expect(t, l, op, true, "a start")
	expect(t, l, Op{Grant: &Transfer{Caller: earlier, Total: 700}}, false, "a grant to the earlier run")
	expect(t, l, Op{Return: &Transfer{Caller: earlier, Total: 100}}, false, "its return")
	expect(t, l, Op{Renew: &Renew{Caller: earlier}}, false, "its renewal")
	expect(t, l, checkIn(l, 1, 1, 1), false, "its check-in")
	if got := l.Account(1).Mark; got != (unit.Mark{Incarnation: 1, Run: 1}.At(40)) {
		t.Errorf("home has heard %+v", got)
	}
	expect(t, l, numberedCheckIn(l, 1, 2, 1), true, "the start's check-in")
	if l.Account(1).Total(0).Quota() != 600 || len(l.Fences) > 0 {
		t.Errorf("the account is %+v, with %d fences", l.Account(1), len(l.Fences))
	}
}

func TestALateRequestForANumberSupersedesNobody(t *testing.T) {
	l := holding(t)
	expect(t, l, takeNumber(3, 0), true, "a start")
	expect(t, l, takeNumber(2, 0), false, "the request of a start that has died")
	expect(t, l, takeNumber(3, 0), false, "a repeat")
	expect(t, l, takeNumber(4, 7), true, "a start that has seen more than home")
	expect(t, l, takeNumber(5, unit.FirstRun(1)), false, "one that has seen a later generation")
	if got := l.Newest(1); got != (wire.Run{Number: 8, ID: 4}) {
		t.Errorf("the newest run is %+v", got)
	}
}

func TestAnyStewardRefusesALowerRunAndFencesAnotherIncarnation(t *testing.T) {
	l := holding(t)
	expect(t, l, numberedCheckIn(l, 1, 5, 5), true, "a run that continues")
	expect(t, l, numberedCheckIn(l, 2, 4, 4), false, "a lower run that broke")
	expect(t, l, numberedCheckIn(l, 2, 7, 7), true, "a run that continues a break of which the steward never heard")
	if l.Link(0).Fenced != 600 {
		t.Errorf("the link reads %+v", l.Link(0))
	}
}

func TestARunningEdgeKeepsItsAccountAndListWhenARefoundedHomeNumbersIt(t *testing.T) {
	l := New()
	l.Apply(adopt(1, capacity, 1))
	expect(t, l, numberedCheckIn(l, 1, 6, 6), true, "its declaration")
	expect(t, l, list(6, 5, 3), true, "its list")
	op := takeNumber(6, 6)
	op.TakeNumber.Generation, op.TakeNumber.Presumed = 9, []wire.Listing{{Node: 4}}
	expect(t, l, op, true, "its new number")
	expect(t, l, list(6, 4, 2), false, "an earlier list of its")
	expect(t, l, Op{Grant: &Transfer{Caller: caller(l, 1), Total: 100}}, true, "a grant")
	if r := l.Register(1); r.Numbered.Number != unit.FirstRun(9) || r.List.Backups[0].Node != 3 {
		t.Errorf("the register is %+v", r)
	}
}

func TestHomeTakesListsInOrderAndOnlyFromTheNewestRun(t *testing.T) {
	l := New()
	expect(t, l, list(1, 1, 2), false, "a list from no known run")
	expect(t, l, takeNumber(1, 0), true, "a start")
	expect(t, l, list(1, 2, 3), true, "its second list")
	expect(t, l, list(1, 1, 2), false, "its first")
	clone := l.Clone()
	expect(t, l, takeNumber(2, 1), true, "the next start")
	expect(t, l, list(1, 3, 4), false, "a list that this start has not read")
	expect(t, l, list(2, 0, 5), true, "its own")
	if got := clone.Register(1).List.Backups; !slices.Equal(got, []wire.Listing{{Node: 3}}) {
		t.Errorf("a clone's list has changed to %+v", got)
	}
}

func TestAnOverdrawnEdgeDeclaresOnlyItsQuota(t *testing.T) {
	for _, horizon := range []unit.Time{start, start + 1} {
		l := New()
		l.Apply(adopt(7, capacity, 1))
		op := checkIn(l, 1, 1, 1)
		op.CheckIn.Request.Claims, op.CheckIn.Request.OldHorizon = []wire.Claim{{Used: 900, Quota: 100}}, horizon
		expect(t, l, op, true, "a declaration")
		expectPool(t, l, 900)
	}
}

func TestARestatementReplacesEvenAVoidLedger(t *testing.T) {
	l, want := New(), holding(t)
	expect(t, l, Op{Refute: &Testimony{Node: 1, Promise: 1}}, true, "a forgotten promise")
	ops, err := Decode(Encode([]Op{{Restate: want}}))
	if err != nil {
		t.Fatal(err)
	}
	if expect(t, l, ops[0], true, "a restatement"); !slices.Equal(l.Snapshot(), want.Snapshot()) {
		t.Fatalf("the ledger is %+v", l)
	}
	expect(t, l, Op{Grant: &Transfer{Caller: caller(l, 1), Total: 700}}, true, "the next operation")
}

func TestHoldersChangeAtACheckInAndInTheOrderOfTheNewestRunsPairings(t *testing.T) {
	const edge, standby unit.NodeID = 1, 9
	own, other, both := wire.HalvesOf(edge, edge), wire.HalvesOf(edge, standby), wire.HalvesOf(edge, edge, standby)
	l := holding(t)
	step := func(op Op, applies bool, what string, holders wire.Halves) {
		t.Helper()
		if expect(t, l, op, applies, what); l.Register(edge).Holders != holders {
			t.Fatalf("after %s the holders are %+v", what, l.Register(edge).Holders)
		}
	}
	pair := func(run unit.RunID, change uint32, holders wire.Halves) Op {
		return Op{Pair: &Pairing{Node: edge, Run: run, Change: change, Holders: holders, From: 70}}
	}
	step(takeNumber(2, 0), true, "a start", own)
	step(pair(2, 1, both), false, "a pairing before its check-in", own)
	step(numberedCheckIn(l, 1, 2, 1), true, "its check-in", own)
	step(pair(2, 3, both), true, "its third pairing", both)
	step(pair(2, 2, own), false, "its second", both)
	if heard := l.Account(edge).Mark.In(l.Account(edge).Mark.Run); heard != 70 {
		t.Errorf("home has heard up to %d, so it could not tell the standby's disk from an older one", heard)
	}
	takeover := takeNumber(3, 1)
	takeover.TakeNumber.On = other
	step(takeover, true, "the standby's number", both)
	step(pair(2, 4, own), false, "the old leader's wish to do without it", both)
	step(numberedCheckIn(l, 1, 3, 2), true, "the standby's check-in", other)
}
