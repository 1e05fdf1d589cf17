// Package check is the simulator's referee. It keeps its own record of what edges acknowledged,
// in true time and across their restarts, and holds every answer and every step against it.
// Package judge does the like for a finished run, from the clients' side alone.
package check

import (
	"fmt"
	"math"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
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
	Transfers, Reclaims, Fences, Drains, Breaks                          uint64
	Joins, Fallbacks, Waits, Moves, Events                               uint64

	Advice    uint64 // rejections that were advisory
	Shrinks   uint64 // accounts of which a short deadline left only the long allowances
	Restored  uint64 // reservations that a break had to keep
	Undone    uint64 // ids with an answered change in a tail
	Kept      uint64 // restored reservations that outlived their fence on an operator's word
	Fits      uint64 // confirmations after a break, each held to the quota alone
	Takeovers uint64 // runs that have continued a log which they had as the standby
	TailCalls uint64 // calls that named a revision from a tail

	BesideMoved uint64 // admits that were held to the traffic which a change of paths has sent over their links
}

// Checker watches one world. The first violation halts it.
type Checker struct {
	Counts Counts
	// Answers is a digest of all that callers were told and when, but for whether it was advice.
	Answers uint64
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
	foreseenAt  map[plan.Crossing]unit.Time
	refoundedAt unit.Time    // a refounded steward last committed its first entry then
	mendedIn    plan.Version // the first at feature version 9
	rerouted    bool         // some plan has had an outage or a detour
	fast        fastClocks
	dormant     map[*world.Machine]*process
	excuses     map[*world.Machine]*excuse
	insisting   map[*world.Machine]insistence
	unclear     []*reservation // those whose claims have several routes
	trial       bool           // this is a copy that tries one of them, and halts nothing
}

// edge is what the checker knows of one node, and of its standby.
type edge struct {
	id           unit.NodeID
	processes    []*process // more than one while a clone runs beside its original
	incarnations []*incarnation
	sequences    map[uint64]call.Event // the events of every incarnation
	classes      map[string][]string   // by id, all that it has been asked for in
	origins      map[revisionOf]*origin
	routes       map[string][]pastRoute     // by path
	plans        []*plan.Plan               // all that its processes have had
	planned      plan.Version               // the highest of those
	wentBack     bool                       // one has had a lower since
	taken        call.Ticket                // its latest request
	held         map[*plan.Plan]call.Ticket // what that was when each plan was last seen
	runs         map[unit.RunID]run
	newest       unit.RunNumber                   // the highest of those
	closed       map[unit.RunID]*closing          // the runs that have begun a clean stop
	registered   map[unit.RunID]bool              // the runs that home has checked in
	latest       map[unit.IncarnationID]unit.Mark // the last of those in each incarnation
	paired       unit.Mark                        // Home lists both halves, by the word of this run. It is zero otherwise.
	machines     map[*world.Machine]unit.Time     // when a process was last seen on each
	wrongWall    bool                             // one of those has had a wrong wall clock
	crashes      int
	forfeited    bool        // an operator has had its quota taken,
	forfeitedAt  call.Ticket // last before this request
}

// process is what the checker knows of one running process.
type process struct {
	edge        *edge
	machine     *world.Machine
	incarnation *incarnation // one that is no part of the edge's history, until its verdict
	node        Node
	plans       []*plan.Plan // all that it has been seen with, in order
	view        view.Edge
	began       unit.Time
	applied     map[unit.StewardID]position
	listing     *listing
	answered    turn       // the latest that has had an answer which rests on the log
	saved       *unit.Mark // see savedBy
	run         unit.RunID // the last that it has shown
	outrun      unit.RunID // see HeardOfRun
	waiting     []*op      // These were taken after a break, and may be waiting for quota.
	needs       []need     // see checkConfirmed

	orderedAfter *unit.Mark // An order to end a fence is in the frame after this one, which is not yet synced.
}

// New returns a checker for a cluster founded with p.
func New(w *world.World, p *plan.Plan) *Checker {
	c := &Checker{
		world: w, linkIDs: map[string]unit.LinkID{}, committed: map[unit.LinkID]bool{}, foreseenAt: map[plan.Crossing]unit.Time{},
		dormant: map[*world.Machine]*process{}, excuses: map[*world.Machine]*excuse{}, insisting: map[*world.Machine]insistence{},
	}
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
	id = c.plan.EdgeOf(id)
	for int(id) >= len(c.edges) {
		e := &edge{
			id: unit.NodeID(len(c.edges)), routes: map[string][]pastRoute{}, held: map[*plan.Plan]call.Ticket{},
			sequences: map[uint64]call.Event{}, origins: map[revisionOf]*origin{}, closed: map[unit.RunID]*closing{},
			runs: map[unit.RunID]run{}, registered: map[unit.RunID]bool{}, latest: map[unit.IncarnationID]unit.Mark{}, machines: map[*world.Machine]unit.Time{},
		}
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
		p = &process{edge: e, machine: m, began: c.world.Time(), incarnation: newIncarnation(e), applied: map[unit.StewardID]position{}}
		e.processes = append(e.processes, p)
	}
	return p
}

// observe reads a process's plan and its view of itself.
func (c *Checker) observe(m *world.Machine, n Node) *process {
	c.followPlan(m.ID, n.Plan())
	p := c.process(m)
	before := p.view.Written
	p.node, p.view = n, n.Edge()
	c.notePlan(p.edge, p.readPlan().Version)
	if p.view.Written.Run == before.Run {
		p.noteSaved(p.view.Saved)
		c.checkNeeds(p)
	} else { // The run has ended in this step, and nothing shows how far it got.
		before, p.needs = before.At(math.MaxUint64), nil
		p.noteSaved(before)
	}
	for _, o := range p.waiting {
		o.accounts = append(o.accounts, p.view.Accounts)
	}
	c.follow(p)
	c.followRun(p)
	c.followPair(p)
	c.checkExit(p)
	return p
}

// readPlan returns the process's present plan, which it may have adopted within this step.
func (p *process) readPlan() *plan.Plan {
	now := p.node.Plan()
	if len(p.plans) == 0 || p.plans[len(p.plans)-1] != now {
		p.plans = append(p.plans, now)
	}
	if _, known := p.edge.held[now]; !known {
		p.edge.plans = append(p.edge.plans, now)
	}
	p.edge.held[now] = p.edge.taken
	return now
}

// Stepped checks promises 1 and 4 after a step of one process.
func (c *Checker) Stepped(m *world.Machine, n Node) {
	p := c.observe(m, n)
	if c.checkStopped(p); p.closed() {
		p.edge.closed[p.view.Saved.Run] = &closing{p.incarnation, p.incarnation.lastExpiry(func(unit.LinkID) bool { return true })}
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
