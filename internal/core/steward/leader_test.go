package steward

import (
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/env"
	"headroom/internal/core/exchange"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

const officeEdges = 100

// office is a leading steward with one link. It is also the steward's Raft group and its network.
type office struct {
	env.Env
	t        testing.TB
	steward  *Steward
	site     *Site
	now      unit.Instant
	stalled  bool     // Entries are not committed.
	proposed [][]byte // These entries have yet to be committed.
	entries  int
	longest  time.Duration // For benchmarks: the longest step, by the real clock.
	sent     map[unit.NodeID][]wire.Message
}

func newOffice(t testing.TB) *office {
	p := &plan.Plan{
		Version: 1, MaxTTL: time.Minute, Lease: 80 * time.Second, Nodes: make([]plan.Node, officeEdges),
		Links: []plan.Link{{Name: "link", Capacity: unit.Tbps}}, Stewards: make([]plan.Steward, 1),
	}
	for id := range unit.NodeID(officeEdges) {
		p.Links[0].Sharers = append(p.Links[0].Sharers, id)
	}
	return openOffice(t, p)
}

func openOffice(t testing.TB, p *plan.Plan) *office {
	o := &office{t: t, sent: map[unit.NodeID][]wire.Message{}}
	o.now = unit.Instant{Wall: unit.TimeOf(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)), Mono: unit.Mono(time.Hour)}
	o.site = &Site{Env: o, Pacer: new(work.Pacer), Clock: clock.New(o.now, 0, rand.New(rand.NewPCG(1, 2))), Plan: p}
	o.site.Clock.SetPeers(nil)
	o.steward = New(o.site, o)
	o.steward.Lead(1)
	o.pass(time.Millisecond)
	return o
}

func (*office) ID() unit.StewardID            { return 0 }
func (o *office) Generation() unit.Generation { return o.site.Plan.Stewards[0].Generation }
func (*office) Voters() []unit.NodeID         { return []unit.NodeID{0} }
func (o *office) HeldSince() unit.Mono        { return o.now.Mono }
func (*office) Note(string, ...any)           {}

func (o *office) Committed() wire.EntryID {
	return wire.EntryID{Term: 1, Index: uint64(o.entries - len(o.proposed))}
}
func (o *office) Disband(string) { o.steward.Follow() }

func (o *office) Propose(entry []byte) bool {
	o.proposed, o.entries = append(o.proposed, entry), o.entries+1
	return true
}

func (o *office) Send(to unit.NodeID, m wire.Message) { o.sent[to] = append(o.sent[to], m) }

// pass lets time go by a millisecond at a time. Each entry is committed as soon as it is proposed.
func (o *office) pass(d time.Duration) {
	for range d / time.Millisecond {
		began := time.Now()
		o.site.Pacer.Begin(o.now.Mono)
		o.site.Pacer.Open(false)
		o.steward.Flush()
		o.site.Pacer.Close()
		for ; len(o.proposed) > 0 && !o.stalled; o.proposed = o.proposed[1:] {
			if err := o.steward.Apply(o.proposed[0]); err != nil {
				o.t.Fatal(err)
			}
		}
		o.longest = max(o.longest, time.Since(began))
		o.now = unit.Instant{Wall: o.now.Wall.Add(time.Millisecond), Mono: o.now.Mono.Add(time.Millisecond)}
		o.site.Clock.Advance(o.now)
	}
}

func (o *office) checkIn(edge unit.NodeID) {
	o.steward.Receive(edge, &wire.CheckIn{Mark: unit.Mark{Incarnation: 2, Run: 1}.At(1)})
}

// statement takes the messages sent to an edge, and returns the last statement among them, or nil.
func (o *office) statement(edge unit.NodeID) (last *wire.Statement) {
	for _, m := range o.sent[edge] {
		if s, ok := m.(*wire.Statement); ok {
			last = s
		}
	}
	delete(o.sent, edge)
	return last
}

// join checks an edge in and answers the leader's first statement, which it returns.
func (o *office) join(edge unit.NodeID, end *exchange.End) *wire.Statement {
	o.checkIn(edge)
	o.pass(time.Millisecond)
	first := o.statement(edge)
	if first == nil {
		o.t.Fatal("a check-in was not answered at once")
	}
	end.Receive(o.now.Mono, first.Header)
	o.steward.Receive(edge, &wire.Report{Epoch: first.Epoch, Run: first.Run, Pos: 1, Header: end.Next(o.now.Mono, false)})
	return first
}

func TestAnEdgeHearsOfItsAccountOnlyOnceThatIsCommitted(t *testing.T) {
	o := newOffice(t)
	o.stalled = true
	o.checkIn(1)
	if o.pass(50 * time.Millisecond); o.statement(1) != nil {
		t.Error("the check-in was answered before its commit")
	}
	o.stalled = false
	if o.pass(time.Millisecond); o.statement(1) == nil {
		t.Error("the check-in was not answered after its commit")
	}
}

func TestRenewalsShareAnEntryAndSayHowLongTheyWaited(t *testing.T) {
	o := newOffice(t)
	var ends [2]exchange.End
	first := [2]*wire.Statement{o.join(0, &ends[0]), o.join(1, &ends[1])}
	o.pass(o.site.Plan.Renewal())
	before := o.entries
	for edge := range unit.NodeID(2) {
		o.statement(edge)
		o.steward.Receive(edge, &wire.Report{Epoch: first[edge].Epoch, Run: first[edge].Run, Pos: 1, Header: ends[edge].Next(o.now.Mono, true)})
		o.pass(renewalWait * 3 / 4)
	}
	for edge, waited := range []time.Duration{renewalWait, renewalWait / 4} {
		if s := o.statement(unit.NodeID(edge)); s == nil || s.Horizon <= first[edge].Horizon || s.Header.Deferred != waited {
			t.Errorf("edge %d waited %v, and was told %+v", edge, waited, s)
		}
	}
	if n := o.entries - before; n != 1 {
		t.Errorf("the renewals took %d entries", n)
	}
}

func TestASilentEdgeIsReclaimedSoonAfterItsHorizonAndNotBefore(t *testing.T) {
	o := newOffice(t)
	horizon := o.join(1, new(exchange.End)).Horizon
	if o.pass(horizon.Sub(o.now.Wall)); !o.steward.committed.Account(1).Open {
		t.Fatal("the account was reclaimed before its horizon")
	}
	if o.pass(5 * time.Second); o.steward.committed.Account(1).Open {
		t.Error("the account is still open")
	}
}

func TestAReplicaAppliesNothingOfAFeatureVersionThatItLacks(t *testing.T) {
	o := newOffice(t)
	o.steward.Follow()
	applied, later := o.steward.Applied(), ledger.New()
	later.Features = o.site.Features + 1
	entry := ledger.Encode([]ledger.Op{{Tick: new(time.Hour)}, {Adopt: &ledger.Adopt{Plan: plan.Rank{Version: 2}, Features: later.Features}}})
	if o.steward.Apply(entry) == nil || o.steward.Restore(later.Snapshot()) == nil || o.steward.Applied() != applied {
		t.Error("it went on")
	}
}
