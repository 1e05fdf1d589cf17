// Package replica runs one node's share of the stewards' Raft groups. It is a pure state machine:
// time, messages and finished writes go in, and messages and frames come out through env.Env.
//
// Its invariant is that all replicas of a group apply the same entries in the same order, although a
// minority of their disks may be lost, put back or cloned. Each file states its share of that:
//
//   - state.go names a replica's states, and group.go routes inputs by them.
//   - ready.go drives the Raft library, and store.go saves its state before anything rests on it.
//   - origin.go judges a log at a start, and aside.go keeps one that is a copy.
//   - probe.go recovers what an unproven disk may have forgotten, and verdict.go says when it has heard enough.
//   - outside.go asks what a whole region may have forgotten, and witnesses.go what all the members may.
//   - hearsay.go has an edge's backups bear witness for it.
//   - canvass.go finds a group that has left an old roster behind.
//   - founding.go tells a founder that is late from one that has lost its disk.
//   - declared.go brings the leader an operator's word that a disk was put back.
//   - leaving.go tells a stopping node when it can be spared.
//   - incarnation.go silences the original of a clone, and bar.go does where there is no other voter. inquiry.go spreads its bars.
//   - election.go keeps the timers, because the library's cannot be seeded.
//   - pace.go keeps the work of one change of leader from causing the next.
//   - leader.go sends entries, handover.go chooses a better leader, and repair.go replaces and moves members.
//   - hosting.go keeps the node's bars and its disk's age. With bid.go, it lets only one disk of a node found a steward.
//   - slot.go founds, starts and discards replicas. One that is stale or empty gives up its id for good, and remains.go keeps a little of its state.
package replica

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Machine is the state that a group replicates. Any method of Host may call it.
// It must not modify the bytes that it is given.
type Machine interface {
	// Apply delivers the committed entries in order. An error stops the process, since skipping
	// an entry would let replicas differ.
	Apply(entry []byte) error
	// Snapshot encodes the effect of every entry applied so far.
	Snapshot() []byte
	// Restore replaces the whole state. It is never called on a leader. An error stops the process.
	Restore(snapshot []byte) error
	// Lead says that this replica is the leader, and has applied everything from earlier terms.
	// Until Follow, Apply delivers exactly what this replica proposes, in order.
	Lead(term unit.Term)
	// Follow ends what Lead began. It also comes before a leading replica is dropped.
	Follow()
	// Disown tells a leader that an operator has declared a node's disk put back. It is repeated until that is committed.
	// It is witnessed if this process is known to have run since before the disk went back.
	Disown(node unit.NodeID, witnessed bool) (committed bool)
	// Believed asks a leader for the recent voters whose declarations would still count.
	Believed() []unit.NodeID
	// Orders reports whether the state, or one of some entries that follow it, orders a plan.
	Orders(next plan.Rank, entries [][]byte) bool
	// Recognises reports whether a leader of this group has told of a commit, if the machine can tell.
	Recognises(c wire.Commit) (genuine, canTell bool)
}

// Config is what a Host needs from its node.
type Config struct {
	Self   unit.NodeID
	Env    env.Env
	Rand   *rand.Rand // It must differ at every start, since replica ids come from it.
	Disk   trail.Verdict
	Origin Origin // It begins as OriginOf that, and follows the plan's trust.
	Boot   disk.Boot
	// Witnessed returns what this node's edge remembers of a steward, from the start of the process on. Nil remembers nothing.
	Witnessed func(wire.Group) wire.Witness
	// FirstSecret is what init has given the first steward machines, or zero.
	FirstSecret proof.Secret
	// FirstState is the snapshot that a steward which is founded here begins with. Nil, or none, means an empty machine.
	// The secret is the one that init has given a first steward, or the Arbiter an added one, or zero.
	FirstState func(unit.StewardID, proof.Secret) []byte
	// Remains picks what a tombstone keeps of a machine, from a snapshot and the entries committed since. Nil keeps nothing.
	Remains func(snapshot []byte, entries [][]byte) []byte
	// StaysAlone reports that a group's only voter must gain no other for now. Nil means never.
	StaysAlone func(*Group) bool
	// MissedBy is how many of a steward's edges cannot reach a member. Nil means none.
	MissedBy   func(unit.StewardID, unit.NodeID) int
	NewMachine func(g *Group) Machine // It returns an empty machine. All state comes through Apply and Restore.
}

// Fitness is how suitable a node is to lead. Lower is better.
type Fitness uint8

// The degrees of fitness.
const (
	Fit     Fitness = iota
	Busy            // A Busy node hands leadership to a Fit member, if there is one.
	Unready         // An Unready node cannot serve edges, and hands it to any member that can. Every node starts so, so it campaigns as promptly as a Fit one.
	Unfit           // An Unfit node hands it to any other member, and campaigns only as a last resort.
)

// lateness is how long after its wake-up time a process may run before it counts as having been paused.
const lateness = 50 * time.Millisecond

