// Package rig is a simulated cluster of the shipped nodes with the checker attached, and the
// handles that a client, an operator or a fault needs. Package chaos pulls them at random,
// and this package's tests pull them by script.
package rig

import (
	"runtime/debug"
	"slices"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Cluster is a world whose machines run node.Node.
type Cluster struct {
	*world.World
	Check *check.Checker
	// Watch, if set, is called after each step has been checked.
	Watch func(m *world.Machine)

	// Memory is what each process that starts may use, in bytes. Zero means no limit.
	Memory int64
	// Release, if set, gives the highest feature version that a node's next process supports.
	Release func(unit.NodeID) plan.Features
	// Space, if set, says what the log of a node that starts from now on has of its disk.
	Space func(unit.NodeID) disk.Space
	// Originals are the machines whose nodes have been given to others.
	Originals []*world.Machine

	closed   map[*world.Machine]bool // Its log ends with a synced close record.
	folders  []*plan.Plan            // the plan that each node's folder was made with
	cuts     map[route]int
	reroutes []*plan.Plan // The cluster has made these by itself, so nobody signs them.
	waiting  map[call.Ticket]asked
	looked   map[*node.Node]work.Cost // So much of the present step has gone on the simulator's own views.

	scrapped []*world.Machine // An operator has said that they will never start again.
}

type route struct{ from, to unit.NodeID }

// New founds a cluster, with every machine still down. It sets the config's hooks itself.
func New(t *topology.Topology, config world.Config) *Cluster {
	return NewAt(plan.SupportedFeatures, t, config)
}

// NewAt is New for a cluster of some feature version.
func NewAt(features plan.Features, t *topology.Topology, config world.Config) *Cluster {
	first := placement.Found(t, "simulated")
	foundAt(first, features)
	c := &Cluster{closed: map[*world.Machine]bool{}, cuts: map[route]int{}, waiting: map[call.Ticket]asked{}, looked: map[*node.Node]work.Cost{}}
	config.Open, config.Answered, config.Stepped = c.open, c.answered, c.stepped
	config.MidStep, config.Crashed, config.Rebooted = c.midStep, c.crashed, c.rebooted
	c.World = world.New(config)
	c.Net.Blocked = c.blocked
	c.Check = check.New(c.World, first)
	c.Grow()
	return c
}

// Grow makes a machine for each node that the newest plan has added, and returns those.
func (c *Cluster) Grow() []*world.Machine {
	had := len(c.Machines)
	for p := c.Plan(); len(c.Machines) < len(p.Nodes); {
		if m := c.Add(); p.Nodes[m.ID].IsStandby() {
			c.Check.ExcuseOn(m) // It has no log until it has paired.
		}
		c.folders = append(c.folders, p)
	}
	return c.Machines[had:]
}

// Reissue puts the newest plan into a node's folder, from which its next start takes it.
func (c *Cluster) Reissue(id unit.NodeID) { c.folders[id] = c.Plan() }

// Plan is the newest plan that any node has adopted.
func (c *Cluster) Plan() *plan.Plan { return c.Check.Plan() }

// Node returns the process at a node's address, or nil if it is down.
func (c *Cluster) Node(id unit.NodeID) *node.Node { return NodeOn(c.Machines[id]) }

// NodeOn returns a machine's process, or nil if it is down.
func NodeOn(m *world.Machine) *node.Node {
	n, _ := m.Process.(*node.Node)
	return n
}

func (c *Cluster) open(b world.Boot) (world.Process, error) {
	config := b.Config(c.folders[b.Self])
	if config.Memory = c.Memory; c.Release != nil {
		config.Features = c.Release(b.Self)
	}
	if c.Space != nil {
		config.Space = func() disk.Space { return c.Space(b.Self) }
	}
	return node.Open(config, b.Env, b.Logs, b.Now)
}

// Start runs a node, unless it is up.
func (c *Cluster) Start(id unit.NodeID) { c.StartOn(c.Machines[id]) }

// StartOn runs a process on a machine, unless it has one.
func (c *Cluster) StartOn(m *world.Machine) {
	if m.Up() || slices.Contains(c.scrapped, m) {
		return
	}
	c.starting(m)
	if err := m.Start(); err != nil {
		c.Check.Fail(check.Stuck, "%v does not start: %v", m, err)
	}
}

// look lets the simulator take views of a node within a step, which no real one is asked for with each request.
func (c *Cluster) look(m *world.Machine, at func(*node.Node)) {
	n := NodeOn(m)
	before := n.StepCost()
	at(n)
	c.looked[n] += n.StepCost() - before
}

func (c *Cluster) stepped(m *world.Machine) {
	n := NodeOn(m)
	cost := n.StepCost() - c.looked[n]
	if delete(c.looked, n); cost > work.StepBudget {
		c.Check.Fail(check.LongStep, "a step of %v cost %d, over the budget of %d", m, cost, work.StepBudget)
	}
	if n.Plan().Author == thief {
		c.Check.Fail(Forged, "%v has taken a forged plan", m)
		return
	}
	c.Check.Stepped(m, n)
	c.watchStop(m)
	if c.Watch != nil {
		c.Watch(m)
	}
}

func (c *Cluster) midStep(m *world.Machine) { c.Check.MidStep(m, NodeOn(m)) }

// Ask sends a client's request. If then is not nil, it gets the answer, should one come.
func (c *Cluster) Ask(id unit.NodeID, r call.Request, then func(*call.Answer)) {
	c.AskOn(c.Serving(id), r, then)
}

// AskOn is Ask for a client that talks to one machine, which may have been replaced.
func (c *Cluster) AskOn(m *world.Machine, r call.Request, then func(*call.Answer)) {
	m.Ask(func() { c.submit(m, r, then) })
}

// AskTogether is Ask for requests that one step takes, as it does a batch. Their changes share a frame of the log.
func (c *Cluster) AskTogether(id unit.NodeID, requests []call.Request, then func(call.Request, *call.Answer)) {
	m := c.Serving(id)
	m.Ask(func() {
		for _, r := range requests {
			c.submit(m, r, func(a *call.Answer) { then(r, a) })
		}
	})
}

// Cut stops every message from one of the first nodes to one of the second, until heal is called.
func (c *Cluster) Cut(from, to []unit.NodeID) (heal func()) {
	c.Logf("cut %v -> %v", from, to)
	cuts := c.cuts
	each := func(change int) {
		for _, a := range from {
			for _, b := range to {
				cuts[route{a, b}] += change
			}
		}
	}
	each(1)
	return func() {
		c.Logf("heal %v -> %v", from, to)
		each(-1)
	}
}

// Isolate cuts some nodes off from all the others, both ways.
func (c *Cluster) Isolate(side []unit.NodeID) (heal func()) {
	rest := c.Others(side...)
	out, in := c.Cut(side, rest), c.Cut(rest, side)
	return func() { out(); in() }
}

// HealAll ends every cut.
func (c *Cluster) HealAll() { c.cuts = map[route]int{} }

// blocked also does what the peer transport does: neither end talks to a node that it knows is retired.
func (c *Cluster) blocked(from, to unit.NodeID, _ wire.Message) bool {
	return c.cuts[route{from, to}] > 0 || c.turnsAway(from, to) || c.turnsAway(to, from)
}

func (c *Cluster) turnsAway(id, peer unit.NodeID) bool {
	n := c.Node(id)
	return n != nil && int(peer) < len(n.Plan().Nodes) && n.Plan().Nodes[peer].State == plan.Retired
}

// Leader returns the running node that leads a steward in the highest generation and term.
func (c *Cluster) Leader(s unit.StewardID) (id unit.NodeID, v view.Steward, found bool) {
	for _, m := range c.Machines {
		if !m.Running() || int(s) >= len(c.Node(m.ID).Plan().Stewards) {
			continue
		}
		own, ok := c.Node(m.ID).Steward(s, false)
		if ok && own.Leading && (!found || own.Generation > v.Generation || own.Generation == v.Generation && own.Term > v.Term) {
			id, v, found = m.ID, own, true
		}
	}
	return id, v, found
}

// SetLinkDown tells the leader of a link's steward, if there is one, that the link is cut or mended.
func (c *Cluster) SetLinkDown(link unit.LinkID, down bool) {
	if id, _, led := c.Leader(c.Plan().Links[link].Steward); led {
		if down {
			c.Check.LinkCut(link)
		}
		m := c.Machines[id]
		m.Do(func() { _ = NodeOn(m).SetLinkDown(link, down) }) // A refusal changes nothing.
	}
}

// Play runs a script, and returns the first violation. A panic is one too.
func (c *Cluster) Play(script func()) (v *check.Violation) {
	defer func() {
		if cause := recover(); cause != nil {
			c.Check.Fail(check.Panic, "%v\n%s", cause, debug.Stack())
		}
		v = c.Check.Violation()
	}()
	script()
	return nil
}
