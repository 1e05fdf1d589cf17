// Package check is the simulator's referee. It keeps its own record of what edges acknowledged,
// in true time and across their restarts, and holds every answer and every step against it.
// Package judge does the like for a finished run, from the clients' side alone.
package check

import (
	"fmt"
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
	Transfers, Reclaims, Fences, Drains                                  uint64
}

// Checker watches one world. The first violation halts it.
type Checker struct {
	Counts Counts
	// Blind, if set, says how much time has passed that nothing has shown a node. It
	// may then count a ttl, or show an expired reservation, by the time that it believes.
	Blind func(unit.NodeID) time.Duration

	world     *world.World
	violation *Violation
	plan      *plan.Plan // the newest that any node has adopted
	ops       []*op      // by ticket; nil once answered or abandoned
	edges     []*edge
	links     []*link
	stewards  []*steward
}

// edge is the record of one node.
type edge struct {
	id       unit.NodeID
	ids      map[string]*reservation
	order    []*reservation // the same, oldest first
	crashes  int
	lostDisk bool
	listing  *listing
	view     view.Edge
	applied  map[unit.StewardID]position
}

// New returns a checker for a cluster founded with p.
func New(w *world.World, p *plan.Plan) *Checker {
	c := &Checker{world: w}
	c.adopt(p)
	return c
}

// Violation is the first broken promise, or nil.
func (c *Checker) Violation() *Violation { return c.violation }

// Plan is the newest plan that any node has adopted.
func (c *Checker) Plan() *plan.Plan { return c.plan }

// Fail records a violation and halts the world.
func (c *Checker) Fail(name Name, format string, args ...any) {
	if c.violation == nil {
		c.violation = &Violation{Name: name, At: c.world.Now(), Detail: fmt.Sprintf(format, args...)}
		c.world.Logf("VIOLATION %v", c.violation)
		c.world.Halt()
	}
}

func (c *Checker) edge(id unit.NodeID) *edge {
	for int(id) >= len(c.edges) {
		c.edges = append(c.edges, &edge{
			id:      unit.NodeID(len(c.edges)),
			ids:     map[string]*reservation{},
			applied: map[unit.StewardID]position{},
		})
	}
	return c.edges[id]
}

// Stepped checks promises 1 and 4 after a step of one node.
func (c *Checker) Stepped(id unit.NodeID, n Node) {
	e := c.edge(id)
	if p := n.Plan(); p.Rank().After(c.plan.Rank()) {
		c.adopt(p)
	}
	e.view = n.Edge()
	c.readSlack(e)
	for _, s := range n.Hosted() {
		c.readLedger(e, n, s)
	}
	for _, l := range c.links {
		if l.changed {
			c.checkLink(l)
		}
	}
}

// Crashed notes that a node's process is gone, and with it the answers that it owed.
func (c *Checker) Crashed(id unit.NodeID) {
	e := c.edge(id)
	e.crashes++
	e.listing, e.view = nil, view.Edge{}
	clear(e.applied)
	c.readSlack(e)
	for t, o := range c.ops {
		if o != nil && o.edge == e {
			c.ops[t] = nil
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

// Edge is a node's view of itself after its last step, or zero if it is down.
func (c *Checker) Edge(id unit.NodeID) *view.Edge { return &c.edge(id).view }

// Ledger is the latest committed state of a steward that any replica has shown.
func (c *Checker) Ledger(id unit.StewardID) *view.Steward { return &c.stewards[id].view }
