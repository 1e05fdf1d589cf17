// Package node is everything that one process does, as a single state machine: its edge, the
// steward replicas that it hosts, and the backups that it keeps. It has no goroutines, clocks
// or sockets. The daemon and the simulator drive it in the same way: at each wake-up Advance,
// then any inputs, then Flush.
package node

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"headroom/internal/core/backup"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge"
	"headroom/internal/core/env"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/recovery"
	"headroom/internal/core/replica"
	"headroom/internal/core/steward"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Config is what a node is started with.
type Config struct {
	Self    unit.NodeID
	Plan    *plan.Plan // It comes from the node's folder. A newer one in the log wins.
	Rand    *rand.Rand // It must differ at every start.
	Founder bool       // The data folder is as init made it, and has never been started.
	Copied  bool       // The data folder is a copy.

	PutBack    bool // An operator has declared that the disk was put back.
	Boot       disk.Boot
	NoBootMark bool  // Env.Remember keeps nothing, so a crash of the process costs what a power loss does.
	Memory     int64 // The process may use this many bytes. Zero means no limit.

	Space     func() disk.Space           // It says what the edge's log has of the disk. Nil means no limit.
	CopySpace func(disk.LogID) disk.Space // It says the same of a copy.

	SharedPlan bool // Many nodes share the memory of Plan, so none gains by encoding it or cutting it down at its start.

	// Planned, if it is set, is given the newest plan before the logs are replayed. Its error ends the start.
	Planned func(*plan.Plan) error
}

// Node is the state machine.
type Node struct {
	self    unit.NodeID
	env     env.Env
	trail   *recovery.Trail
	marked  bool // The boot mark is being kept.
	clock   *clock.Clock
	pacer   *work.Pacer
	site    *steward.Site
	edge    *edge.Edge
	host    *replica.Host
	keeper  *backup.Keeper
	post    *bundler
	plans   *planlog.Log
	duty    duty
	reach   reach
	alone   bool      // The whole cluster is stopping.
	closing bool      // The stop has waited for the stewards.
	stopAt  unit.Mono // A stopping node closes its run by then, whether or not it still leads.
	copied  bool      // The folder is a copy, and its replicas are still on disk.

	neededBy []unit.StewardID // When the run closed, these had shown no majority without this node.

	inherited map[unit.StewardID]ledger.Inheritance // It lasts as the order to refound does, until the founding saves it.
	spreading spreading
	memory    int64
	budget    stewardBudget
	announced bool
	defunct   bool // The process started after the node was retired.
	warmAt    unit.Mono
	rereadAt  unit.Mono
}

// Open starts a node on the logs that its disk holds.
func Open(c Config, e env.Env, logs map[disk.LogID]disk.Contents, now unit.Instant) (*Node, error) {
	plans, err := planlog.Open(c.Plan, logs[planlog.ID])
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
	c.Copied = c.Copied || c.PutBack // Either way, no replica on the disk can be believed.
	post := newBundler(e, c.Self, p)
	trail := recovery.NewTrail(post, c.Boot.Marks, logs)
	trail.Believe(planlog.ID, true)
	e = trail
	n := &Node{self: c.Self, env: e, post: post, trail: trail, marked: !c.NoBootMark && !c.Boot.Contested, copied: c.Copied, plans: plans, memory: c.Memory}
	n.spreading.behind = map[unit.NodeID]straggler{}
	n.inherited = map[unit.StewardID]ledger.Inheritance{}
	hosted := slices.ContainsFunc(slices.Collect(maps.Keys(logs)), func(id disk.LogID) bool { return id.Kind == disk.Replica })
	hosts := func() bool { return n.host == nil && hosted || n.host != nil && len(n.host.Groups()) > 0 }
	plans.Start(planlog.Config{Self: c.Self, Env: e, Now: func() unit.Mono { return n.clock.Mono() }, Hosts: hosts}, c.SharedPlan)
	p = plans.Current()
	post.plan, c.Plan = p, nil // The closures below would keep the folder's plan in memory.
	config := edge.Config{Self: c.Self, Plan: p, Trail: trail, Boot: c.Boot, Rand: c.Rand, Founder: c.Founder, Copied: c.Copied, PutBack: c.PutBack, Memory: c.Memory, Space: c.Space}
	if n.edge, err = edge.Open(config, logs, now); err != nil {
		return nil, err
	}
	if len(logs[commitlog.ID].Frames) == 0 {
		n.edge.BeginAsNewcomer()
	}
	if n.keeper, err = backup.NewKeeper(c.Self, p, e, logs); err != nil {
		return nil, err
	}
	n.keeper.WatchSpace(c.CopySpace)
	n.edge.WatchPlans(plans.Unsaved)
	n.clock, n.pacer = n.edge.Clock(), n.edge.Pacer()
	n.pacer.Dedicated = p.Nodes[c.Self].StewardMachine
	n.clock.SetPeers(p.Nodes[c.Self].Peers)
	n.site = &steward.Site{Env: e, Clock: n.clock, Pacer: n.pacer, Plan: p, Self: c.Self, InDoubt: n.edge.InDoubt, LostBefore: n.edge.LostBefore}
	n.duty.openedAt = now.Mono
	n.defunct = p.Nodes[c.Self].State == plan.Retired
	outdated := n.edge.OutdatesMark(c.Boot)
	n.host, err = replica.Open(replica.Config{
		Self: c.Self, Env: e, Rand: c.Rand, Past: n.past(), Copied: c.Copied, Moved: n.edge.FromClosedLog(),
		Proven:       func(id unit.StewardID) bool { return !c.Copied && trail.Found(replicaLog(id)) == recovery.Matches },
		Contradicted: func(id unit.StewardID) bool { return !outdated && trail.Found(replicaLog(id)) == recovery.Contradicts },
		PutBack:      c.PutBack,
		Witnessed:    n.edge.Witnessed,
		RaiseBar:     n.edge.RaiseBar,
		Newcomer:     n.edge.Newcomer,
		Unmet:        n.edge.Unmet,
		Missed:       n.edge.Missed,
		CatchUp:      n.edge.CatchUp,
		HasPeersPlan: n.edge.HasPeersPlan,
		UnsavedPlan:  plans.Unsaved,
		FirstState:   n.firstState,
		Remains:      ledger.Remains,
		StaysAlone:   unwitnessed,
		MissedBy:     n.reach.missedBy,
		NewMachine:   func(g *replica.Group) replica.Machine { return steward.New(n.site, g) },
	}, p, logs, now.Mono)
	if err == nil {
		n.noteWitnesses()
	}
	return n, err
}

