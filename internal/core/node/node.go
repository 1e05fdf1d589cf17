// Package node is everything that one process does, as a single state machine: its two roles, which are an edge
// and a host of stewards, and the backups that it keeps. It has no goroutines, clocks
// or sockets. The daemon and the simulator drive it in the same way: at each wake-up Advance,
// then any inputs, then Flush. Any other call that changes the node goes with a Stir.
package node

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"headroom/internal/core/backup"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/proof"
	"headroom/internal/core/shelf"
	"headroom/internal/core/stewards"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Config is what a node is started with.
type Config struct {
	Self     unit.NodeID
	Plan     *plan.Plan // It comes from the node's folder. A newer one in the log wins.
	Rand     *rand.Rand // It must differ at every start.
	Disk     disk.Binding
	Features plan.Features // The node supports no later version. Zero means plan.SupportedFeatures.

	FirstSecret proof.Secret // Only the steward machines that init has made have it.

	Boot       disk.Boot
	NoBootMark bool  // Env.Remember keeps nothing, so a crash of the process costs what a power loss does.
	Memory     int64 // The process may use this many bytes. Zero means no limit.

	Space func() disk.Space // It says what the edge's log has of the disk. Nil means no limit.

	SharedPlan bool // Many nodes share the memory of Plan, so none gains by encoding it or cutting it down at its start.

	// Planned, if it is set, is given the newest plan before the logs are replayed. Its error ends the start.
	Planned func(*plan.Plan) error
}

// Node is the state machine.
type Node struct {
	self       unit.NodeID
	env        *trail.Trail
	features   plan.Features
	unbound    bool // The next start would find the same against the disk as this one did.
	marked     bool // The boot mark is being kept.
	clock      *clock.Clock
	memo       clock.Memo // The boot mark holds this.
	pacer      work.Pacer
	plan       *plan.Plan
	edge       *edge.Runner // It is nil on a steward machine.
	host       *stewards.Role
	promises   []stewards.Promise // It is reused by each tellStewards.
	keeper     *backup.Keeper
	shelf      *shelf.Shelf
	post       *bundler
	halves     *halves
	plans      *planlog.Log
	rest       rest
	reach      reach
	stopping   bool
	alone      bool // The whole cluster is stopping.
	leavesOpen bool // See LeaveLogOpen.
	call       callOut
	closing    bool      // The stop has waited for the stewards.
	stopAt     unit.Mono // A stopping node closes its run by then, whether or not it still leads.

	neededBy []unit.StewardID // When the run closed, these had shown no majority without this node.

	spreading spreading
	fetching  fetching
	news      planNews
	twins     twins
	wall      unit.Time
	disputes  map[disputer]dispute // It has the last of each edge.
	permits   map[permit]bool
	memory    int64
	announced bool
	defunct   bool // The process started after the node was retired.
	warmAt    unit.Mono
	rereadAt  unit.Mono
}

// Open starts a node on the logs that its disk holds.
func Open(c Config, e env.Env, logs map[disk.LogID]disk.Contents, now unit.Instant) (*Node, error) {
	c.Features = cmp.Or(c.Features, plan.SupportedFeatures)
	plans, err := planlog.Open(c.Plan, logs[planlog.ID], c.Features)
	if err != nil {
		return nil, err
	}
	p := plans.Current()
	if int(c.Self) >= len(p.Nodes) {
		return nil, fmt.Errorf("the plan has no node %d", c.Self)
	}
	if c.Planned != nil {
		if err := c.Planned(p); err != nil {
			return nil, err
		}
	}
	post := newBundler(e, c.Self, p)
	halves := &halves{bundler: post, speakers: map[unit.NodeID]unit.NodeID{}}
	marks := trail.New(halves, c.Boot.Marks, logs)
	marks.Believe(planlog.ID, true)
	n := &Node{self: c.Self, env: marks, post: post, halves: halves, features: c.Features, marked: !c.NoBootMark && !c.Boot.Contested, unbound: c.Disk.Origin != disk.Own, plans: plans, memory: c.Memory}
	n.twins.heard, n.disputes = map[unit.NodeID]wire.Alive{}, map[disputer]dispute{}
	n.spreading.behind = map[unit.NodeID]straggler{}
	hosted := slices.ContainsFunc(slices.Collect(maps.Keys(logs)), func(id disk.LogID) bool { return id.Kind == disk.Replica })
	hosts := func() bool { return n.host == nil && hosted || n.host != nil && len(n.host.Groups()) > 0 }
	plans.Start(planlog.Config{Self: c.Self, Env: marks, Now: func() unit.Mono { return n.clock.Mono() }, Hosts: hosts}, c.SharedPlan)
	p = plans.Current()
	n.plan, post.plan, c.Plan = p, p, nil // The closures below would keep the folder's plan in memory.
	n.defunct = p.Nodes[c.Self].State == plan.Retired
	n.shelf = shelf.Open(shelf.Config{
		Self: p.EdgeOf(c.Self), Machine: c.Self, Plan: p, Env: marks, Space: c.Space, LogWants: n.logWants, Key: n.logKey,
		HasCopy: func(owner unit.NodeID) bool { return n.keeper.HasCopy(owner) },
	}, logs, now.Mono)
	if n.keeper, err = backup.NewKeeper(c.Self, p, marks, logs); err != nil {
		return nil, err
	}
	return n, n.openRoles(&c, logs, now)
}

