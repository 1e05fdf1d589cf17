package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A tombstone keeps an operator's word that its disk was put back, and repeats it in every answer to a leader.
//
// The invariant is that the word is committed before it is out of every leader's hearing:
//  1. A voter that has given it is removed only after that.
//  2. A leader goes on asking the voters that have left, for as long as the machine would count their word.
//  3. A node that gives it with an offer joins only after that, since its new replica replaces the tombstone.

const askFormerEvery = time.Second

// declaredEnd is what a tombstone tells of the log that it has replaced.
func (s *slot) declaredEnd() uint64 {
	if !s.putBack {
		return 0
	}
	return s.putBackTo
}

func (g *Group) sawSaved(node unit.NodeID, index uint64) {
	g.savedBy[node] = max(g.savedBy[node], index)
}

// disown tells the machine of one declaration. If this process has seen the node save more than its
// declared log held, that disk went back while this one ran on.
func (g *Group) disown(node unit.NodeID, logEnd uint64) (committed bool) {
	return g.machine.Disown(node, logEnd != 0 && logEnd < g.savedBy[node])
}

// passOnDeclarations tells the machine of the disks that were declared put back, and reports whether it has committed them all.
func (r *repairer) passOnDeclarations() (committed bool) {
	for _, f := range r.l.followers {
		if f.putBack && slices.Contains(r.g.roster.Voters, f.id) {
			if committed := r.g.disown(f.id.Node(), f.putBackTo); !committed {
				return false
			}
		}
	}
	return r.disowned == 0 || r.g.disown(r.disowned.Node(), r.disownedTo)
}

// offered takes the first node that accepts an invitation.
func (r *repairer) offered(m *wire.RaftOffer) {
	switch id := m.Route.From; {
	case r.changing || r.disowned != 0 || !slices.Contains(r.invited, id.Node()):
	case m.PutBack:
		r.disowned, r.disownedTo, r.l.repairAt = id, m.PutBackTo, r.g.host.now
	default:
		r.propose(pb.ConfChangeAddLearnerNode, id)
	}
}

// askFormerVoters asks what has become of their disks.
func (l *leadership) askFormerVoters() {
	g, h := l.g, l.g.host
	if !l.announced || h.now < l.askFormerAt {
		return
	}
	l.askFormerAt = h.now.Add(askFormerEvery)
	for _, node := range g.machine.Believed() {
		if !slices.Contains(g.Voters(), node) && h.node(node).State != plan.Retired {
			h.Env.Send(node, &wire.RaftCanvass{Route: g.route(anyReplicaOn(node))})
		}
	}
}

// formerVoterTestified takes the answer to that. The question is repeated until it has taken effect.
func (l *leadership) formerVoterTestified(m *wire.RaftTestimony) {
	if node := m.Route.From.Node(); m.PutBack && l.announced && !slices.Contains(l.g.Voters(), node) {
		l.g.disown(node, m.PutBackTo)
	}
}
