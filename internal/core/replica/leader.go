package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	answerEvery     = 250 * time.Millisecond // an idle follower answers heartbeats no more often
	calmRate        = 10                     // entries a second; a group that stays below it is calm
	calmAfter       = 2 * time.Second        // of excess before it is busy, and of rest before it is calm again
	liveWithin      = 700 * time.Millisecond // a member heard from this lately can be counted on
	quorumEvery     = time.Second            // a leader that hears no majority in one such period resigns
	snapshotTimeout = time.Second
	handoverTimeout = 300 * time.Millisecond // nothing can be proposed meanwhile
	handoverRetry   = time.Second
	minTenure       = 5 * time.Second // of a leader that is only Busy, so that the office does not bounce
)

// leadership is what a replica keeps while it leads.
type leadership struct {
	term      unit.Term
	began     unit.Mono
	announced bool // to the machine
	unapplied int  // proposals
	peers     []*peer

	beatIndex uint64    // the end of the log at the last heartbeat
	busyUntil unit.Mono // when a log growing at calmRate would have caught up with this one

	beatAt, quorumAt, repairAt unit.Mono
	abortAt                    unit.Mono // of the handover under way, or zero
	handoverAt                 unit.Mono // the earliest for the next one

	changing bool // a change of membership is proposed, and not applied
	search   search
}

// peer is another member, as the leader sees it.
type peer struct {
	id         wire.ReplicaID
	heardAt    unit.Mono
	keptUpAt   unit.Mono // when it last had the whole log, or acknowledged more of it
	snapshotAt unit.Mono // when it was last not waiting for one
	match      uint64    // as of the last heartbeat
	acked      uint64    // the same, as of its last answer
	streaming  bool      // it takes entries as they come
	answered   bool      // in this term
	probe      bool      // it has answered a heartbeat, and the library may test where its log ends
	gone       bool
	fitness    Fitness
	relay
}

func (g *Group) takeOffice() {
	now := g.host.now
	g.office = &leadership{term: g.hard.Term, began: now, beatIndex: g.log.last().Index, busyUntil: now.Add(2 * calmAfter), beatAt: now.Add(heartbeatEvery), quorumAt: now.Add(quorumEvery), repairAt: unit.Never}
	g.calm = false
	g.listPeers()
}

func (g *Group) listPeers() {
	o, now := g.office, g.host.now
	var peers []*peer
	for _, id := range without(members(g.roster), g.id) {
		p := o.peer(id)
		if p == nil {
			p = &peer{id: id, heardAt: now, keptUpAt: now, snapshotAt: now}
		}
		peers = append(peers, p)
	}
	o.peers = peers
}

// follow leaves office, if the replica holds it.
func (g *Group) follow() {
	o := g.office
	if o == nil {
		return
	}
	g.office = nil
	g.heardLeader(false)
	if o.announced {
		g.machine.Follow()
	}
}

func (o *leadership) peer(id wire.ReplicaID) *peer {
	if i := slices.IndexFunc(o.peers, func(p *peer) bool { return p.id == id }); i >= 0 {
		return o.peers[i]
	}
	return nil
}

// wantsProbe tells whether an append without entries is worth sending.
func (o *leadership) wantsProbe(id wire.ReplicaID) bool {
	if o == nil {
		return false
	}
	p := o.peer(id)
	if p == nil || !p.probe {
		return false
	}
	p.probe = false
	return true
}

func (g *Group) live(p *peer) bool { return p.answered && !p.gone && g.since(p.heardAt) < liveWithin }

func (g *Group) fromFollower(m *wire.Raft) {
	if o := g.office; o != nil && m.Term == o.term {
		p := o.peer(m.Route.From)
		if p == nil || m.Entry.Index > g.log.last().Index {
			return
		}
		p.heardAt, p.answered, p.fitness = g.host.now, true, min(Fitness(m.Fitness), Unfit)
		switch {
		case pb.MessageType(m.Type) != pb.MsgAppResp:
		case !m.Reject:
			p.acked = max(p.acked, m.Entry.Index)
			p.acknowledged(p.acked, g.host.now)
		case m.Entry.Index <= p.acked:
			// It is late, or the follower has been rolled back and will learn so from a heartbeat.
			// The library would send the same entries again at once, for every refusal.
			return
		default:
			g.keepNothing()
		}
		p.probe = pb.MessageType(m.Type) == pb.MsgHeartbeatResp || m.Reject
	}
	g.stepPeer(m)
}