// Host holds all of a node's replicas.
type Host struct {
	Config
	plan      *plan.Plan
	hosts     []unit.NodeID // The plan lets these nodes hold replicas.
	size      int           // A steward should have so many of them as voters,
	spreads   bool          // which can be placed so that no region's loss stops it.
	fitness   Fitness
	stalled   bool
	stalledAt unit.Mono
	leaving   bool
	overtaken bool
	slots     []*slot     // Sorted by steward.
	groups    []*Group    // These are the replicas that hold data, sorted by steward.
	ordered   []unit.Time // This process was given the order for the refounded stewards with these FoundedAt.

	hosting      hostingStore
	hearsay      hearsay
	started      unit.Time // This process began no later. It is zero until the clock is trusted.
	markOutdated bool      // The logs are newer than the boot mark, which therefore says nothing of them.
	heardPlan    plan.Rank // This is the newest that a peer has named.
	aheadAt      unit.Mono // InquireAhead next acts then.
	edgesPlan    plan.Rank // And this is the newest that an edge has.
	source       source
	plannedAt    unit.Mono // The present plan was adopted then, or the process began.

	takeovers       []time.Duration // By steward.
	longestTakeover time.Duration
	orderTime       time.Duration
	strainedUntil   unit.Mono
	backlogAt       unit.Mono // The node last had more work than fits into a step then, or its disk may have until then.

	// The host's clock leaves out the time for which the process was paused. What it did not
	// hear meanwhile says nothing of its peers, and must not start elections or replacements.
	now, wake unit.Mono
	paused    time.Duration
}

// Open recovers the replicas in logs, and founds those that the plan orders.
// It fails only on a log written by a later version of the program.
func Open(c Config, p *plan.Plan, logs map[disk.LogID]disk.Contents, now unit.Mono) (*Host, error) {
	h := &Host{Config: c, now: now, wake: unit.Never, backlogAt: now - 1, strainedUntil: now}
	h.hearsay.untold = map[unit.NodeID][]wire.Commit{}
	h.follow(p)
	if err := h.recoverHosting(logs[hostingLog]); err != nil {
		return nil, fmt.Errorf("the log of the node's bars: %w", err)
	}
	byNumber := func(a, b disk.LogID) int { return cmp.Compare(a.N, b.N) }
	for _, id := range slices.SortedFunc(maps.Keys(logs), byNumber) {
		if id.Kind != disk.Replica {
			continue
		}
		if err := h.slot(unit.StewardID(id.N)).recover(logs[id], logs[disk.LogID{Kind: disk.Plan}].Damaged); err != nil {
			return nil, fmt.Errorf("the replica of steward %d: %w", id.N, err)
		}
	}
	h.SetPlan(p)
	return h, nil
}

// SetPlan adopts a newer plan.
func (h *Host) SetPlan(p *plan.Plan) {
	newer := p != h.plan
	if newer {
		if h.outdatesInquiries(p) {
			h.askAgain()
		}
		old := h.plan
		h.followTrust(p.Distrusts(h.Self))
		h.follow(p)
		h.barNew(old)
	}
	h.noteReturn()
	for _, s := range h.slots {
		if s.unburied && newer {
			s.bury(false)
		}
	}
	for i := range p.Stewards {
		id := unit.StewardID(i)
		if _, ok := h.find(id); ok || slices.Contains(p.Stewards[i].Founders, h.Self) {
			h.slot(id).obey(&p.Stewards[i])
		}
	}
}

func (h *Host) follow(p *plan.Plan) {
	h.plan, h.plannedAt, h.hosts, h.takeovers = p, h.now, p.Hosts(), takeovers(p)
	h.size, h.spreads = max(p.SizeAmong(h.hosts), 1), p.CanSpread(h.hosts)
	h.longestTakeover, h.orderTime = slices.Max(append(h.takeovers, 0)), orderTime(p)
}

// SetFitness says how suitable this node is to lead.
func (h *Host) SetFitness(f Fitness) { h.fitness = f }

// SetStalled says whether any of this node's logs has waited too long for the disk. That makes it Unfit.
func (h *Host) SetStalled(stalled bool) {
	if stalled && !h.stalled {
		h.stalledAt = h.now
	}
	h.stalled = stalled
}

// Advance sets the time. The timers that are due run in Flush, after the messages that waited.
func (h *Host) Advance(now unit.Mono) {
	now = max(h.now, now.Add(-h.paused))
	// The pause may have begun at any time since the last call, so only a heartbeat's worth counts.
	if counted := h.now.Add(heartbeatEvery); now.Sub(max(h.wake, h.now)) > lateness && now > counted {
		h.paused += now.Sub(counted)
		now = counted
		for _, g := range h.groups {
			if g.state == Leading {
				g.leadership.beatAt = now // Its followers' clocks may have kept running.
			}
		}
	}
	h.now = now
}

