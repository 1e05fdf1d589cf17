package replica

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// FuzzReceive feeds a running group nonsense that is addressed well enough to get inside it.
// Nonsense from a member may cost the group its data, but stops a node only by a named invariant.
func FuzzReceive(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(seed, wire.Append(nil, &wire.Raft{}))
	}
	f.Fuzz(func(t *testing.T, seed uint64, encoded []byte) {
		defer allowViolation()
		c := newCluster(t, seed, "aabbcc", func(c *cluster) { c.tolerant = true })
		c.run(200 * ms)
		if m, err := wire.Decode(encoded); err == nil {
			c.nodes[0].handle(func() { c.nodes[0].host.Receive(1, m) })
		}
		for range 300 {
			n, from := c.nodes[c.rand.IntN(len(c.nodes))], unit.NodeID(c.rand.IntN(len(c.nodes)+1))
			if s := n.host.slot(0); s.group != nil {
				m := nonsense{c.rand, s.group}.message(from)
				n.handle(func() { n.host.Receive(from, m) })
			}
			if c.run(c.upTo(5 * ms)); c.rand.IntN(100) == 0 {
				n.crash()
				n.start()
			}
		}
	})
}

// FuzzReplay opens a log with one frame replaced.
func FuzzReplay(f *testing.F) {
	frames := running(f, 1, "a").nodes[0].frames[:4]
	for i := range frames {
		f.Add(uint8(i), frames[(i+1)%len(frames)].Data)
	}
	f.Fuzz(func(t *testing.T, at uint8, data []byte) {
		defer allowViolation()
		spoilt := append([]disk.Frame(nil), frames...)
		spoilt[int(at)%len(spoilt)].Data = data
		if _, err := replay(spoilt); errors.Is(err, codec.ErrUnknown) {
			return // The node does not start on a later version's log.
		}
		c := newCluster(t, 1, "a", func(c *cluster) { c.nodes[0].frames, c.tolerant = spoilt, true })
		c.run(100 * ms)
		if _, err := replay(spoilt); err != nil {
			c.wantDiscard(0, "damaged")
		}
	})
}

func allowViolation() {
	if r := recover(); r != nil {
		if _, named := r.(invariant.BrokenError); !named {
			panic(r)
		}
	}
}

// nonsense draws messages whose values lie near a replica's own, or at the extremes.
type nonsense struct {
	*rand.Rand
	g *Group
}

func (r nonsense) near(n uint64) uint64 {
	return []uint64{n, n, n, n, n + 1, n - 1, n + 2, n - 5, 0, math.MaxUint64}[r.IntN(10)]
}

func (r nonsense) term() unit.Term { return unit.Term(r.near(uint64(r.g.Term()))) }

func (r nonsense) entry() wire.EntryID {
	last := r.g.store.log.last()
	return wire.EntryID{Term: unit.Term(r.near(uint64(last.Term))), Index: r.near(last.Index)}
}

func (r nonsense) roster() (out wire.Roster) {
	out.Index = r.near(r.g.roster.Index)
	for _, id := range members(r.g.roster) {
		switch r.IntN(20) {
		case 0:
			out.Learners = append(out.Learners, id)
		case 1:
			out.Voters = append(out.Voters, wire.ReplicaID(r.near(uint64(id))))
		default:
			out.Voters = append(out.Voters, id)
		}
	}
	return out
}

func (r nonsense) settled() wire.Settled { return wire.Settled{Entry: r.entry(), Roster: r.roster()} }

func (r nonsense) notice(route wire.Route) wire.Message {
	var nonce uint64
	if r.g.probe != nil {
		nonce = r.g.probe.nonce
	}
	all := []wire.Message{
		&wire.RaftMembers{Route: route, Settled: r.settled()},
		&wire.RaftSuperseded{Route: route, Latest: wire.Incarnation(r.near(uint64(r.g.incarnation())))},
		&wire.RaftGone{Route: route, Settled: r.settled()},
		&wire.RaftUnfounded{Route: route, Nonce: nonce},
		&wire.RaftCanvass{Route: route, Bar: wire.Bar{Term: r.term()}},
		&wire.RaftTestimony{Route: route, Nonce: nonce, Settled: r.settled(), Bar: wire.Bar{Term: r.term()}},
	}
	return all[r.IntN(len(all))]
}

func (r nonsense) message(from unit.NodeID) wire.Message {
	route := wire.Route{From: wire.NewReplicaID(from, r.near(founderNumber)), To: r.g.id}
	switch r.IntN(30) {
	case 0:
		return &wire.RaftProbe{Route: route, Incarnation: incarnationOf(r.g.store.recovery.Incarnations, route.From), Jump: r.term()}
	case 1:
		m := &wire.RaftProbeReply{Route: route, Incarnation: incarnationOf(r.g.store.recovery.Incarnations, route.From), Term: r.term(), Last: r.entry(), Settled: r.settled(), Pending: []wire.Roster{r.roster()}}
		if r.g.probe != nil {
			m.Nonce = r.g.probe.nonce
		}
		return m
	case 2:
		return r.notice(route)
	case 3:
		return &wire.RaftInvite{Route: route, Settled: r.settled()}
	case 4:
		return &wire.RaftOffer{Route: route}
	}
	m := &wire.Raft{
		Route: route, Type: uint8(r.IntN(25)), Term: r.term(), Entry: r.entry(), Commit: r.entry().Index, Reject: r.IntN(2) == 0,
		Incarnation: wire.Incarnation(r.near(uint64(incarnationOf(r.g.store.recovery.Incarnations, route.From)))),
		Hint:        r.entry().Index, Roster: r.roster().Index, Fitness: uint8(r.IntN(5)), VoteNonce: r.g.election.voteNonce,
	}
	for range r.IntN(3) {
		change, _ := proto.Marshal(&pb.ConfChange{Type: pb.ConfChangeType(r.IntN(5)).Enum(), NodeId: new(r.near(uint64(r.g.id)))})
		m.Entries = append(m.Entries, wire.RaftEntry{Term: r.term(), Change: r.IntN(2) == 0, Data: change[r.IntN(2):]})
	}
	if r.IntN(2) == 0 {
		m.Snapshot = &wire.RaftSnapshot{Last: r.entry(), Roster: r.roster(), State: make([]byte, 16)}
	}
	return m
}
