package relay

import (
	"maps"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const edges = 1000

// voters are the steward's members. The first leads, and is the node under test.
var voters = []unit.NodeID{0, 1, 2, 3, 4}

// leader drives a Relay, and records where its messages go.
type leader struct {
	env.Env
	*testing.T
	relay   *Relay
	now     unit.Mono
	silent  unit.NodeID // This follower is not heard, unless it is zero.
	packets int
	ways    map[unit.NodeID]unit.NodeID // by edge: the member that its last message went through
}

func newLeader(t *testing.T, width int) *leader {
	p := &plan.Plan{Nodes: make([]plan.Node, edges), Stewards: make([]plan.Steward, 1), Links: make([]plan.Link, 2)}
	for id := range unit.NodeID(edges) {
		p.Links[id%2].Sharers = append(p.Links[id%2].Sharers, id)
	}
	l := &leader{T: t, now: unit.Mono(time.Hour), ways: map[unit.NodeID]unit.NodeID{}}
	l.relay = New(Config{
		Env: l, Width: width, Now: func() unit.Mono { return l.now },
		Plan: func() *plan.Plan { return p }, Voters: func(unit.StewardID) []unit.NodeID { return voters },
	})
	l.pass(startGrace)
	return l
}

func (l *leader) Send(to unit.NodeID, m wire.Message) {
	l.packets++
	batch, relayed := m.(*wire.Relayed)
	if !relayed {
		l.ways[to] = voters[0]
		return
	}
	for _, item := range batch.Items {
		l.ways[item.Edge] = to
	}
}

func (l *leader) pass(d time.Duration) {
	l.now = l.now.Add(d)
	for _, follower := range voters[1:] {
		if follower != l.silent {
			l.relay.Heard(follower)
		}
	}
	l.relay.Flush()
}

// answer returns the way by which the leader answers an edge that has called by some way.
func (l *leader) answer(edge, via unit.NodeID) unit.NodeID {
	l.relay.Arrived(0, edge, via)
	l.relay.Send(edge, &wire.Statement{})
	l.pass(busyGap)
	return l.ways[edge]
}

// tellAll sends each edge a message, and counts the edges by the way that it took.
func (l *leader) tellAll() map[unit.NodeID]int {
	clear(l.ways)
	for edge := range unit.NodeID(edges) {
		l.relay.Send(edge, &wire.Statement{})
	}
	l.pass(busyGap)
	counts := map[unit.NodeID]int{}
	for _, via := range l.ways {
		counts[via]++
	}
	if len(l.ways) != edges {
		l.Fatalf("only %d edges were sent their message", len(l.ways))
	}
	return counts
}

func TestFollowersShareAWideStewardsEdges(t *testing.T) {
	l := newLeader(t, edges-1)
	counts := l.tellAll()
	if counts[0] != len(voters) || slices.Max(slices.Collect(maps.Values(counts))) > edges*3/10 || l.packets > 20 {
		t.Errorf("%d packets, with edges by member %v", l.packets, counts)
	}
	if counts := newLeader(t, edges).tellAll(); counts[0] != edges {
		t.Errorf("a steward that is not wide relayed: %v", counts)
	}
}

func TestOnlyASilentFollowersEdgesMove(t *testing.T) {
	l := newLeader(t, 1)
	l.tellAll()
	before := maps.Clone(l.ways)
	l.silent = 2
	l.pass(liveWithin)
	l.tellAll()
	for edge, via := range l.ways {
		if via == l.silent || before[edge] != l.silent && via != before[edge] {
			t.Fatalf("edge %d went from member %d to %d", edge, before[edge], via)
		}
	}
}

func TestAFollowerThatStartsLateKeepsItsEdges(t *testing.T) {
	l := newLeader(t, 1)
	l.relay, l.silent = New(l.relay.config), 2
	if l.pass(startGrace / 2); l.tellAll()[l.silent] == 0 {
		t.Error("its edges were moved at once")
	}
	if l.pass(startGrace / 2); l.tellAll()[l.silent] != 0 {
		t.Error("its edges were never moved")
	}
}

func TestAnEdgeThatCannotReachItsFollowerIsAnsweredDirectly(t *testing.T) {
	const edge, calls = 77, 10_000
	l := newLeader(t, 1)
	assigned, lost := l.answer(edge, 0), 0
	if assigned == 0 {
		t.Fatal("the edge was not sent to a follower")
	}
	for range calls { // They take 80 s.
		if l.answer(edge, 0) != 0 {
			lost++
		}
	}
	if lost == 0 || lost > 8 {
		t.Errorf("the follower was tried %d times", lost)
	}
	if via := l.answer(edge, assigned); via != assigned {
		t.Errorf("once the follower could be reached, the answer went by member %d", via)
	}
}

func TestAMessageWaitsOnlyBehindARecentBatch(t *testing.T) {
	for busy, gap := range map[bool]time.Duration{false: batchGap, true: busyGap} {
		l := newLeader(t, 1)
		l.relay.Follow(&wire.Relayed{Busy: busy})
		for i, wait := range []time.Duration{0, gap} {
			l.relay.Forward(77, 1, &wire.Report{})
			if due := l.relay.Flush(); wait > 0 && due != l.now.Add(wait) {
				t.Errorf("busy %v: message %d is due after %v", busy, i, due.Sub(l.now))
			}
			if l.pass(wait); l.packets != i+1 {
				t.Errorf("busy %v: message %d had not left after %v", busy, i, wait)
			}
		}
	}
}

func TestABusyStewardRelaysUntilItIsQuietAgain(t *testing.T) {
	l := newLeader(t, edges)
	for _, phase := range []struct {
		rate              int
		length            time.Duration
		strained, relayed bool
	}{
		{busyRate * 5, 10 * time.Second, false, false},
		{busyRate * 9 / 10, 10 * time.Second, true, false},
		{busyRate * 3, time.Second / 2, true, false},
		{busyRate / 10, 5 * time.Second, true, false},
		{busyRate * 2, 6 * time.Second, true, true},
		{busyRate * 2 / 3, 2 * busyFor, false, true},
		{busyRate / 10, 2 * busyFor, true, false},
	} {
		l.relay.SetStrained(phase.strained)
		for end := l.now.Add(phase.length); l.now < end; l.pass(time.Second / time.Duration(phase.rate)) {
			l.relay.Arrived(0, 1, 0)
		}
		if direct := l.tellAll()[0]; phase.relayed && direct != len(voters) || !phase.relayed && direct != edges {
			t.Errorf("after %+v, %d edges were answered directly", phase, direct)
		}
	}
}