// nodeTime is the present on the node's clock, which does count pauses.
func (h *Host) nodeTime() unit.Mono { return h.now.Add(h.paused) }

// Receive handles a message of wire.ClassRaft, and ignores any other.
func (h *Host) Receive(from unit.NodeID, m wire.Message) {
	routed, ok := m.(wire.RaftMessage)
	if !ok {
		return
	}
	r := routed.Routing()
	group := wire.Group{Steward: r.Steward, Generation: r.Generation}
	switch {
	case from == h.Self || r.From.Node() != from || r.To.Node() != h.Self || !plausible(routed):
	case !h.planned(group):
	case h.barsEntries(group, routed):
		h.tellBarred(from, group)
	default:
		h.slot(r.Steward).receive(routed)
	}
}

// HungUp takes the hint that a node has died.
func (h *Host) HungUp(node unit.NodeID) {
	for _, g := range h.groups {
		g.hungUp(node)
	}
}

// Saved reports that more frames of a log are synced.
func (h *Host) Saved(log disk.LogID, frames int) {
	if log == hostingLog {
		h.hosting.saved += frameCount(frames)
	}
	if i, ok := h.find(unit.StewardID(log.N)); ok && log.Kind == disk.Replica {
		s := h.slots[i]
		if s.timesSync() {
			s.syncs.add(s.syncing())
		}
		s.saved += frameCount(frames)
		s.waitingSince = h.now
	}
}

// Recovered reports whether a steward's log holds all that its replica must remember. That is so once
// the replica has saved the outcome of its recovery probe, or if it needed none.
func (h *Host) Recovered(id unit.StewardID) bool {
	g := h.Group(id)
	return g != nil && g.state != Recovering && g.store.saved(g.store.floorFrame)
}

// Opening reports whether what this start has made of the disk's Origin has yet to be saved.
func (h *Host) Opening() bool {
	return h.hosting.saved == 0 && h.hosting.latestFrame() > 0 ||
		slices.ContainsFunc(h.slots, func(s *slot) bool { return s.saved == 0 && s.latestFrame() > 0 })
}

// WatchSaves returns a function that reports whether all that has been done so far is synced.
func (h *Host) WatchSaves() func() bool {
	hosting, slots, latest := h.hosting.latestFrame(), slices.Clone(h.slots), make(map[*slot]frameCount, len(h.slots))
	for _, s := range slots {
		latest[s] = s.latestFrame()
	}
	return func() bool {
		return h.hosting.saved >= hosting && !slices.ContainsFunc(slots, func(s *slot) bool { return s.saved < latest[s] })
	}
}

// Flush runs timers, applies what is committed, and emits writes and messages.
// It returns when it next has work to do.
func (h *Host) Flush() unit.Mono {
	h.wake = unit.Never
	h.writeHosting()
	for _, s := range h.slots {
		if s.group != nil {
			h.wake = min(h.wake, s.group.flush())
		} else if s.bids() {
			h.wake = min(h.wake, s.pressBid())
		}
	}
	if h.wake == unit.Never {
		return unit.Never
	}
	return h.wake.Add(h.paused)
}

// Groups returns the replicas on this node, sorted by steward. The caller must not modify it.
func (h *Host) Groups() []*Group { return h.groups }

// Group returns this node's replica of a steward, or nil.
func (h *Host) Group(id unit.StewardID) *Group {
	for _, g := range h.groups {
		if g.ID() == id {
			return g
		}
	}
	return nil
}

// relist makes a new list, since a caller may be ranging over the old one.
func (h *Host) relist() {
	h.groups = nil
	for _, s := range h.slots {
		if s.holdsData() {
			h.groups = append(h.groups, s.group)
		}
	}
}

func (h *Host) find(id unit.StewardID) (int, bool) {
	return slices.BinarySearchFunc(h.slots, id, func(s *slot, id unit.StewardID) int { return cmp.Compare(s.steward, id) })
}

func (h *Host) slot(id unit.StewardID) *slot {
	i, ok := h.find(id)
	if !ok {
		h.slots = slices.Insert(h.slots, i, &slot{host: h, steward: id})
	}
	return h.slots[i]
}

// planned reports whether a group is the plan's present generation of its steward.
func (h *Host) planned(g wire.Group) bool {
	return int(g.Steward) < len(h.plan.Stewards) && g == h.present(g.Steward)
}

func (h *Host) present(id unit.StewardID) wire.Group {
	return wire.Group{Steward: id, Generation: h.plan.Stewards[id].Generation}
}

// node describes a node. One that only a newer plan knows is taken to be active.
func (h *Host) node(id unit.NodeID) *plan.Node {
	if int(id) >= len(h.plan.Nodes) {
		return &plan.Node{}
	}
	return &h.plan.Nodes[id]
}

// jitter returns a random duration below d.
func (h *Host) jitter(d time.Duration) time.Duration { return time.Duration(h.Rand.Int64N(int64(d))) }
