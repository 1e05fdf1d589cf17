// Package check is the simulator's referee. It keeps its own record of what edges acknowledged,
// in true time and across their restarts, and holds every answer and every step against it.
// Package judge does the like for a finished run, from the clients' side alone.
package check

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// Allowance is how far from the true time a node may place an expiry, or read one as passed.
// Capacity gets no allowance: it must be held until the stated expiry in true time.
const Allowance = 250 * time.Millisecond

// Node is what the checker reads of a process.
type Node interface {
	Plan() *plan.Plan
	Edge() view.Edge
	Hosted() []unit.StewardID
	Applied(id unit.StewardID) (unit.Generation, uint64)
	Steward(id unit.StewardID, holders bool) (view.Steward, bool)
}

// Counts are the things that the checker saw happen.
type Counts struct {
	Admits, Rejects, Repeats, Releases, Extends, Modifies, Reads, Doubts uint64
	Transfers, Reclaims, Fences, Drains                                  uint64
	Renewed, Kept                                                        uint64 // restored reservations that became ordinary
	Restored                                                             uint64 // readings of restored reservations that were held against the log that they came from
	Joins, Fallbacks, Waits, Moves, Events                               uint64
}

// Checker watches one world. The first violation halts it.
type Checker struct {
	Counts Counts
	// Blind, if set, says how much time has passed that nothing has shown a machine. Its process
	// may then count a ttl, or show an expired reservation, by the time that it believes.
	Blind func(*world.Machine) time.Duration
	// FewEvents says that the edges keep so few events that a reader may fall behind them.
	FewEvents bool

	world       *world.World
	violation   *Violation
	plan        *plan.Plan // the newest that any node has adopted
	ops         []*op      // by ticket; nil once answered or abandoned
	edges       []*edge
	links       []*link
	linkIDs     map[string]unit.LinkID // by every name that a link has had
	stewards    []*steward
	committed   map[unit.LinkID]bool // the limits that a committed ledger has had
	proposed    []*plan.Plan
	refoundedAt unit.Time // a refounded steward last committed its first entry then
	dormant     map[*world.Machine]*process
	unclear     []*reservation // those whose claims have several routes
	trial       bool           // this is a copy that tries one of them, and halts nothing
}

// edge is what the checker knows of one node.
type edge struct {
	id           unit.NodeID
	processes    []*process // more than one while a clone runs beside its original
	incarnations []*incarnation
	lives        []*life
	routes       map[string][]pastRoute     // by path
	planned      plan.Version               // the highest that any of its processes has had
	wentBack     bool                       // one has had a lower since
	taken        call.Ticket                // its latest request
	held         map[*plan.Plan]call.Ticket // what that was when each plan was last seen
	streams      map[uint64]*eventRecord
	closed       map[unit.RunID]*incarnation // the runs that have begun a clean stop
	crashes      int
	excused      bool      // something has happened to it that may rightly put it in doubt
	excusedAt    unit.Time // the last time that it did, or that the edge was seen on another machine
	settled      bool      // an incarnation that began after that has checked in everywhere
	lastSeen     *world.Machine
	switchedAt   unit.Time // lastSeen last changed then
	forfeited    bool      // an operator has had its quota taken
	stewardless  bool      // it has served with no steward to confirm its log

	damagedAt       unit.Time // it last had an excuse that is more than a power loss then
	mayLackReleases bool      // it has yet to recover from that
	onTrust         bool      // it has yet to serve after RestsOnTrust
}

// process is what the checker knows of one running process.
type process struct {
	edge         *edge
	machine      *world.Machine
	incarnation  *incarnation // the last in which it could show reservations, or else its edge's latest
	node         Node
	plans        []*plan.Plan // all that it has been seen with, in order
	view         view.Edge
	began        unit.Time
	applied      map[unit.StewardID]position
	strangers    []unit.StewardID // see ToldUnknown
	listing      *listing
	answered     turn // the latest that has had an answer which rests on the log
	life         *life
	acknowledged *unit.Time // see stamp
}

// New returns a checker for a cluster founded with p.
func New(w *world.World, p *plan.Plan) *Checker {
	c := &Checker{world: w, linkIDs: map[string]unit.LinkID{}, committed: map[unit.LinkID]bool{}, dormant: map[*world.Machine]*process{}}
	c.adopt(p)
	return c
}

// Violation is the first broken promise, or nil.
func (c *Checker) Violation() *Violation { return c.violation }

// Plan is the newest plan that any node has adopted.
func (c *Checker) Plan() *plan.Plan { return c.plan }

