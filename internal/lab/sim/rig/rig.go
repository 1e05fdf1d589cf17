// Package rig is a simulated cluster of the shipped nodes with the checker attached, and the
// handles that a client, an operator or a fault needs. Package chaos pulls them at random,
// and this package's tests pull them by script.
package rig

import (
	"fmt"
	"runtime/debug"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Cluster is a world whose machines run node.Node.
type Cluster struct {
	*world.World
	Check *check.Checker
	// Watch, if set, is called after each step has been checked.
	Watch func(m *world.Machine)

	folders []*plan.Plan // the plan that each node's folder was made with
	cuts    map[route]int
	waiting map[call.Ticket]func(*call.Answer)
}

type route struct{ from, to unit.NodeID }

// New founds a cluster, with every machine still down. It sets the config's hooks itself.
func New(t *topology.Topology, config world.Config) *Cluster {
	c := &Cluster{cuts: map[route]int{}, waiting: map[call.Ticket]func(*call.Answer){}}
	config.Open, config.Answered, config.Stepped = c.open, c.answered, c.stepped
	config.Crashed = func(m *world.Machine) { c.Check.Crashed(m.ID) }
	c.World = world.New(config)
	c.Net.Blocked = c.blocked
	c.Check = check.New(c.World, placement.Found(t, "simulated"))
	c.Grow()
	return c
}

// Grow makes a machine for each node that the newest plan has added, and returns those.
func (c *Cluster) Grow() []*world.Machine {
	had := len(c.Machines)
	for p := c.Plan(); len(c.Machines) < len(p.Nodes); {
		c.Add().Physical = true
		c.folders = append(c.folders, p)
	}
	return c.Machines[had:]
}

// Plan is the newest plan that any node has adopted.
func (c *Cluster) Plan() *plan.Plan { return c.Check.Plan() }

// Node returns a machine's process, or nil if it is down.
func (c *Cluster) Node(id unit.NodeID) *node.Node {
	n, _ := c.Machines[id].Process.(*node.Node)
	return n
}

func (c *Cluster) open(b world.Boot) (world.Process, error) {
	return node.Open(b.Config(c.folders[b.Self]), b.Env, b.Logs, b.Now)
}

// Start boots a machine, unless it is up.
func (c *Cluster) Start(id unit.NodeID) {
	if m := c.Machines[id]; !m.Up() {
		if err := m.Start(); err != nil {
			c.Check.Fail(check.Stuck, "n%d does not start: %v", id, err)
		}
	}
}

func (c *Cluster) stepped(m *world.Machine) {
	c.Check.Stepped(m.ID, c.Node(m.ID))
	if c.Watch != nil {
		c.Watch(m)
	}
}

// Ask sends a client's request. If then is not nil, it gets the answer, should one come.
func (c *Cluster) Ask(id unit.NodeID, r call.Request, then func(*call.Answer)) {
	c.Machines[id].Do(func() {
		n := c.Node(id)
		t := c.Check.Submitted(id, n.Plan(), r)
		if c.Trace != nil {
			c.Logf("n%d takes #%d %s", id, t, describeRequest(&r))
		}
		if then != nil {
			c.waiting[t] = then
		}
		n.Submit(t, &r)
	})
}

func (c *Cluster) answered(m *world.Machine, t call.Ticket, a *call.Answer) {
	if c.Trace != nil {
		c.Logf("n%d answers #%d %s", m.ID, t, describeAnswer(a))
	}
	c.Check.Answered(t, a)
	if then := c.waiting[t]; then != nil {
		delete(c.waiting, t)
		kept := *a
		c.After(0, func() { then(&kept) })
	}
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

func describeRequest(r *call.Request) string {
	name := [...]string{"?", "reserve", "release", "extend", "modify", "get", "list"}[r.Op]
	if r.Op == call.List {
		return fmt.Sprintf("list from %d, %d at most", r.Cursor, r.Limit)
	}
	return fmt.Sprintf("%s %s path=%q links=%v kbps=%d ttl=%v until=%v", name, r.ID, r.Path, r.Links, r.Rate, r.TTL, sinceOrigin(r.Until))
}

func describeAnswer(a *call.Answer) string {
	name := [...]string{
		"?", "ok", "rejected", "invalid", "exists", "ended", "frozen", "not found", "maybe lost", "unavailable", "overloaded",
	}[a.Outcome]
	switch r := &a.Reservation; {
	case a.Outcome == call.Rejected:
		return fmt.Sprintf("%s: %s %s", name, a.Link, [...]string{"?", "is full", "has quota on its way", "is cut off", "is catching up", "has a suspect clock"}[a.Reason])
	case a.Page != nil:
		return fmt.Sprintf("%s %+v", name, *a.Page)
	case r.ID != "":
		return fmt.Sprintf("%s %s %v kbps=%d expires=%v unconfirmed=%t", name, r.ID, r.Links, r.Rate, sinceOrigin(r.Expires), r.Unconfirmed)
	}
	return name + " " + a.Cause
}

func sinceOrigin(t unit.Time) time.Duration {
	if t == 0 {
		return 0
	}
	return t.Sub(world.Origin)
}