// Advance tells the node the time.
func (n *Node) Advance(now unit.Instant) {
	n.clock.Advance(now)
	n.pacer.Begin(now.Mono)
	n.host.Advance(now.Mono)
}

// Expect makes requests that are about to be submitted quicker. It changes nothing.
func (n *Node) Expect(requests []call.Request) { n.edge.Expect(requests) }

// Submit decides a request. Its answer comes now, or from a later call.
func (n *Node) Submit(t call.Ticket, r *call.Request) { n.Take(t, r) }

// Take is Submit, and reports whether the request is kept to wait for something other than the disk.
func (n *Node) Take(t call.Ticket, r *call.Request) (kept bool) {
	if self := &n.Plan().Nodes[n.self]; self.StewardMachine {
		n.env.Answer(t, refusal(self.Name))
		return false
	}
	if n.defunct { // It has no steward left to tell it that an operator has dropped its reservations.
		n.env.Answer(t, &call.Answer{Outcome: call.Unavailable, Cause: "the edge is retired"})
		return false
	}
	return n.edge.Submit(t, r)
}

// Receive takes a message from another node, or from this one.
func (n *Node) Receive(from unit.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		n.forSteward(from, m.Group, m)
	case *wire.CheckIn:
		n.forSteward(from, m.Group, m)
	case *wire.Report:
		n.forSteward(from, m.Group, m)
	case *wire.FounderBid:
		n.hearBid(from, m)
	case *wire.FounderChosen:
		n.host.Chosen(m.Founder)
	case *wire.Standing:
		n.fromLeader(from, m.Group, m.Term, m)
	case *wire.Statement:
		n.fromLeader(from, m.Group, m.Term, m)
	case *wire.Barred:
		n.host.Barred(m)
	case *wire.Redirect:
		n.suspectLeader(m)
		n.edge.Receive(from, m)
	case *wire.Unreached:
		n.hearUnreached(from, m)
	case *wire.Bundle:
		for _, part := range m.Parts {
			n.Receive(from, part)
		}
	case *wire.Ping:
		pong := n.clock.Answer(m)
		pong.Plan = n.Plan().Rank()
		n.env.Send(from, pong)
		if m.Started {
			n.clock.Retry(from)
			n.edge.Retry(from)
		}
		n.comparePlans(from, m.Plan)
	case *wire.Pong:
		n.clock.Hear(from, m)
		n.reach.answered(from)
		n.comparePlans(from, m.Plan)
		n.plans.Tidy()
	case *wire.HungUp:
		n.host.HungUp(from)
	case *wire.NewPlan:
		n.hearPlan(m)
	case *wire.Ship:
		n.keeper.Store(from, m)
	case *wire.AskCopy:
		n.keeper.Tell(from)
	case *wire.Discard:
		n.keeper.Discard(from, m)
	case *wire.Fetch:
		n.keeper.Lend(n.clock.Mono(), from, m)
	default:
		if m.Class() == wire.ClassRaft {
			n.host.Receive(from, m)
		} else {
			n.edge.Receive(from, m)
		}
	}
}

