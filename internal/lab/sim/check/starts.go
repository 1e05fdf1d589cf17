package check

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// A start that continues is held to its incarnation's whole record, so one that believes an old disk is caught by what
// it has forgotten. This file catches the opposite: a break, a fence or an exit that no fault calls for.

// run is what is known of one run.
type run struct {
	serial int       // So many of its edge's had been seen before it.
	began  unit.Time // Its first process started then.
	from   unit.Mark // It took a log that ended here.
	alone  bool      // It began without a number of its own.
}

// excuse is why the next run on a machine may break. It lasts until a later run than those known has synced its start there.
type excuse struct {
	runs    int  // So many of the edge's had been seen.
	onTrust bool // It holds only if the disk is no longer trusted.
}

func (p *process) decided() bool { return p.view.Verdict != view.Undecided }
func (p *process) broke() bool   { return p.view.Verdict == view.Broke }
func (p *process) closed() bool  { return p.view.Stage == view.Closed }

// HasSaved reports whether a process has synced a frame beyond the log that it began with.
func HasSaved(v *view.Edge) bool { return v.Saved.In(v.Saved.Run) > v.From.In(v.From.Run) }

func (p *process) superseded() bool { return p.view.Stage == view.Superseded }

// Excuse is ExcuseOn for the machine that has a node's address.
func (c *Checker) Excuse(id unit.NodeID) { c.ExcuseOn(c.world.Machines[id]) }

// ExcuseOn notes an event that may cost a machine one break: a lost, old or copied disk, or a power loss that nothing can tell from those.
func (c *Checker) ExcuseOn(m *world.Machine) { c.excuses[m] = &excuse{runs: len(c.edge(m.ID).runs)} }

// RestsOnTrust notes a reboot after which a machine may continue only because its disk is trusted.
func (c *Checker) RestsOnTrust(m *world.Machine) {
	if had := c.excuses[m]; had == nil || had.onTrust {
		c.excuses[m] = &excuse{runs: len(c.edge(m.ID).runs), onTrust: true}
	}
}

// followRun notes a process's run. A new one leaves the edge's other machines with old disks.
func (c *Checker) followRun(p *process) {
	e, now := p.edge, p.view.Written
	e.wrongWall = e.wrongWall || p.machine.Clock.Off() != 0
	if e.machines[p.machine] = c.world.Time(); !p.decided() {
		return
	}
	switch was, known := e.runs[now.Run]; {
	case !known:
		e.runs[now.Run] = run{len(e.runs), p.began, p.view.From, p.view.Run == 0 && now.Number != 0}
		if p.view.Verdict == view.Mirrored {
			c.Counts.Takeovers++
		}
		c.excuseOthers(p)
	case was.alone && now.Number > e.newest: // It has taken its number, which puts it after the runs that began meanwhile.
		c.excuseOthers(p)
	}
	p.run, e.newest = now.Run, max(e.newest, now.Number)
	if p.view.Run == 0 && now.Number != 0 { // It has gone on alone, so its verdict is still to come, even if it has been closed since.
		return
	}
	holds := p.view.Pair == nil || e.registered[now.Run] // Until then the other half may go on without it.
	if had := c.excuses[p.machine]; had != nil && holds && e.runs[now.Run].serial >= had.runs && HasSaved(&p.view) && now.Number == e.newest {
		delete(c.excuses, p.machine)
	}
}

func (c *Checker) checkBreak(p *process) {
	c.Counts.Breaks++
	switch {
	case c.forgotten(p):
	case c.excused(p.machine, p):
		c.checkPairedBreak(p)
	default:
		c.Fail(NeedlessBreak, "nothing has happened to the disk of %v, but it breaks: %s", p.machine, p.view.Start)
	}
}

// forgotten reports whether an edge's home has been refounded, and had not checked the edge in when a process began.
func (c *Checker) forgotten(p *process) bool {
	home, has := c.plan.Home(p.edge.id)
	if !has || c.plan.Stewards[home].Generation == 0 {
		return false
	}
	opened, known := c.stewards[home].opened[p.edge.id]
	return !known || opened > p.began
}

// checkExit fails a process that is superseded although no other machine of its edge has run since its run began.
func (c *Checker) checkExit(p *process) {
	if !p.superseded() {
		return
	}
	since := p.began
	if own, known := p.edge.runs[p.run]; known {
		since = own.began
	}
	for m, seen := range p.edge.machines {
		if m != p.machine && (seen >= since || m.Up()) {
			return
		}
	}
	c.Fail(NeedlessBreak, "%v is superseded, though it has run on no other machine", p.machine)
}

// HeardOfRun notes that a process has been told of a run of its edge, by a steward that it heeds. If that is a later one, this step must be its last.
func (c *Checker) HeardOfRun(m *world.Machine, number unit.RunNumber, id unit.RunID) {
	if p := c.process(m); p.decided() && p.view.Run != 0 && number > p.view.Run && id != p.view.Written.Run {
		p.outrun = p.view.Written.Run
	}
}

func (c *Checker) checkStopped(p *process) {
	if p.outrun != 0 && p.decided() && p.outrun == p.view.Written.Run && !p.superseded() && !p.closed() {
		c.Fail(Usurper, "%v has heard of a later run, and is %s", p.machine, p.view.Stage)
	}
}

func (c *Checker) checkFence(s unit.StewardID, e *edge) {
	if len(e.incarnations) < 2 {
		c.Fail(NeedlessBreak, "s%d fences n%d, which has had no break", s, e.id)
	}
}

// checkRegistered fails an answer from a run that its home has never checked in, unless that continues the log of a trusted disk.
func (c *Checker) checkRegistered(o *op) {
	p := o.process
	if o.plan.LeaseOf(o.edge.id) > 0 && !p.broke() && p.view.Verdict != view.ClosedLog {
		return
	}
	if _, has := o.plan.Home(o.edge.id); has && !o.edge.registered[p.view.Written.Run] && !o.edge.registered[o.after.Run] {
		c.Fail(Unregistered, "%v answers request %d before its home has checked it in", p.machine, o.ticket)
	}
}