// Fail records a violation and halts the world.
func (c *Checker) Fail(name Name, format string, args ...any) {
	if c.violation != nil {
		return
	}
	c.violation = &Violation{Name: name, At: c.world.Now(), Detail: fmt.Sprintf(format, args...)}
	if !c.trial {
		c.world.Logf("VIOLATION %v", c.violation)
		c.world.Halt()
	}
}

func (c *Checker) edge(id unit.NodeID) *edge {
	for int(id) >= len(c.edges) {
		e := &edge{
			id: unit.NodeID(len(c.edges)), routes: map[string][]pastRoute{}, held: map[*plan.Plan]call.Ticket{},
			streams: map[uint64]*eventRecord{}, closed: map[unit.RunID]*incarnation{},
		}
		e.begin(0)
		c.edges = append(c.edges, e)
	}
	return c.edges[id]
}

func (c *Checker) find(m *world.Machine) *process {
	for _, p := range c.edge(m.ID).processes {
		if p.machine == m {
			return p
		}
	}
	return nil
}

func (c *Checker) process(m *world.Machine) *process {
	p := c.find(m)
	if p == nil {
		e := c.edge(m.ID)
		p = &process{edge: e, machine: m, began: c.world.Time(), incarnation: e.incarnations[len(e.incarnations)-1], applied: map[unit.StewardID]position{}}
		e.processes = append(e.processes, p)
	}
	return p
}

// observe reads a process's plan and its view of itself.
func (c *Checker) observe(m *world.Machine, n Node) *process {
	c.followPlan(m.ID, n.Plan())
	p := c.process(m)
	before := p.view
	p.node, p.view = n, n.Edge()
	c.notePlan(p.edge, p.readPlan().Version)
	if p.at(recovery.Restoring) && c.lostItsWitness(p, &before) {
		c.Excuse(m.ID)
	}
	c.follow(p)
	c.checkBlindness(p, &before)
	p.incarnation.seen(c.world.Time())
	if p.confirmed() {
		p.incarnation.confirmedTo = p.edge.taken
	}
	p.age()
	return p
}

// readPlan returns the process's present plan, which it may have adopted within this step.
func (p *process) readPlan() *plan.Plan {
	now := p.node.Plan()
	if len(p.plans) == 0 || p.plans[len(p.plans)-1] != now {
		p.plans = append(p.plans, now)
	}
	p.edge.held[now] = p.edge.taken
	return now
}

// Stepped checks promises 1 and 4 after a step of one process.
func (c *Checker) Stepped(m *world.Machine, n Node) {
	p := c.observe(m, n)
	if p.at(recovery.Closed) {
		p.edge.closed[p.view.Saved.Run] = p.incarnation
	}
	for _, s := range n.Hosted() {
		c.readLedger(p, n, s)
	}
	c.readSlack(p)
	c.checkLinks()
}

// MidStep reads a process's committed ledgers in the course of a step. By its end a replica may have
// been discarded, and the checker would never see a grant that an edge has been told of.
func (c *Checker) MidStep(m *world.Machine, n Node) {
	c.followPlan(m.ID, n.Plan())
	for _, s := range n.Hosted() {
		c.readLedger(c.process(m), n, s)
	}
}

// Crashed notes that a machine's process is gone, and with it the answers that it owed.
func (c *Checker) Crashed(m *world.Machine) {
	p := c.process(m)
	p.edge.crashes++
	p.view = view.Edge{}
	c.dropHands(p)
	p.edge.processes = slices.DeleteFunc(p.edge.processes, func(other *process) bool { return other == p })
	for t, o := range c.ops {
		if o != nil && o.process == p {
			c.ops[t] = nil
			c.settle(o, true)
		}
	}
}

// Unanswered finds a request that a running process still owes an answer.
func (c *Checker) Unanswered() (unit.NodeID, call.Request, bool) {
	for _, o := range c.ops {
		if o != nil {
			return o.edge.id, o.Request, true
		}
	}
	return 0, call.Request{}, false
}

// Edge is View of the machine that has a node's address.
func (c *Checker) Edge(id unit.NodeID) *view.Edge { return c.View(c.world.Machines[id]) }

// View is a process's view of itself when it was last observed, or zero if the machine is down.
func (c *Checker) View(m *world.Machine) *view.Edge {
	if p := c.find(m); p != nil {
		return &p.view
	}
	return new(view.Edge)
}

// Ledger is the latest committed state of a steward that any replica has shown.
func (c *Checker) Ledger(id unit.StewardID) *view.Steward { return &c.stewards[id].view }