// Advance tells the node the time.
func (n *Node) Advance(now unit.Instant) {
	n.wall = now.Wall
	n.clock.Advance(now)
	n.pacer.Begin(now.Mono)
	n.host.Advance(now.Mono)
	n.shelf.Advance(now.Mono)
}

// Expect makes requests that are about to be submitted quicker. Their list must not change until they are, or Expect is called again.
func (n *Node) Expect(requests []call.Request) {
	if n.edge != nil {
		n.edge.Expect(requests)
	}
}

// Submit decides a request. Its answer comes now, or from a later call.
func (n *Node) Submit(t call.Ticket, r *call.Request) { n.Take(t, r) }

// Take is Submit, and reports whether the request is kept to wait for something other than the disk.
func (n *Node) Take(t call.Ticket, r *call.Request) (kept bool) {
	if n.edge == nil {
		n.env.Answer(t, call.NotAnEdge(n.plan.Nodes[n.self].Name))
		return false
	}
	if n.defunct { // It has no steward left to tell it that an operator has dropped its reservations.
		n.env.Answer(t, &call.Answer{Outcome: call.Unavailable, Cause: "the edge is retired"})
		return false
	}
	n.rest.note(request)
	kept = n.edge.Submit(t, r)
	n.edge.Deliver()
	return kept
}

// Receive takes a message from another node, or from this one.
func (n *Node) Receive(from unit.NodeID, m wire.Message) {
	n.rest.note(kindOfMessage(m))
	n.hearCallOut(from, m)
	edge := n.halves.hear(from, m)
	switch m := n.heed(from, m).(type) {
	case nil:
	case *wire.Hello:
		n.forSteward(from, m.Group, m)
	case *wire.CheckIn:
		n.forSteward(from, m.Group, m)
	case *wire.Report:
		n.forSteward(from, m.Group, m)
	case *wire.TakeNumber:
		n.forSteward(from, m.Group, n.shieldSuccessor(from, m))
	case *wire.ListBackups:
		n.forSteward(from, m.Group, m)
	case *wire.Pair:
		n.forSteward(from, m.Group, m)
	case *wire.Paired:
		n.fromLeader(from, m.Group, m.Term, m)
	case *wire.Mirror, *wire.Mirrored:
		n.fromPartner(from, m)
	case *wire.FounderBid:
		n.hearBid(from, m)
	case *wire.FounderChosen:
		n.host.Chosen(m.Founder)
	case *wire.Standing:
		n.fromLeader(from, m.Group, m.Term, m)
	case *wire.Statement:
		n.fromLeader(from, m.Group, m.Term, m)
	case *wire.Register:
		n.fromLeader(from, m.Group, m.Term, m)
	case *wire.BackupsListed:
		n.fromLeader(from, m.Group, m.Term, m)
	case *wire.Barred:
		n.host.Barred(from, m)
	case *wire.Alive:
		n.hearAlive(from, m)
	case *wire.Redirect:
		n.suspectLeader(m)
		n.toEdge(from, m)
	case *wire.Unreached:
		n.hearUnreached(from, m)
	case *wire.Bundle:
		for _, part := range m.Parts {
			n.Receive(from, part)
		}
	case *wire.Ping:
		n.env.Send(from, n.pong(m))
		if m.Started {
			n.clock.Retry(from)
			if n.edge != nil {
				n.edge.Retry(from)
			}
			n.shelf.Retry(edge)
		}
		n.comparePlans(from, m.Plan, true)
	case *wire.Pong:
		n.hearTime(from, m)
		if nodes := n.Plan().Nodes; int(from) < len(nodes) && nodes[from].StewardMachine {
			n.clock.HearStopwatch(m)
		}
		n.reach.answered(from)
		n.comparePlans(from, m.Plan, false)
		n.plans.Tidy()
	case *wire.Inventory, *wire.Catalogue, *wire.AskPiece, *wire.Piece:
		n.shelf.Receive(edge, m)
	case *wire.HungUp:
		n.host.HungUp(from)
		n.fromPartner(from, m)
	case *wire.NewPlan:
		n.hearPlan(m)
	case *wire.Ship:
		n.hearCommits(edge, m)
		n.keeper.Receive(n.clock.Mono(), edge, m)
	case *wire.Seal, *wire.Fetch, *wire.Discard:
		if !n.mayBeStandby(from) {
			n.keeper.Receive(n.clock.Mono(), edge, m)
		}
	default:
		if m.Class() == wire.ClassRaft {
			n.host.Receive(from, m)
		} else {
			n.toEdge(from, m)
		}
	}
}

