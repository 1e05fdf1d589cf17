package start

import (
	"headroom/internal/core/edge/pair"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// This file has what is different about a start on one of an edge's two machines.

// Partner is what a start knows of the edge's other machine.
type Partner interface {
	OtherLog() (end unit.Mark, known bool)
	OtherShown() (end unit.Mark, fit, counts bool)
	Ceding() bool                   // It reports whether an earlier start has left the edge to the other, which may yet take it.
	Outdated(newest unit.RunNumber) // It takes the news that another run has taken a number since.
	AskAnew() (waits bool)          // It forgets the other's word from before this start's number, and reports whether a later one may yet come.
	MayBreak() bool                 // It reports whether the other is known to have no better log, or has been given up.
}

// HearOtherHalf takes the other machine for a witness against a log that only this one could continue. A later run of its
// own may never have checked in, so that only keeps the edge from going on alone.
func (m *Machine) HearOtherHalf(message wire.Message) {
	said, ok := message.(*wire.Mirrored)
	if !ok || !m.asksOtherHalf || m.phase >= saving {
		return
	}
	switch last, end := m.own.Lineage.Numbered(), said.End; {
	case end.Reaches(last.Plus(pair.MostAhead + 1)):
		m.otherHalf = end.Plus(-pair.MostAhead)
	case end.Number > last.Number:
		m.doubted = true
	}
	m.heardOtherHalf = true
	m.heedWitnesses()
}

// Fit reports whether the start would continue the disk's log, as far as no other node objects.
func (m *Machine) Fit() bool {
	own, d := m.c.Own.State, &m.c.Disk
	return len(own.Lineage) > 0 && d.judge(own, m.trusted()).Kind != view.Broke
}

// cameToBreak returns the disk's age if the start could not continue its log, and otherwise zero.
func (m *Machine) cameToBreak() unit.Time {
	if m.Fit() && !m.outrun {
		return 0
	}
	return m.c.Came()
}

// MayHold reports whether the start could go on with all that the edge has confirmed, by home's word, or while that is on its way.
func (m *Machine) MayHold() bool {
	if r := m.answer; r != nil {
		return m.Fit() && !r.Forgotten && !m.lacks(r.Heard) && r.Holders.Has(m.self, m.c.Machine)
	}
	return m.Fit() && m.c.Clock.Mono().Sub(m.began) < leastWait
}

// Yielded reports whether the start has ended without an outcome, for the other machine to try.
func (m *Machine) Yielded() bool { return m.phase == yielded || m.phase == ceded }

// Ceded returns the start's number if it has yielded to a better log, which home may not know as a holder's. Otherwise it returns zero.
func (m *Machine) Ceded() unit.RunNumber {
	if m.phase != ceded {
		return 0
	}
	return m.run.Number
}

// weighOtherHalf reports whether the edge's other machine has a better log than the best that a break has found, and whether
// that is settled. Against a log that went on alone, more of the same number is only a frame that was never answered.
func (m *Machine) weighOtherHalf(best lineage.Lineage) (better, settled bool) {
	if m.c.Partner == nil {
		return false, true
	}
	rank := unit.Mark.Compare
	if best.Alone() > 0 {
		rank = unit.Mark.CompareRuns
	}
	end, known := m.c.Partner.OtherLog()
	shown, _, counts := m.c.Partner.OtherShown()
	switch {
	case rank(end, best.Head()) > 0:
		return true, true
	case counts && rank(shown, best.Head()) > 0 && m.plan.Allows(plan.MendedFeatures):
		return !known, !known // The edge is not left to a machine that now answers with less.
	}
	return false, known || m.now >= m.waitUntil
}

// weighHolder reports whether the other machine could spare the edge a break, and whether that is settled. Home lists a name.
// If the machine that answers to it lacks what home has heard, another with that name may have it, and gets the time to speak.
func (m *Machine) weighHolder() (spares, settled bool) {
	if m.c.Partner == nil || m.register == nil || !m.register.Holders.HasOther(m.self, m.c.Machine) {
		return false, true
	}
	end, fit, counts := m.c.Partner.OtherShown()
	return counts && fit, !counts || fit || end.Compare(m.register.Heard) >= 0 || m.now >= m.waitUntil
}

// AwaitsPartner reports whether home has refused a number for the other machine's sake.
func (m *Machine) AwaitsPartner() bool {
	isHolder := m.holders != nil && m.holders.HasOther(m.self, m.c.Machine)
	return m.phase == numbering && (isHolder || m.c.Partner != nil && m.c.Partner.Ceding())
}

// Newest is the latest run that the start knows of.
func (m *Machine) Newest() unit.RunNumber { return m.seen }

// noteRival keeps a start from asking again on a ground that is older than the run which it would supersede.
func (m *Machine) noteRival(message wire.Message) {
	if r, ok := message.(*wire.Register); ok && m.phase == numbering && r.Newest.ID != m.run.ID {
		if m.c.Partner != nil && r.Newest.Number > m.seen {
			m.c.Partner.Outdated(r.Newest.Number)
		}
		m.reviewGround()
	}
}

// reviewGround has home asked again at once if there is a new reason.
func (m *Machine) reviewGround() {
	if m.home == nil {
		return
	}
	if ground := m.c.Ground(m.seen); ground != m.ground {
		m.ground, m.holders, m.home.Greetings, m.home.GreetAt = ground, nil, 0, 0
	}
}

func (m *Machine) isHolder() bool { return m.register.Holders.Has(m.self, m.c.Machine) }

// holdersAfter is what a start record says of the machines that may continue its log. Only a check-in makes this one the only one.
func (m *Machine) holdersAfter(logged wire.Halves) wire.Halves {
	if m.register != nil {
		logged = logged.And(m.register.Holders)
	}
	return logged.And(wire.HalvesOf(m.self, m.c.Machine))
}

// shouldHaveAll reports whether a witness that has heard past the log shows that the disk went back. Otherwise it has only been left behind.
func (m *Machine) shouldHaveAll() bool {
	if m.register == nil || m.register.Forgotten {
		return !m.plan.HadStandby(m.self)
	}
	return m.isHolder()
}

// awaitsWord keeps a break from resting on an old word of the other half, which may have paired with a third machine since.
func (m *Machine) awaitsWord() bool {
	return m.c.Partner != nil && m.register != nil && m.c.Partner.AskAnew()
}

func (m *Machine) mustYield() bool {
	return m.c.Partner != nil && m.register != nil && m.register.Holders.HasOther(m.self, m.c.Machine) && !m.c.Partner.MayBreak()
}

// leftBehind reports whether the other machine may have gone on without the end of the log that is taken. A backup has no such end.
func (m *Machine) leftBehind() bool {
	return m.register != nil && m.chosen.Frames == nil &&
		(!m.isHolder() || m.plan.HadStandby(m.self) && (m.register.Forgotten || m.contradict(m.out.Log.State.Lineage)))
}

// beginEvents begins a break's stream of events. That takes in those whose sequences the other machine may have used for its own.
// It cannot have if this machine was the only holder, since it could then have gone on only by a break.
func (m *Machine) beginEvents(sequence uint64) {
	log := m.out.Log
	log.History.BeginStream(m.c.Rand.Uint64()|1, sequence)
	if log.Unshared != 0 && m.leftBehind() && !log.State.Holders.Only(m.self, m.c.Machine) {
		m.out.Resequenced = log.History.Backdate(log.Unshared)
	}
	log.Unshared = 0
}
