package check

import (
	"maps"
	"math"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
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
	return p.view.Pair != nil && !p.view.Pair.Alone && p.decided() && p.edge.followed(own) && !p.aloneBesideTwin()
}

// aloneBesideTwin reports whether a machine goes on alone whose own node has been given to another. That one may have paired
// since, which this log cannot say. It is held to its lease and its fence, as for an edge without a standby.
func (p *process) aloneBesideTwin() bool { return p.view.Stage == view.Alone && p.machine.Replaced() }

func (e *edge) followed(run unit.Mark) bool {
	latest := e.latest[run.Incarnation]
	return latest.Number > run.Number && latest.Run != run.Run
}

// noteCheckIn takes the run that an edge's home has checked in.
func (c *Checker) noteCheckIn(e *edge, run unit.Mark) {
	if e.registered[run.Run] = true; run.Number <= e.latest[run.Incarnation].Number {
		return
	}
	if e.latest[run.Incarnation] = run; run.Incarnation == e.paired.Incarnation && run.Run != e.paired.Run {
		e.paired = unit.Mark{}
	}
	maps.DeleteFunc(c.insisting, func(m *world.Machine, order insistence) bool {
		return c.plan.EdgeOf(m.ID) == e.id && run.Number > order.basis
	})
	for _, p := range slices.AppendSeq(slices.Clone(e.processes), maps.Values(c.dormant)) {
		if p.edge == e && p.overtaken() {
			c.dropHands(p)
		}
	}
}

// checkOvertaken fails an answer about any reservation, to a request that came after the takeover, or from a half that goes on alone while it is paired.
func (c *Checker) checkOvertaken(o *op, a *call.Answer) {
	switch p := o.process; {
	case claimsNothing(a):
	case o.overtaken:
		c.Fail(Usurper, "%v answers request %d, which it took after the edge's other machine had taken over", p.machine, o.ticket)
	case p.view.Stage == view.Alone && !p.aloneBesideTwin() && o.edge.paired != (unit.Mark{}) && o.edge.paired.Incarnation == p.view.Written.Incarnation:
		c.Fail(Usurper, "%v answers request %d alone, although its home lists the edge's other machine too", p.machine, o.ticket)
	}
}

// claimsNothing reports whether even a run that a later one has left behind may give an answer.
func claimsNothing(a *call.Answer) bool {
	return a.Outcome == call.Unavailable || a.Outcome == call.Invalid || a.Outcome == call.NotLeader || a.Outcome == call.Overloaded
}

// excuseOthers notes that a process leaves its edge's other machines behind.
func (c *Checker) excuseOthers(p *process) {
	for m := range p.edge.machines {
		if m != p.machine {
			c.ExcuseOn(m)
		}
	}
}

// excused reports whether a machine of a process's edge may be unable to continue its log.
func (c *Checker) excused(m *world.Machine, p *process) bool {
	trusts := func(under *plan.Plan) bool { return under.Nodes[p.edge.id].TrustDisk == plan.TrustAlways }
	had := c.excuses[m]
	return had != nil && (!had.onTrust || !trusts(c.plan) || !trusts(p.readPlan()))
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
	p.followPairing()
	other := c.partner(p.machine)
	if other == nil {
		return
	}
	if order, insists := c.insisting[p.machine]; insists && p.decided() && p.edge.registered[p.run] && p.edge.runs[p.run].serial >= order.runs {
		delete(c.insisting, p.machine)
	}
	p.settleReadings()
	own, theirs := p.view.Pair, c.View(other)
	leadsPair := theirs.Pair != nil && theirs.Pair.Paired && theirs.Pair.Leads && theirs.Saved.Number == p.edge.newest // A twin may have deposed it.
	switch paired := own != nil && own.Paired; {
	case p.overtaken(): // It can leave nobody behind, and its successor would keep the excuse for as long as that leads.
	case p.decided() && !paired:
		c.ExcuseOn(other)
	case paired && !p.decided() && leadsPair && p.view.Saved.Compare(theirs.Saved) >= 0:
		delete(c.excuses, p.machine)
		delete(c.insisting, p.machine)
	}
}

func (p *process) followPairing() {
	switch e, own, run := p.edge, p.view.Pair, p.view.Written; {
	case !p.decided():
	case own != nil && own.Paired && e.latest[run.Incarnation].Run == run.Run:
		e.paired = run
	case (own == nil || own.Alone) && e.paired.Run == run.Run:
		e.paired = unit.Mark{}
	}
}

// insistence is why a machine may break although the other half of its pair could go on.
type insistence struct {
	runs  int            // So many of the edge's had been seen.
	basis unit.RunNumber // It lapses with the check-in of a later run.
}

// Insists notes that a machine is to break whatever the other half of its pair has, until it has begun a run or is paired again.
func (c *Checker) Insists(m *world.Machine) {
	c.ExcuseOn(m)
	c.insisting[m] = insistence{len(c.edge(m.ID).runs), math.MaxUint64}
}

// GivesUp is Insists for an operator's order that names a run. It excuses nothing once home has checked a later one in,
// unless home has been refounded since, and so cannot tell of that one.
func (c *Checker) GivesUp(m *world.Machine, newest unit.RunNumber) {
	e := c.edge(m.ID)
	home, _ := c.plan.Home(e.id)
	outdates := func(run unit.Mark) bool {
		return run.Number > newest && run.Number.Generation() >= c.plan.Stewards[home].Generation
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(e.latest)), outdates) {
		c.ExcuseOn(m)
		c.insisting[m] = insistence{len(e.runs), newest}
	}
}

// Insisting reports whether that still holds, so that a copy of the machine's disk may say so again.
func (c *Checker) Insisting(m *world.Machine) bool {
	_, insists := c.insisting[m]
	return insists
}

// checkPairedBreak fails a break that the edge's other machine could have spared it.
func (c *Checker) checkPairedBreak(p *process) {
	other := c.partner(p.machine)
	if other == nil || c.Insisting(p.machine) || c.excused(other, p) {
		return
	}
	for _, run := range p.edge.latest {
		if run.Number > p.view.Written.Number { // The edge has gone on since this start took its number, so its break can never check in.
			return
		}
	}
	c.Fail(NeedlessBreak, "%v could have taken over, but %v breaks: %s", other, p.machine, p.view.Start)
}
