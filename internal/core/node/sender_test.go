package node

import (
	"slices"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestOnlyAStewardMachineIsHeededAboutOthers(t *testing.T) {
	const machine, edge, unknown unit.NodeID = 1, 2, 3
	n := &Node{plan: &plan.Plan{MachinesOnly: true, Stewards: make([]plan.Steward, 1), Nodes: []plan.Node{{}, {StewardMachine: true}, {}}}}
	for _, m := range []wire.Message{
		new(wire.NewPlan), new(wire.Raft), new(wire.RaftInvite), new(wire.RaftMembers), new(wire.Statement), new(wire.Register), new(wire.FounderBid),
		&wire.RaftCanvass{Bar: wire.Bar{Term: 9}}, &wire.Unreached{Edge: 0}, &wire.Redirect{Leader: edge},
	} {
		if n.heed(machine, m) == nil || n.heed(edge, m) != nil || n.heed(unknown, m) != nil {
			t.Errorf("a %T is heeded from the wrong senders", m)
		}
	}
}

// A message that edges must send, but that nobody has listed, would be dropped only in networks with steward machines.
func TestEveryKindOfMessageIsEitherAnEdgesOrAStewards(t *testing.T) {
	n := &Node{plan: &plan.Plan{MachinesOnly: true, Nodes: []plan.Node{{StewardMachine: true}, {}}}}
	for _, body := range wire.Bodies() {
		switch m := body.(type) {
		case *wire.Standing, *wire.Statement, *wire.Register, *wire.BackupsListed, *wire.Paired, *wire.FounderBid, *wire.FounderChosen, *wire.Alive:
		case *wire.Raft, *wire.RaftProbe, *wire.RaftProbeReply, *wire.RaftMembers, *wire.RaftSuperseded, *wire.RaftUnfounded, *wire.RaftInvite, *wire.RaftOffer:
		case *wire.Receipt, *wire.Sealed, *wire.Chunk, *wire.FormerCopy: // The edge judges these.
		case *wire.Unreached: // An empty one names another node.
		case wire.Message:
			if n.heed(1, m) == nil {
				t.Errorf("list %T in heed if an edge may send it, and otherwise here", m)
			}
		}
	}
}

func TestAFenceWithoutAPermitKeepsNoOtherFromEnding(t *testing.T) {
	n := &Node{plan: &plan.Plan{MachinesOnly: true, Stewards: make([]plan.Steward, 1)}}
	permitted := []unit.IncarnationID{4}
	n.PermitFenceEnd(0, 1, permitted)
	heeded := n.heedReport(1, &wire.Report{EndFences: &wire.FenceEnd{Fences: []unit.IncarnationID{2, 4}}}).EndFences
	if heeded == nil || !slices.Equal(heeded.Fences, permitted) {
		t.Errorf("the order is taken as %+v", heeded)
	}
}
