package check

import (
	"maps"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// Both machines of an edge with a standby are held to one record, so a takeover that loses anything is caught by what it has
// forgotten. This file adds that the old leader confirms nothing more, and that a pair breaks only if neither could go on.

// Unmirrored means that a leader which is paired counts a frame as synced that its standby's disk has never had.
const Unmirrored Name = "unmirrored"

// overtaken reports whether a process says that it waits for its standby, and home has checked in a later run of its incarnation.
// Its slack then counts for nothing, and checkOvertaken holds it to that.
func (p *process) overtaken() bool {
	own := p.view.Written
	return p.view.Pair != nil && !p.view.Pair.Alone && p.decided() && p.edge.followed(own)
}

func (e *edge) followed(run unit.Mark) bool {
	latest := e.latest[run.Incarnation]
	return latest.Number > run.Number && latest.Run != run.Run
}

// noteCheckIn takes the run that an edge's home has checked in.
func (c *Checker) noteCheckIn(e *edge, run unit.Mark) {
	if e.registered[run.Run] = true; run.Number <= e.latest[run.Incarnation].Number {
		return
	}
	e.latest[run.Incarnation] = run
	for _, p := range slices.AppendSeq(slices.Clone(e.processes), maps.Values(c.dormant)) {
		if p.edge == e && p.overtaken() {
			c.dropHands(p)
		}
	}
}

// checkOvertaken fails an answer about any reservation, to a request that came after the takeover.
func (c *Checker) checkOvertaken(o *op, a *call.Answer) {
	if o.overtaken && o.Op != call.Hint && !claimsNothing(a) {
		c.Fail(Usurper, "%v answers request %d, which it took after the edge's other machine had taken over", o.process.machine, o.ticket)
	}
}

// claimsNothing reports whether even a run that a later one has left behind may give an answer.
func claimsNothing(a *call.Answer) bool {
	return a.Outcome == call.Unavailable || a.Outcome == call.Invalid || a.Outcome == call.NotLeader || a.Outcome == call.Overloaded
}

// partner returns the present machine of the other half of a node's pair, or nil.
func (c *Checker) partner(m *world.Machine) *world.Machine {
	if id, paired := c.plan.Partner(m.ID); paired && int(id) < len(c.world.Machines) {
		return c.world.Machines[id]
	}
	return nil
}

// followPair takes every excuse from a standby that is paired, and gives it one while its leader may go on without it.
func (c *Checker) followPair(p *process) {
	other := c.partner(p.machine)
	if other == nil {
		return
	}
	p.settleReadings()
	own, theirs := p.view.Pair, c.View(other)
	switch paired := own != nil && own.Paired; {
	case p.decided() && !paired:
		c.ExcuseOn(other)
		c.excuseOthers(p) // A replaced machine may have been the one that was paired.
	case paired && !p.decided() && theirs.Pair != nil && theirs.Pair.Paired && theirs.Pair.Leads && p.view.Saved.Compare(theirs.Saved) >= 0:
		delete(c.excuses, p.machine)
	}
}

// Insists notes that a machine is to break whatever the other half of its pair has. Any copy of its disk may say so again.
func (c *Checker) Insists(m *world.Machine) {
	c.ExcuseOn(m)
	c.edge(m.ID).insisted = true
}

// checkPairedBreak fails a break that the edge's other machine could have spared it.
func (c *Checker) checkPairedBreak(p *process) {
	other := c.partner(p.machine)
	if other == nil || p.edge.insisted || c.excused(other, p) {
		return
	}
	for m, seen := range p.edge.machines {
		if m.ID == other.ID && m != other && seen >= p.began { // A replaced machine that runs on may have spoken in its place.
			return
		}
	}
	c.Fail(NeedlessBreak, "%v could have taken over, but %v breaks: %s", other, p.machine, p.view.Start)
}
