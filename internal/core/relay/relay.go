// Package relay gives a wide or busy steward two levels, so that its leader need not talk to every edge.
//
// A leader's cost lies in its packets and connections, and it shares a core with an edge that must answer
// within milliseconds. So each edge of such a steward talks to one of the followers, which passes
// messages to and from the leader in batches. The edge takes whoever answers it for the leader, so it
// needs no rule of its own: if its follower fails, it tries the other members as after an election.
//
// Safety rests on none of this. To the protocol it is a network that may lose, delay and reorder, and
// only the steward's members, who hold its ledger anyway, are believed about who sent a message.
package relay

import (
	"slices"
	"time"

	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	// Two batches to one member are at least this far apart. A message that finds the way quiet leaves
	// at once. The wait adds to a refill, so it is long only while the leader needs it to be.
	batchGap = 2 * time.Millisecond
	busyGap  = 8 * time.Millisecond

	maxBatch = 256 // A batch of so many messages does not wait.

	// A follower is used only if it has been heard this lately. An idle one answers every 250 ms or so.
	liveWithin = 700 * time.Millisecond

	// When a whole fleet starts, a leader is elected before its last follower is up. It keeps that follower's
	// edges for it this long, since they would otherwise shake hands with another and then move back.
	startGrace = time.Second

	// An edge is answered by its assigned way, and then calls by that way. One that goes on calling by another
	// may have no choice, so it is answered by that other for a time. The time doubles at each failure.
	firstStay   = time.Second
	longestStay = 32 * time.Second
)

// Config is what a Relay needs from its node.
type Config struct {
	Self   unit.NodeID
	Env    env.Env
	Width  int // This is as Widths.Limit.
	Now    func() unit.Mono
	Plan   func() *plan.Plan
	Voters func(unit.StewardID) []unit.NodeID // These are the voters that this node's replica knows.
}

// Relay is one node's part, as a leader and as a follower. It is the env.Env of the node's stewards.
type Relay struct {
	env.Env
	config  Config
	widths  Widths
	loads   map[unit.StewardID]*load
	heardAt map[unit.NodeID]unit.Mono
	detours map[account]detour
	batches []*batch

	strained  bool
	startedAt unit.Mono
}

type account struct {
	steward unit.StewardID
	edge    unit.NodeID
}

// detour is the way by which an edge has called, when that is not its assigned one.
type detour struct {
	via   unit.NodeID
	until unit.Mono
	stay  time.Duration
	tried bool // The leader has since answered by the assigned way.
}

// batch is what waits to go to one member of one steward.
type batch struct {
	group wire.Group
	to    unit.NodeID
	items []wire.RelayedItem
	dueAt unit.Mono
}

// New returns a node's relay.
func New(c Config) *Relay {
	return &Relay{
		Env: c.Env, config: c, widths: Widths{Limit: c.Width}, startedAt: c.Now(),
		loads: map[unit.StewardID]*load{}, heardAt: map[unit.NodeID]unit.Mono{}, detours: map[account]detour{},
	}
}

func (r *Relay) isWide(id unit.StewardID) bool { return r.widths.Wide(r.config.Plan(), id) }

func (r *Relay) load(id unit.StewardID) *load {
	if r.loads[id] == nil {
		r.loads[id] = &load{}
	}
	return r.loads[id]
}

// Active reports whether a steward's followers relay.
func (r *Relay) Active(id unit.StewardID) bool { return r.isWide(id) || r.Busy(id) }

// Busy reports whether a steward's messages are too many for its leader's machine.
func (r *Relay) Busy(id unit.StewardID) bool { return r.config.Now() < r.load(id).until }

// SetStrained says whether this node is short of processor time.
func (r *Relay) SetStrained(strained bool) { r.strained = strained }

// Heard notes that a fellow replica is up.
func (r *Relay) Heard(from unit.NodeID) { r.heardAt[from] = r.config.Now() }

// HungUp notes that a node seems to have died.
func (r *Relay) HungUp(from unit.NodeID) { delete(r.heardAt, from) }

func (r *Relay) usable(member unit.NodeID) bool {
	at, heard := r.heardAt[member]
	now := r.config.Now()
	return heard && now.Sub(at) < liveWithin || member != r.config.Self && now.Sub(r.startedAt) < startGrace
}

// assigned returns the member that an edge should talk to, which may be this node.
func (r *Relay) assigned(a account) unit.NodeID {
	if !r.isWide(a.steward) && !r.load(a.steward).covers(r.config.Now(), a.edge) {
		return r.config.Self
	}
	voters := r.config.Voters(a.steward)
	if slices.Contains(voters, a.edge) {
		return r.config.Self
	}
	return Assigned(a.edge, voters, r.usable, r.config.Self)
}

// Arrived tells a leader by way of which member an edge's message came: this node, if it came directly.
func (r *Relay) Arrived(steward unit.StewardID, edge, via unit.NodeID) {
	a := account{steward, edge}
	if r.load(steward).count(r.config.Now(), r.strained); via == r.assigned(a) {
		delete(r.detours, a)
		return
	}
	d := r.detours[a]
	if d.via = via; d.tried {
		d.stay = min(max(2*d.stay, firstStay), longestStay)
		d.tried, d.until = false, r.config.Now().Add(d.stay)
	}
	r.detours[a] = d
}

// Send takes a leader's message to an edge.
func (r *Relay) Send(edge unit.NodeID, m wire.Message) {
	item, group, ok := wire.RelayItem(edge, m)
	if !ok {
		r.Env.Send(edge, m)
		return
	}
	a := account{group.Steward, edge}
	via := r.assigned(a)
	if d, ok := r.detours[a]; ok && r.config.Now() < d.until {
		via = d.via
	} else if ok {
		d.tried = true
		r.detours[a] = d
	}
	if via == r.config.Self {
		r.Env.Send(edge, m)
	} else {
		r.add(group, via, item)
	}
}

// Forward has a follower pass an edge's message on to its leader.
func (r *Relay) Forward(edge, leader unit.NodeID, m wire.Message) {
	if item, group, ok := wire.RelayItem(edge, m); ok {
		r.add(group, leader, item)
	}
}

// Follow has a follower take its leader's word that the steward is busy.
func (r *Relay) Follow(batch *wire.Relayed) {
	if batch.Busy {
		r.load(batch.Group.Steward).follow(r.config.Now())
	}
}

func (r *Relay) add(group wire.Group, to unit.NodeID, item wire.RelayedItem) {
	i := slices.IndexFunc(r.batches, func(b *batch) bool { return b.group == group && b.to == to })
	if i < 0 {
		i, r.batches = len(r.batches), append(r.batches, &batch{group: group, to: to})
	}
	b := r.batches[i]
	if b.items = append(b.items, item); len(b.items) == maxBatch {
		r.send(b)
	}
}

func (r *Relay) send(b *batch) {
	busy, gap := r.Busy(b.group.Steward), batchGap
	if busy {
		gap = busyGap
	}
	r.Env.Send(b.to, &wire.Relayed{Group: b.group, Busy: busy, Items: b.items})
	b.items, b.dueAt = nil, r.config.Now().Add(gap)
}

// Flush sends the batches that are due, and returns when another will be.
func (r *Relay) Flush() unit.Mono {
	wake, now := unit.Never, r.config.Now()
	r.batches = slices.DeleteFunc(r.batches, func(b *batch) bool {
		switch {
		case len(b.items) == 0:
			return now >= b.dueAt
		case now >= b.dueAt:
			r.send(b)
		default:
			wake = min(wake, b.dueAt)
		}
		return false
	})
	return wake
}
