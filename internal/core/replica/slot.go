package replica

import (
	"errors"
	"slices"
	"time"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// frameCount counts the frames written to one log in this run.
type frameCount uint64

// stallAfter is how long a disk may save nothing before its replica is Unfit.
const stallAfter = time.Second

const (
	founderNumber = 1 // This is the number in every founder's id.
	foundingIndex = 1 // This entry stands for a group's empty machine.
)

// slot is one steward's log on this node. It outlives the replicas that are kept in it.
type slot struct {
	host     *Host
	steward  unit.StewardID
	group    *Group
	dormant  *durable // This replica was found on disk, and waits for the plan to reach its generation, or for the answer to its bid.
	bidding  bidding
	inquiry  inquiry
	lastVote wire.ReplicaID // The replica had voted for this one when it was started. As a rule, that is the last leader.

	used       bool   // The log holds a replica or a tombstone of this generation.
	arrived    bool   // This process found the replica in a folder that is a copy.
	founded    bool   // This process has founded the replica of this generation.
	putBack    bool   // The log holds a tombstone, and an operator has declared the disk put back since its replica last ran.
	putBackTo  uint64 // The declared log ended at this index, if this process found it so on the disk.
	unburied   bool   // The log is damaged, and has no tombstone yet.
	generation unit.Generation
	tombstone  wire.Settled // This is what a discarded replica last knew.
	remains    []byte       // And this is what is kept of its machine.

	knewAtCopy wire.Incarnations // The replica that has arrived knew these before it was set aside.

	written, saved frameCount
	waitingSince   unit.Mono
	syncs          syncTimes
	remorse        remorse
}

// recover takes in the log as it was found at start.
func (s *slot) recover(c disk.Contents, planLost bool) error {
	if len(c.Frames) == 0 && !c.Damaged {
		return nil
	}
	d, err := replay(c.Frames)
	if errors.Is(err, codec.ErrUnknown) {
		return err
	}
	if err != nil {
		s.bury(planLost)
		return nil //nolint:nilerr // an unreadable replica is a lost one, and the node starts without it
	}
	s.used, s.generation = true, d.generation
	if d.id == 0 {
		s.remains = d.snapshot.State
	} else {
		s.dormant = d
	}
	s.judge(d)
	return nil
}

// bury gives up a damaged log, which may have been of any generation that the node knew of.
// If the plan was lost too, the tombstone waits for the next one, and the log stays damaged meanwhile.
func (s *slot) bury(planLost bool) {
	if stewards := s.host.plan.Stewards; int(s.steward) < len(stewards) {
		s.generation = stewards[s.steward].Generation
	}
	s.used, s.unburied = true, planLost
	switch {
	case planLost:
	case s.host.Origin == PutBack:
		s.disown(wire.Settled{})
	default:
		s.discard("its log is damaged", wire.Settled{})
	}
}

// obey drops, starts or founds the replica, as the plan has it.
func (s *slot) obey(st *plan.Steward) {
	if s.generation < st.Generation {
		if s.dormant != nil || s.holdsData() {
			s.discard("the steward was refounded", wire.Settled{})
		}
		s.group, s.used, s.founded, s.putBack, s.generation, s.tombstone = nil, false, false, false, st.Generation, wire.Settled{}
		s.remains = nil
	}
	switch {
	case s.generation > st.Generation:
	case !s.host.plan.HasAuthority(s.host.Self): // No member would hear it, and so none could tell it of its removal.
		if s.dormant != nil || s.holdsData() {
			s.discard("steward machines have taken over", s.known())
		}
	case s.bids():
	case s.dormant != nil:
		d := s.dormant
		s.dormant = nil
		s.start(d, d.recovery.Suspicion == unsuspected && s.host.mark(s.steward) == trail.Matches)
	case s.unfounded(st) && s.host.mayFound(st):
		s.found(st)
	}
}

func (s *slot) unfounded(st *plan.Steward) bool {
	return !s.used && slices.Contains(st.Founders, s.host.Self)
}

func (s *slot) found(st *plan.Steward) {
	empty := wire.RaftSnapshot{Last: wire.EntryID{Term: 1, Index: foundingIndex}, Roster: wire.Roster{Index: foundingIndex}}
	for _, n := range st.Founders {
		empty.Roster.Voters = append(empty.Roster.Voters, wire.NewReplicaID(n, founderNumber))
	}
	var secret proof.Secret
	if st.FoundedAt == plan.FirstFounding {
		secret = s.host.FirstSecret.Derive(uint64(s.steward))
	}
	empty.State = s.firstState(secret)
	id := wire.NewReplicaID(s.host.Self, founderNumber)
	d := &durable{generation: st.Generation, id: id, hard: HardState{Term: 1, Commit: foundingIndex}, snapshot: empty}
	d.log.reset(empty.Last)
	f := &Record{Generation: d.generation, ID: id, Hard: d.hard, Snapshot: &empty, Recovery: &d.recovery}
	s.founded = true
	if s.added(st) {
		s.dormant, d.recovery = d, s.drawBid(id)
		s.write(f)
		return
	}
	refounded := st.Generation > 0 // Otherwise a lost disk may have been set up again from init's files.
	first := refounded && s.foundedFirst()
	if !first {
		d.recovery.Suspicion = unproven
	}
	s.write(f)
	s.start(d, first)
	s.group.vouchedFor = refounded
}

func (s *slot) firstState(secret proof.Secret) []byte {
	if s.host.FirstState == nil {
		return nil
	}
	return s.host.FirstState(s.steward, secret)
}

// foundedFirst reports whether this process made the empty replica, and was running before that was ordered.
// With an order or leave that no other has had, it is then like a member that joins: it needs no probe, and so no more than a majority.
func (s *slot) foundedFirst() bool {
	h := s.host
	return s.founded && h.started != 0 && h.started < h.plan.Stewards[s.steward].FoundedAt
}

// start runs a replica from its log. Unless that is proven, the replica may have forgotten something.
func (s *slot) start(d *durable, proven bool) {
	g := newGroup(s, d)
	s.group, s.lastVote = g, d.hard.Vote
	if proven {
		g.enter(Following)
	} else {
		g.enter(Recovering)
	}
	g.restore(&d.snapshot)
	if proven {
		g.election.begin(false, func(wire.ReplicaID) bool { return true })
	} else {
		g.reincarnate(g.incarnation() + wire.Incarnation(one(s.arrived))*moveLeap)
		s.arrived = false
	}
	g.absorb()
}

func (s *slot) holdsData() bool { return s.group != nil && s.group.state != Blank }

// discard gives up the replica's id and data for good. The tombstone keeps the node from founding
// the group again, and lets it point replicas that are further behind to the later members.
func (s *slot) discard(why string, last wire.Settled) { s.entomb(why, last, nil) }

// disown is discard on an operator's word. The tombstone keeps that word for the group's leader.
func (s *slot) disown(last wire.Settled) {
	s.entomb("an operator has declared that its disk was put back", last, &RecoveryState{Suspicion: declared})
}

func (s *slot) entomb(why string, last wire.Settled, declaration *RecoveryState) {
	s.salvage()
	if s.group != nil {
		s.group.follow()
		s.group.enter(Discarded)
	}
	s.group, s.dormant, s.founded, s.tombstone, s.knewAtCopy = nil, nil, false, last, nil
	s.write(&Record{Generation: s.generation, Snapshot: &wire.RaftSnapshot{Last: last.Entry, Roster: last.Roster, State: s.remains}, Recovery: declaration})
	s.host.relist()
	s.host.Env.Note("replica discarded", "steward", s.steward, "why", why)
}

// write appends a frame to the log. One with a snapshot replaces all before it.
func (s *slot) write(f *Record) {
	if s.written == s.saved {
		s.waitingSince = s.host.now
	}
	s.used, s.unburied, s.putBack = true, false, f.Recovery != nil && f.Recovery.Suspicion == declared
	s.putBackTo = 0
	s.written++
	whole, data := f.Snapshot != nil, codec.Marshal(f)
	if len(data) >= largeFrame {
		s.host.noteFlood()
	}
	s.host.Env.Write(logOf(s.steward), disk.Frame{Base: whole, Trim: whole, Data: data})
}

// latestFrame is the frame that holds the slot's present state. It may not be written yet.
func (s *slot) latestFrame() frameCount {
	if s.group != nil {
		return s.group.store.latestFrame()
	}
	return s.written
}

// fitness is the node's, made worse if it is leaving or its disk has stalled.
func (s *slot) fitness() Fitness {
	if s.host.mustNotLead() || s.host.stalled || s.stalled() {
		return Unfit
	}
	return s.host.fitness
}

func (s *slot) stalled() bool {
	return s.saved < s.written && s.host.now.Sub(s.waitingSince) > stallAfter
}

// mustNotLead reports whether the node is Unfit whatever its disk does.
func (h *Host) mustNotLead() bool { return h.fitness == Unfit || h.node(h.Self).State != plan.Active }

// stalledFor is how long this log has waited for the disk, or another that has stalled.
func (s *slot) stalledFor() (d time.Duration) {
	h := s.host
	if s.saved < s.written {
		d = h.now.Sub(s.waitingSince)
	}
	if h.stalled {
		d = max(d, stallAfter+h.now.Sub(h.stalledAt))
	}
	return d
}

func (s *slot) receive(m wire.RaftMessage) {
	r, st := m.Routing(), &s.host.plan.Stewards[s.steward]
	s.obey(st)
	if s.generation != r.Generation {
		return
	}
	if s.holds(r.To) {
		s.group.receive(s.sift(m)) // That may discard it.
	}
	switch m := m.(type) {
	case *wire.RaftInvite:
		s.invited(m)
	case *wire.RaftCanvass:
		s.answerCanvass(m)
	case *wire.RaftTestimony:
		s.hearBar(m)
	case *wire.Raft, *wire.RaftProbe, *wire.RaftProbeReply, *wire.RaftOffer:
		mayYetFound := (s.bids() || s.unfounded(st) && s.host.hosting.Born == 0) && r.To == wire.NewReplicaID(s.host.Self, founderNumber)
		if !s.holds(r.To) && !mayYetFound {
			s.answer(&wire.RaftGone{Route: r.Back(), Settled: s.known(), PutBack: s.putBack, PutBackTo: s.declaredEnd()})
		}
	}
}

func (s *slot) holds(id wire.ReplicaID) bool { return s.group != nil && s.group.id == id }

// known is the most that this node knows to be committed.
func (s *slot) known() wire.Settled {
	if s.holdsData() {
		return s.testify(s.group.settled())
	}
	return s.testify(s.tombstone)
}

// answer sends a message once the roster that it may name is saved.
func (s *slot) answer(m wire.RaftMessage) {
	if s.holdsData() {
		s.group.store.sendAfter(s.group.store.rosterFrame, m)
	} else {
		s.host.Env.Send(m.Routing().To.Node(), m)
	}
}

// mayHaveToDrop reports whether this node's plan, or one that it has yet to get on its way to the leader's, could make it
// discard a replica. That would lose a vote which the leader has come to count on.
func (h *Host) mayHaveToDrop(leaders plan.Rank) bool {
	return !h.plan.HasAuthority(h.Self) || !h.node(h.Self).StewardMachine && leaders.After(h.plan.Rank())
}

// invited offers the leader an empty replica. The node draws the id itself and keeps it only in
// memory until it has data, so no message can ever talk it into an id that it used before.
func (s *slot) invited(m *wire.RaftInvite) {
	h := s.host
	if s.holdsData() && s.group.removedBy(m.Settled) {
		s.discard(removal, m.Settled)
	}
	if s.holdsData() || s.fitness() == Unfit || h.mayHaveToDrop(m.Plan) {
		return
	}
	if len(m.Settled.Roster.Voters) == 1 {
		if asking := h.inquires(m.Route.From.Node(), h.present(s.steward), false); asking {
			return
		}
	}
	if s.bids() {
		s.discard("the group runs without it", m.Settled)
	}
	if s.group == nil {
		const numbers = 1<<39 - founderNumber - 1
		id := wire.NewReplicaID(h.Self, founderNumber+1+h.Rand.Uint64N(numbers))
		s.group = newGroup(s, &durable{generation: s.generation, id: id})
	}
	h.Env.Send(m.Route.From.Node(), &wire.RaftOffer{Route: s.group.route(m.Route.From), PutBack: s.putBack, PutBackTo: s.declaredEnd()})
}
