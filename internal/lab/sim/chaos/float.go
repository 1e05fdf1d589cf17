package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/ledger"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// loseFloat stops a leader just before it replicates a grant that it has floated, and then strikes the edge that has that grant.
func (t *trial) loseFloat() bool {
	s := t.anySteward()
	id, _, led := t.Leader(s)
	if !led || !t.Machines[id].Running() || len(t.voters(s)) < 2 {
		return false
	}
	leader, edge := t.Machines[id], unit.NodeID(0)
	leader.SetTrap(&world.Trap{
		When: func(sent wire.Message) (floated bool) {
			edge, floated = floatedTo(sent)
			return floated && !t.calm && t.Now() >= t.lullUntil
		},
		Then: func() {
			t.Logf("n%d loses a grant that it has floated to n%d", id, edge)
			t.takeDown(leader, t.spell())
			t.spendSlack(t.Serving(edge))
			t.later(t.between(time.Millisecond, 100*time.Millisecond), func() { t.keepFromReporting(t.Serving(edge)) })
		},
	})
	t.drizzle(s)
	return true
}

// floatedTo returns an edge to which a message's entries have floated a grant.
func floatedTo(sent wire.Message) (_ unit.NodeID, found bool) {
	for _, part := range wire.Parts(sent) {
		m, isRaft := part.(*wire.Raft)
		if !isRaft {
			continue
		}
		for _, e := range m.Entries {
			if e.Change || len(e.Data) == 0 {
				continue
			}
			ops, _ := ledger.Decode(e.Data[1:])
			if i := slices.IndexFunc(ops, func(op ledger.Op) bool { return op.Grant != nil && op.Grant.Floats }); i >= 0 {
				return ops[i].Grant.Caller.Node, true
			}
		}
	}
	return 0, false
}

// drizzle has a steward's edges spend their slack again and again, so that its grants become small enough to float.
func (t *trial) drizzle(s unit.StewardID) {
	for range 12 {
		t.later(t.between(time.Millisecond, 300*time.Millisecond), func() {
			if edge := t.anyEdge(); t.serves(s, edge) {
				t.spendSlack(t.Serving(edge))
			}
		})
	}
}

// spendSlack asks an edge for all of its slack on each link.
func (t *trial) spendSlack(m *world.Machine) {
	if !m.Running() || t.quiet {
		return
	}
	for _, account := range t.Check.View(m).Accounts {
		for _, share := range account.Links {
			if slack := share.Quota - share.Used; slack > 0 {
				t.send(m, request{Op: call.Reserve, ID: t.drawID(), Links: []string{t.Plan().Links[share.Link].Name}, Rate: slack, TTL: t.drawTTL()})
			}
		}
	}
}

// keepFromReporting keeps an edge from telling the next leader what it holds.
func (t *trial) keepFromReporting(m *world.Machine) {
	switch sequel := t.rand.IntN(5); {
	case t.Now() < t.lullUntil:
	case sequel == 0:
		t.later(t.spell(), t.isolate(m.ID))
	case sequel == 1:
		t.stopThen(m, func() {})
	case sequel == 2 && t.focus != trusted && t.mayLoseDisks(m):
		t.takeDown(m, t.moment())
		t.wipeDisk(m)
		t.later(t.between(500*time.Millisecond, 3*time.Second), func() { t.endFenceOf(m.ID) })
	default:
		t.takeDown(m, pick(t.rand, t.moment(), t.spell()))
	}
}
