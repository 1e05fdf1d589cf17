package steward

import (
	"testing"
	"time"

	"headroom/internal/core/exchange"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// council is an office with followers.
type council struct{ *office }

func (council) Voters() []unit.NodeID { return []unit.NodeID{0, 1, 2} }

// newCouncil leads in term 2.
func newCouncil(t *testing.T, features plan.Features) *office {
	o := newOffice(t)
	o.site.Plan.Features = features
	o.steward = New(o.site, council{o})
	o.steward.Lead(2)
	o.pass(time.Millisecond)
	return o
}

func TestAnAnswerDoesNotWaitForTheRenewalThatRidesOnIt(t *testing.T) {
	const edge = 5
	o, end := newCouncil(t, plan.FrontDoorFeatures), new(exchange.End)
	first, period := o.join(edge, end), o.site.Plan.Renewal()
	report := func(urgent bool) {
		o.steward.Receive(edge, &wire.Report{Epoch: first.Epoch, Run: first.Run, Pos: 1, Term: 2, Header: end.Next(o.now.Mono, urgent)})
	}
	report(false)
	o.pass(period * 6 / 10)
	o.statement(edge)
	o.stalled = true
	report(true)
	o.pass(time.Millisecond)
	if m := o.statement(edge); m == nil || m.Horizon != first.Horizon {
		t.Fatalf("before the commit, the answer is %+v", m)
	}
	o.stalled = false
	o.pass(period * 4 / 10)
	if m := o.statement(edge); m == nil || m.Horizon <= first.Horizon {
		t.Fatalf("a period after its last horizon, the edge has been told %+v", m)
	}
}

func TestARecallDoesNotWaitForARenewalsCompany(t *testing.T) {
	const edge = 5
	o, end := newCouncil(t, plan.FrontDoorFeatures), new(exchange.End)
	first, l := o.join(edge, end), o.steward.leader
	o.pass(o.site.Plan.Renewal())
	o.statement(edge)
	o.steward.Receive(edge, &wire.Report{Epoch: first.Epoch, Run: first.Run, Pos: 1, Routine: true, Header: end.Next(o.now.Mono, true)})
	l.mention(l.allocation(0).holder(l.session(edge)), true)
	if o.pass(time.Millisecond); o.statement(edge) == nil {
		t.Fatal("the recall is still held")
	}
}

func TestAGrantFloatsOnlyIfEveryUncommittedOperationLetsIt(t *testing.T) {
	const edge = 5
	for name, c := range map[string]struct {
		features plan.Features
		term     unit.Term
		pending  ledger.Op
		floats   bool
	}{
		"behind a tick":             {plan.FrontDoorFeatures, 2, ledger.Op{Tick: new(time.Second)}, true},
		"behind a lower capacity":   {plan.FrontDoorFeatures, 2, ledger.Op{Adopt: &ledger.Adopt{Plan: plan.Rank{Version: 2}, Links: []ledger.Setting{{Capacity: unit.Tbps - 1}}}}, false},
		"to an edge in an old term": {plan.FrontDoorFeatures, 1, ledger.Op{Tick: new(time.Second)}, false},
		"before an upgrade's end":   {plan.BaseFeatures, 2, ledger.Op{Tick: new(time.Second)}, false},
	} {
		o, end := newCouncil(t, c.features), new(exchange.End)
		first, l := o.join(edge, end), o.steward.leader
		o.steward.Receive(edge, &wire.Report{Epoch: first.Epoch, Run: first.Run, Pos: 1, Term: c.term, Header: end.Next(o.now.Mono, false)})
		grant := func() *wire.Statement {
			s, link := l.session(edge), l.allocation(0)
			l.grant(s, link, unit.Mbps)
			l.mention(link.holder(s), false)
			o.pass(time.Millisecond)
			return o.statement(edge)
		}
		grant()
		o.stalled = true
		if !l.do(c.pending) {
			t.Fatalf("%s: the operation was refused", name)
		}
		if m := grant(); (m != nil) != c.floats {
			t.Errorf("%s: the edge was told %+v", name, m)
		}
	}
}