// Saved tells the node that more frames of a log are synced.
func (n *Node) Saved(log disk.LogID, frames int) {
	n.rest.note(kindOfSync(log))
	n.env.Saved(log, frames)
	switch log.Kind {
	case disk.Edge:
		n.edge.Saved(frames)
		n.edge.Deliver() // The answers must not wait for the rest of the step.
	case disk.Plan:
		if n.plans.Saved(frames) {
			n.adoptPlan()
		}
	case disk.Replica, disk.Hosting:
		n.host.Saved(log, frames)
	case disk.Volume:
		n.shelf.Synced(log, frames)
	case disk.Backup, disk.SecondBackup:
		n.keeper.Saved(log, frames)
	}
}

// Loaded delivers a log that the node asked to read.
func (n *Node) Loaded(log disk.LogID, c disk.Contents) {
	n.Stir()
	switch log.Kind {
	case disk.Edge:
		n.edge.Loaded(c)
	case disk.Volume:
		n.shelf.Loaded(log, c)
	case disk.Plan:
		if current := n.plans.Loaded(c); current {
			n.adoptPlan()
		}
	default:
		n.keeper.Loaded(n.clock.Mono(), log, c)
	}
}

// StepCost is the work done since Advance, apart from deciding requests.
func (n *Node) StepCost() work.Cost { return n.pacer.Step() }

// announce sends a ping to the nodes that cannot admit without a word from this one. If they
// started first, they have been asking ever less often.
func (n *Node) announce() {
	n.announced = true
	for id, other := range n.Plan().Nodes {
		if slices.Contains(other.Peers, n.self) || slices.Contains(other.Backups, n.self) {
			n.ping(unit.NodeID(id), &wire.Ping{Started: true})
		}
	}
}

func (n *Node) ping(to unit.NodeID, p *wire.Ping) {
	p.Plan = n.Plan().Rank()
	n.env.Send(to, p)
}

func (n *Node) pong(to *wire.Ping) *wire.Pong {
	pong := n.clock.Answer(to)
	pong.Plan = n.Plan().Rank()
	if own := n.clock.Reading(); n.Plan().Allows(plan.GrowthFeatures) {
		pong.Stopwatch, pong.Shows = own.Stopwatch, own.Shows
	} else {
		pong.LeaptTo = n.clock.Count().Leaps().End()
	}
	return pong
}

// SetWallDisputed says whether the host has learnt, without any message, that a peer disagrees with the wall clock.
func (n *Node) SetWallDisputed(disputed bool) { n.clock.SetWallDisputed(disputed) }

// SetMarked takes the news that the boot mark has been lost, or written again.
func (n *Node) SetMarked(kept bool) { n.marked = kept }
