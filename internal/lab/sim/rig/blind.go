package rig

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// An edge whose log may lack releases admits no id for a minute, unless the Reserve carries on a session that it has lost.
// Most runs are shorter than that, and what follows a lost disk must still meet new reservations.

// lostSessions knows which ids an edge may have a record of.
type lostSessions struct {
	// LostSessions has a first Reserve name a revision in that minute. Otherwise each reaches its edge as it was asked.
	LostSessions bool

	requests map[string]int         // So many about each id have not been rejected.
	reserves map[call.Ticket]string // These have yet to be answered.
}

// asLostSession lets a Reserve pass for such a session, if no other request can have left a trace of its id.
func (c *Cluster) asLostSession(m *world.Machine, t call.Ticket, r *call.Request) {
	if c.requests == nil {
		c.requests, c.reserves = map[string]int{}, map[call.Ticket]string{}
	}
	if c.requests[r.ID] > 0 || r.Op != call.Reserve || r.Revision != 0 {
		c.requests[r.ID]++
		return
	}
	e := NodeOn(m).Edge()
	if e.Stage == recovery.Restoring.String() {
		return
	}
	c.requests[r.ID], c.reserves[t] = 1, r.ID
	if c.LostSessions && e.Blind > 0 && e.Stage == recovery.InDoubt.String() {
		r.Revision = call.FirstRevision(c.Time())
	}
}

func (l *lostSessions) untrace(t call.Ticket, a *call.Answer) {
	if id, found := l.reserves[t]; found && a.Outcome == call.Rejected {
		l.requests[id]--
	}
	delete(l.reserves, t)
}

// OutwaitBlindness runs until some edges admit any id again, which must be within the dead minute.
func (c *Cluster) OutwaitBlindness(edges ...unit.NodeID) {
	blind := func(id unit.NodeID) bool { return c.Node(id) != nil && c.Check.Edge(id).Blind > 0 }
	if !c.Await(call.DeadTime+time.Second, fillTick, func() bool { return !slices.ContainsFunc(edges, blind) }) {
		c.Check.Fail(check.Stuck, "one of %v admits no new id for over a minute", edges)
	}
}
