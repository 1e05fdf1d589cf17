package steward

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/exchange"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// resident has its home at the office, and no link there any more.
const resident unit.NodeID = 1

func newHome(t *testing.T, g unit.Generation) *office {
	t.Helper()
	p := &plan.Plan{
		Version: 1, MaxTTL: time.Minute, Lease: 80 * time.Second, Nodes: make([]plan.Node, 5),
		Links: []plan.Link{{Name: "link", Capacity: unit.Tbps}}, Stewards: []plan.Steward{{Generation: g}},
	}
	p.Nodes[resident] = plan.Node{Home: new(unit.StewardID(0)), Backups: []unit.NodeID{2}, FormerBackups: []unit.NodeID{3, 4}}
	p.Nodes[4].State = plan.Retired
	return openOffice(t, p)
}

// last takes the messages sent to an edge, and returns the last of a type, or nil.
func last[M wire.Message](o *office, edge unit.NodeID) (found M) {
	o.pass(time.Millisecond)
	for _, m := range o.sent[edge] {
		if m, ok := m.(M); ok {
			found = m
		}
	}
	delete(o.sent, edge)
	return found
}

func (o *office) takeNumber(edge unit.NodeID, run unit.RunID, seen unit.RunNumber) *wire.Register {
	o.steward.Receive(edge, &wire.TakeNumber{Run: run, Seen: seen})
	return last[*wire.Register](o, edge)
}

func TestHomeAnswersOnlyWhatItHasCommitted(t *testing.T) {
	o := newHome(t, 0)
	o.stalled = true
	for range 2 {
		if o.takeNumber(resident, 7, 0) != nil {
			t.Fatal("a number was given before its commit")
		}
	}
	o.stalled = false
	for _, r := range []*wire.Register{last[*wire.Register](o, resident), o.takeNumber(resident, 7, 1), o.takeNumber(resident, 8, 0)} {
		if r == nil || r.Newest != (wire.Run{Number: 1, ID: 7}) || r.Forgotten || len(r.Backups) > 0 {
			t.Fatalf("a new edge's register is %+v", r)
		}
	}
	o.stalled = true
	o.steward.Receive(resident, &wire.ListBackups{Run: 7, List: wire.BackupList{Change: 3, Backups: []wire.Listing{{Node: 2}}}})
	if last[*wire.BackupsListed](o, resident) != nil {
		t.Fatal("a list was confirmed before its commit")
	}
	o.stalled = false
	if m := last[*wire.BackupsListed](o, resident); m == nil || m.Change != 3 {
		t.Fatalf("the list was answered with %+v", m)
	}
	if r := o.takeNumber(resident, 8, 1); r.Newest.Number != 2 || !slices.Equal(r.Backups, []wire.Listing{{Node: 2}}) {
		t.Errorf("the next start reads %+v", r)
	}
}

func TestOnlyItsHomeNumbersAnEdge(t *testing.T) {
	if r := newHome(t, 0).takeNumber(2, 7, 0); r != nil {
		t.Errorf("an edge with no home was told %+v", r)
	}
}

func TestAStartReadsThePositionThatOnlyTheLeaderHadHeard(t *testing.T) {
	o, end := newHome(t, 0), new(exchange.End)
	first := o.join(resident, end)
	report := &wire.Report{Epoch: first.Epoch, Run: first.Run, Pos: 9, Header: end.Next(o.now.Mono, false)}
	o.steward.Receive(resident, report)
	if r := o.takeNumber(resident, 7, 0); r.Heard.In(r.Heard.Run) != 9 || o.steward.committed.Account(resident).Mark != r.Heard {
		t.Errorf("the register is %+v", r)
	}
	o.steward.Receive(resident, report)
	if s := last[*wire.Standing](o, resident); s == nil || s.Newest.ID != 7 {
		t.Errorf("the earlier run's report was answered with %+v", s)
	}
	if o.checkIn(resident); last[*wire.Statement](o, resident) != nil {
		t.Error("its repeated check-in was welcomed")
	}
}

func TestARefoundedHomeHasForgottenAnEdgeUntilItChecksIn(t *testing.T) {
	o := newHome(t, 5)
	if o.pass(time.Second); last[*wire.Standing](o, resident) == nil {
		t.Error("home has not announced itself to an edge with no link there")
	}
	var r *wire.Register
	for i := range unit.RunNumber(2) {
		r = o.takeNumber(resident, unit.RunID(7+i), i*unit.FirstRun(5))
		if !r.Forgotten || r.Newest.Number != unit.FirstRun(5)+i || !slices.Equal(r.Backups, []wire.Listing{{Node: 2}, {Node: 3}}) {
			t.Fatalf("start %d reads %+v", i, r)
		}
	}
	o.steward.Receive(resident, &wire.CheckIn{Mark: unit.Mark{Incarnation: 2, Number: r.Newest.Number, Run: r.Newest.ID}.At(1)})
	if r = o.takeNumber(resident, 9, r.Newest.Number); r.Forgotten || r.Heard.Run != 8 {
		t.Errorf("the start after a check-in reads %+v", r)
	}
}

func TestAHomeThatHasLostAPromiseGivesNoNumber(t *testing.T) {
	o := newHome(t, 0)
	o.steward.Receive(resident, &wire.TakeNumber{Run: 7, Promise: 3})
	if r := last[*wire.Register](o, resident); r != nil || !o.steward.committed.Void {
		t.Errorf("it answered %+v", r)
	}
}
