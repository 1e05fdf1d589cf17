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
	maxUnapplied    = 4096                   // A leader may have proposed so many entries.
	answerEvery     = 250 * time.Millisecond // An idle follower answers heartbeats no more often.
	calmRate        = 10                     // A group that stays below so many entries a second is calm.
	calmAfter       = 2 * time.Second        // It takes this much excess to end calm, and this much rest to regain it.
	liveWithin      = 700 * time.Millisecond // A member that was heard this lately can be counted on.
	quorumEvery     = time.Second            // A leader that hears no majority in one such period resigns.
	changeTimeout   = replaceAfter           // So does one that cannot commit a change of members, since nothing can follow that.
	longestStop     = 8 * time.Second        // A member that has been Unfit for longer is not merely stopping.
	snapshotTimeout = time.Second            // A follower that still answers this long after a snapshot was sent has missed it.
	slowestLine     = 16 << 10               // A snapshot gets the time that it takes at so many bytes a second,
	longestSnapshot = 2 * time.Minute        // but no more than this.

	// proposal starts every proposed entry, so that an empty one differs from the library's own.
	proposal = 1
)

// leadership is what a replica keeps while it leads.
type leadership struct {
	g         *Group
	term      unit.Term
	began     unit.Mono
	announced bool // The machine has been told that it leads.
	unapplied int  // So many proposals are not yet applied.
	followers []*follower
	repairer  repairer

	beatIndex uint64    // The log ended here at the last heartbeat.
	busyUntil unit.Mono // A log that grew at calmRate would catch up with this one then.

	beatAt, quorumAt, repairAt unit.Mono
	consideredAt               unit.Mono // A handover was last considered then.
	askFormerAt                unit.Mono
	handingOver                bool
	abortAt                    unit.Mono // The handover under way is called off then.
	handoverAt                 unit.Mono // The next one may begin then.
}

// follower is another member, as the leader sees it.
type follower struct {
	id           wire.ReplicaID
	heardAt      unit.Mono
	keptUpAt     unit.Mono // It last had the whole log then, or acknowledged more of it.
	snapshotAt   unit.Mono // It was last not waiting for a snapshot then.
	excusedUntil unit.Mono // Its first snapshot may be on its way until then, with every heartbeat behind it.
	match        uint64    // Its log matched up to here at the last heartbeat.
	acked        uint64    // It has acknowledged the log up to here.
	ackedAtBeat  uint64    // It had acknowledged this much at the last heartbeat.
	streaming    bool      // It takes entries as they come.
	answered     bool      // It has answered in this term.
	mayTest      bool      // It has just answered, so the library may test with an empty append where its log ends.
	gone         bool
	putBack      bool   // It is gone because an operator has declared its disk put back.
	putBackTo    uint64 // Its log then ended here, if it has said so.
	fitness      Fitness
	strained     bool
	fitAt        unit.Mono     // It was last not Unfit then.
	sync         time.Duration // The slowest of its last few syncs.
	sentAt       unit.Mono     // The last entries were sent to it then.
}

func newLeadership(g *Group) *leadership {
	now := g.host.now
	l := &leadership{
		g: g, term: g.Term(), began: now, beatIndex: g.store.log.last().Index, busyUntil: now.Add(2 * calmAfter),
		beatAt: now.Add(g.election.tempo().beat), quorumAt: now.Add(g.host.quorumPeriod()), repairAt: unit.Never,
	}
	l.repairer = repairer{g: g, l: l}
	g.election.calm, g.election.lastLeader = false, g.id
	l.listFollowers()
	return l
}

func (l *leadership) listFollowers() {
	now := l.g.host.now
	var followers []*follower
	for _, id := range without(members(l.g.roster), l.g.id) {
		f := l.follower(id)
		if f == nil {
			f = &follower{id: id, heardAt: now, keptUpAt: now, snapshotAt: now, fitAt: now}
		}
		followers = append(followers, f)
	}
	l.followers = followers
}

func (l *leadership) follower(id wire.ReplicaID) *follower {
	if i := slices.IndexFunc(l.followers, func(f *follower) bool { return f.id == id }); i >= 0 {
		return l.followers[i]
	}
	return nil
}