func replicaLog(id unit.StewardID) disk.LogID { return disk.LogID{Kind: disk.Replica, N: uint32(id)} }

func stewardOf(g *replica.Group) *steward.Steward {
	return g.Machine().(*steward.Steward) //nolint:forcetypeassert // NewMachine makes nothing else
}

// Saved tells the node that more frames of a log are synced.
func (n *Node) Saved(log disk.LogID, frames int) {
	n.trail.Saved(log, frames)
	switch log.Kind {
	case disk.Edge, disk.Tip:
		if log.Kind == disk.Edge && n.edge.Known() { // A crash can now resume only this run, which has done without the lost plans.
			n.trail.AcceptDamage(planlog.ID)
		}
		n.edge.Synced(log, frames)
	case disk.Plan:
		if n.plans.Saved(frames) {
			n.adoptPlan()
		}
	case disk.Replica:
		n.host.Saved(log, frames)
		n.trail.Believe(log, n.host.Recovered(unit.StewardID(log.N)))
	case disk.Backup:
		n.keeper.Saved(log, frames)
	}
}

// Loaded delivers a log that the node asked to read.
func (n *Node) Loaded(log disk.LogID, c disk.Contents) {
	if log != planlog.ID {
		n.keeper.Loaded(n.clock.Mono(), log, c)
	} else if n.plans.Loaded(c) {
		n.adoptPlan()
	}
}

// Flush emits writes and messages, and returns when to wake the node if nothing happens.
func (n *Node) Flush() unit.Mono {
	n.pacer.Open(n.edge.AnswersWait())
	n.followEdge()
	wake := n.stop()
	// Once the edge has saved a frame, the folder stops counting as a copy. The copy's replicas
	// must be discarded or on trial on disk by then, or a crash would bring them back as current.
	n.copied = n.copied && n.host.Opening()
	if !n.copied {
		wake = min(wake, n.edge.Flush())
	}
	if !n.announced {
		n.announce()
	}
	wake = min(wake, n.clock.Poll(n.ping), n.remind(), n.keepWarm(), n.watchReach(), n.keeper.Flush(n.clock.Mono()))
	n.updateDuty()
	n.budgetStewards()
	raftWake := n.host.Flush()
	leading := false
	for _, g := range n.host.Groups() {
		n.trail.Believe(replicaLog(g.ID()), n.host.Recovered(g.ID()))
		s := stewardOf(g)
		wake, leading = min(wake, s.Flush()), leading || s.Leading()
		if order := s.Ordered(); order != nil {
			n.savePlan(order)
		}
	}
	if leading {
		raftWake = n.host.Flush()
	}
	n.post.flush()
	return min(wake, raftWake, n.fillOutline(), n.pacer.Close())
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

// Edge describes this node's edge.
func (n *Node) Edge() view.Edge {
	v := n.edge.View()
	if !v.Ready {
		v.Waiting += n.awaitedBars()
	}
	if moved := n.host.OnTrial(); len(moved) > 0 && !v.Ready {
		v.Waiting += fmt.Sprintf("; its folder was moved, so if steward %s has no majority without moved members, run 'headroom attest all'", n.Plan().Stewards[moved[0]].Name)
	}
	v.BootMark, v.FormerCopies, v.Memory = n.marked, n.keeper.Former(), n.memory
	return v
}

// Hosted lists the stewards that have a replica here.
func (n *Node) Hosted() (ids []unit.StewardID) {
	for _, g := range n.host.Groups() {
		ids = append(ids, g.ID())
	}
	return ids
}

// Applied is view.Steward's Generation and Applied, without the cost of the rest.
func (n *Node) Applied(id unit.StewardID) (unit.Generation, uint64) {
	g := n.host.Group(id)
	if g == nil {
		return 0, 0
	}
	return g.Generation(), stewardOf(g).Applied()
}

// Steward describes this node's replica of a steward, if it has one.
func (n *Node) Steward(id unit.StewardID, holders bool) (view.Steward, bool) {
	g := n.host.Group(id)
	if g == nil {
		return view.Steward{}, false
	}
	v := stewardOf(g).View(holders)
	v.Term, v.Voters, v.Learners = g.Term(), append(v.Voters, g.Voters()...), append(v.Learners, g.Learners()...)
	v.Leader, v.HasLeader = g.Leader()
	v.WaitsFor = g.Awaited()
	v.Needs, v.Holds = g.Needs()
	v.Roster, v.Missed = g.RosterIndex(), n.reach.missed(id, v.Voters)
	return v, true
}