// govern runs the leader's timers.
func (g *Group) govern() {
	o, now := g.office, g.host.now
	if now >= o.quorumAt {
		o.quorumAt = now.Add(quorumEvery)
		if g.step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)}); g.office == nil {
			return
		}
	}
	g.observeProgress()
	if now >= o.beatAt {
		g.heartbeat()
	} else if now >= o.lateAt() {
		g.keepNothing()
	}
	o.repairAt = unit.Never
	if o.abortAt != 0 && now >= o.abortAt {
		o.abortAt = 0
		g.raft.TransferLeader(uint64(g.id)) // the library's way to call one off
	}
	if fitness := g.slot.fitness(); fitness == Unfit || fitness == Busy && g.since(o.began) >= minTenure {
		g.handOver(fitness - 1)
	}
	if o.announced && !o.changing && o.abortAt == 0 {
		g.repair()
	}
}

func (g *Group) heartbeat() {
	o, now, last := g.office, g.host.now, g.log.last().Index
	earned := time.Duration(last-o.beatIndex) * time.Second / calmRate
	o.busyUntil = min(max(o.busyUntil, now).Add(earned), now.Add(2*calmAfter))
	o.beatIndex, g.calm = last, o.busyUntil.Sub(now) < calmAfter
	// On a grid, so that one wake-up serves all the groups that this node leads.
	o.beatAt = (now - now%unit.Mono(g.beat())).Add(g.beat())
	g.choosePrompt()
	g.step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
}

func (g *Group) observeProgress() {
	now := g.host.now
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		p := g.office.peer(wire.ReplicaID(id))
		if p == nil {
			return
		}
		if pr.Match > p.match || pr.Match >= g.applied {
			p.keptUpAt = now
		}
		if pr.State != tracker.StateSnapshot {
			p.snapshotAt = now
		}
		p.match, p.streaming = pr.Match, pr.State == tracker.StateReplicate
	})
	for _, p := range g.office.peers {
		if g.since(p.snapshotAt) > snapshotTimeout {
			p.snapshotAt = now
			g.raft.ReportSnapshot(uint64(p.id), raft.SnapshotFailure)
		}
	}
}

// completeHeartbeat adds what the follower needs to notice that its log has been rolled back.
func (g *Group) completeHeartbeat(m *wire.Raft) bool {
	if g.office == nil {
		return false
	}
	p := g.office.peer(m.Route.To)
	if p == nil {
		return false
	}
	var known bool
	if m.Entry, known = g.log.id(p.match); !known {
		m.Commit = 0
	}
	// An append that is on its way will be answered instead.
	whole := p.match == g.log.last().Index || len(p.flights) > 0 && p.waited(g.host.now) < heartbeatEvery/2
	m.Quiet = p.streaming && whole && g.since(p.heardAt) < answerEvery
	return true
}

// handOver passes the office to the fittest voter that keeps up, if it is no worse than a limit.
func (g *Group) handOver(limit Fitness) {
	o, now := g.office, g.host.now
	if now < o.handoverAt {
		return
	}
	var heir *peer
	for _, i := range g.host.Rand.Perm(len(o.peers)) {
		p := o.peers[i]
		if p.fitness <= limit && g.caughtUp(p) && slices.Contains(g.roster.Voters, p.id) && (heir == nil || p.fitness < heir.fitness) {
			heir = p
		}
	}
	if heir != nil {
		o.abortAt, o.handoverAt = now.Add(handoverTimeout), now.Add(handoverRetry)
		g.keepNothing()
		g.raft.TransferLeader(uint64(heir.id))
	}
}

func (g *Group) caughtUp(p *peer) bool {
	return g.live(p) && p.streaming && g.since(p.keptUpAt) < answerEvery && p.match+keptEntries >= g.applied
}