func (l *leadership) live(f *follower) bool {
	return f.answered && !f.gone && l.g.since(f.heardAt) < liveWithin
}

func (l *leadership) caughtUp(f *follower) bool {
	return l.live(f) && f.streaming && l.g.since(f.keptUpAt) < answerEvery && f.match+keptEntries >= l.g.applied
}

// announce runs when the term's first entry is applied, and with it everything from earlier terms.
func (l *leadership) announce() {
	if !l.announced {
		l.announced = true
		l.g.host.Env.Note("leading", "steward", l.g.ID(), "term", l.term)
		l.g.machine.Lead(l.term)
	}
}

func (l *leadership) propose(entry []byte) bool {
	// No entry follows a change of members until it is applied. So whoever holds a later entry
	// knows of the change, and a recovery probe can tell whose acks may have counted.
	if !l.announced || l.repairer.changing || l.unapplied >= maxUnapplied || l.g.raft.Propose(append([]byte{proposal}, entry...)) != nil {
		return false
	}
	l.unapplied++
	l.g.stirred = true
	return true
}

// fromFollower notes an answer, and reports whether the library should see it.
func (l *leadership) fromFollower(m *wire.Raft) bool {
	if m.Term != l.term {
		return true
	}
	f, now := l.follower(m.Route.From), l.g.host.now
	if f == nil || m.Entry.Index > l.g.store.log.last().Index {
		return false
	}
	f.heardAt, f.answered, f.gone, f.fitness, f.sync = now, true, false, min(Fitness(m.Fitness), Unfit), m.Sync
	if f.strained = m.Strained; f.fitness != Unfit {
		f.fitAt = now
	}
	switch {
	case pb.MessageType(m.Type) != pb.MsgAppResp:
	case !m.Reject:
		f.acked = max(f.acked, m.Entry.Index)
		l.g.sawSaved(f.id.Node(), min(f.acked, l.g.applied))
		if l.repairer.premature(f) {
			return false // The follower repeats it after the next heartbeat.
		}
	case m.Entry.Index <= f.acked:
		// The refusal is late, or the follower has been rolled back and will learn so from a heartbeat.
		// The library would send the same entries again at once, for every refusal.
		return false
	}
	f.mayTest = pb.MessageType(m.Type) == pb.MsgHeartbeatResp || m.Reject
	return true
}

// restarted stops counting on a member, which may be about to give up its data.
func (l *leadership) restarted(id wire.ReplicaID) {
	if f := l.follower(id); f != nil {
		f.answered = false
	}
}

// memberGone takes a node's word that it has no such replica. If it never had that one, it may be a machine that
// has been replaced, while the member runs on the new one. So that word counts only once the member has fallen silent.
func (l *leadership) memberGone(m *wire.RaftGone) {
	f := l.follower(m.Route.From)
	if f != nil && (isMember(m.Settled.Roster, f.id) || l.g.since(f.heardAt) >= liveWithin) {
		f.gone, f.putBack, l.repairAt = true, f.putBack || m.PutBack, l.g.host.now
		f.putBackTo = m.PutBackTo
	}
}

// rosterChanged runs when a change of members is applied.
func (l *leadership) rosterChanged(change *pb.ConfChange) {
	g := l.g
	l.repairer.changing, l.beatAt = false, g.host.now // The others should not stay under the old roster for long.
	l.listFollowers()
	if change.GetType() == pb.ConfChangeRemoveNode {
		g.tellMembers(wire.ReplicaID(change.GetNodeId()))
	}
	g.host.Env.Note("members changed", "steward", g.ID(), "voters", g.Voters(), "learners", g.Learners())
}

func (h *Host) quorumPeriod() time.Duration { return max(quorumEvery, h.forbearance(h.strained())) }

func (l *leadership) due() unit.Mono { return min(l.beatAt, l.repairAt, l.diskDue()) }

func (l *leadership) runTimers() {
	g, now := l.g, l.g.host.now
	if now >= l.quorumAt {
		l.quorumAt = now.Add(g.host.quorumPeriod())
		g.stepTimer(pb.MsgCheckQuorum)
		if g.state == Leading && l.repairer.blocked() {
			g.reachTerm(g.Term() + 1)
		}
		if g.state != Leading {
			return
		}
	}
	l.observeProgress()
	if now >= l.beatAt {
		l.heartbeat()
	}
	l.repairAt = unit.Never
	if l.handingOver && now >= l.abortAt {
		l.handingOver = false
		g.raft.TransferLeader(uint64(g.id)) // This is the library's way to call a handover off.
	}
	l.askFormerVoters()
	l.considerHandover()
	if l.announced && !l.repairer.changing && !l.handingOver {
		l.repairer.repair()
	}
}

func (l *leadership) heartbeat() {
	g := l.g
	now, last := g.host.now, g.store.log.last().Index
	earned := time.Duration(last-l.beatIndex) * time.Second / calmRate
	l.busyUntil = min(max(l.busyUntil, now).Add(earned), now.Add(2*calmAfter))
	l.beatIndex, g.election.calm = last, l.busyUntil.Sub(now) < calmAfter
	// Heartbeats lie on a grid, so that one wake-up serves all the groups that this node leads.
	beat := g.election.beat()
	l.beatAt = (now - now%unit.Mono(beat)).Add(beat)
	g.stepTimer(pb.MsgBeat)
}

func (l *leadership) observeProgress() {
	g, now := l.g, l.g.host.now
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		f := l.follower(wire.ReplicaID(id))
		if f == nil {
			return
		}
		if pr.Match > f.match || pr.Match >= g.applied {
			f.keptUpAt = now
		}
		if pr.State != tracker.StateSnapshot {
			f.snapshotAt = now
		}
		f.match, f.streaming = pr.Match, pr.State == tracker.StateReplicate
		if f.streaming {
			f.excusedUntil = 0
		}
	})
	for _, f := range l.followers {
		if f.heardAt.Sub(f.snapshotAt) > snapshotTimeout {
			f.snapshotAt = now
			g.raft.ReportSnapshot(uint64(f.id), raft.SnapshotFailure)
		}
	}
}

// send sends a leader's message once a frame is saved, unless the follower can do without it.
func (l *leadership) send(frame frameCount, m *wire.Raft) {
	f := l.follower(m.Route.To)
	switch kind := pb.MessageType(m.Type); {
	case f == nil:
		return
	case kind == pb.MsgSnap && f.excusedUntil == 0:
		f.excusedUntil = l.g.host.now.Add(min(time.Duration(len(m.Snapshot.State))*time.Second/slowestLine, longestSnapshot))
	case kind == pb.MsgApp && len(m.Entries) > 0:
		f.sentAt = l.g.host.now
	case kind == pb.MsgApp:
		if !f.mayTest {
			return // It only announces a commit, which the next append or heartbeat does too.
		}
		f.mayTest = false
	case kind == pb.MsgHeartbeat:
		if !l.completeHeartbeat(f, m) {
			return
		}
	}
	l.g.store.sendAfter(frame, m)
}

// completeHeartbeat adds what the follower needs to notice that its log has been rolled back. It reports
// false if appends have done a heartbeat's work: one has just been sent, and the follower keeps taking them.
func (l *leadership) completeHeartbeat(f *follower, m *wire.Raft) bool {
	g := l.g
	progressed := f.acked > f.ackedAtBeat
	f.ackedAtBeat = f.acked
	if progressed && f.streaming && g.since(f.sentAt) < g.election.tempo().beat && g.applied > g.roster.Index+1 {
		return false
	}
	var known bool
	m.Entry, known = g.store.log.id(f.match)
	if !known {
		m.Commit = 0
	}
	// An append that is on its way will be answered instead.
	whole := f.match == g.store.log.last().Index || g.since(f.sentAt) < g.election.tempo().beat/2
	m.Pair = len(g.roster.Voters) == 2 && slices.Contains(g.roster.Voters, f.id)
	m.Quiet = f.streaming && whole && g.since(f.heardAt) < answerEvery
	return true
}
