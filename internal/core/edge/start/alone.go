package start

import (
	"headroom/internal/core/edge/record"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// A trusted disk in its place need not wait for its home. Once the witnesses have had their time, the edge goes on alone,
// in a run that has no number of its own, and the start goes on beside it. That run tells only its backups of itself,
// and its log ranks by its last numbered run. verify/model/alone.pml and ranks.pml check the rules, and journal/going-on-alone.md has the reasons.

// keepsAccounts reports whether a run may spend the quota that the disk's log holds, before stewards have checked it in.
// A log that a stopping start has declared complete may have gone on elsewhere, as a closed one may.
func (m *Machine) keepsAccounts() bool {
	d, own := &m.c.Disk, m.c.Own.State
	kind := d.judge(own, m.trusted()).Kind
	isOpen := (kind == view.BoundDisk || kind == view.MarkedLog) && !d.InPlace && !d.Marked && !d.Littered
	hasItsPlan := !d.PlanWentBack && !own.Plan.After(m.plan.Rank())
	return own.Holders.Only(m.self, m.c.Machine) && isOpen && hasItsPlan && d.stayedUnder(own) && own.Trusted && m.trusted() && m.plan.LeaseOf(m.self) > 0
}

// reviewQuestions has a start that may go on alone ask without a number. A later plan or an operator may make it one.
func (m *Machine) reviewQuestions() {
	m.asksEarly = m.asksEarly || m.phase <= judging && m.keepsAccounts()
	m.asksOtherHalf = m.asksEarly && m.c.Partner != nil && m.plan.Allows(plan.MendedFeatures)
	if m.asksEarly && m.search != nil {
		m.search.OnlyAsk()
	}
}

// aloneAt is when the edge may go on without a verdict, or Never. After a crash of such a run the witnesses have had their time already.
func (m *Machine) aloneAt() unit.Mono {
	runs := m.c.Own.State.Lineage
	switch {
	case m.alone || m.c.Disk.Overruled || m.phase > judging || m.home == nil || runs.Head().Number == 0 || runs.Alone() >= lineage.MostAlone || !m.keepsAccounts():
		return unit.Never
	case m.contradict(runs), m.doubted, m.AwaitsPartner(): // The edge's other machine may have gone on.
		return unit.Never
	case runs.Alone() > 0 && m.c.Disk.unchanged() && m.register == nil:
		return 0
	}
	return m.waitUntil
}

// goAlone makes the log's state the start record of a run without a number.
func (m *Machine) goAlone() {
	log := m.c.Own.State
	m.alone, m.out.Log, m.out.Verdict, m.out.KeepsAccounts = true, m.c.Own, m.c.Disk.judge(log, true), true
	m.out.Accounts, m.c.Own.Accounts = m.c.Own.Accounts, nil
	m.env.Note("this start goes on alone, since its home has not answered", "proof", string(m.out.Kind), "because", m.out.Why)
	head := m.out.From
	head.Run = m.run.ID
	m.dateTaking(log, m.c.Own.Watermark)
	log.Lineage, log.BeganAt, log.Weighed = log.Lineage.Begin(head), 0, m.c.Disk.Finding
}

// noteAlone takes a log whose last runs may have had no verdict.
func (m *Machine) noteAlone(log *record.State) {
	if log.Lineage.Alone() > 0 && (m.aloneFrom == 0 || log.TakenAt < m.aloneFrom) {
		m.aloneFrom = log.TakenAt
	}
}

// Alone reports whether the Outcome is a run without a number, beside which the start must be driven on.
func (m *Machine) Alone() bool { return m.alone }

// Passed reports whether such a run has passed its verdict. The log's state then has its number and its backups.
func (m *Machine) Passed() (_ []Standing, passed bool) { return m.out.Standings, m.phase == done }

// Failed reports whether such a run must end, for another start to break, and whether a witness has spoken against it.
func (m *Machine) Failed() (failed, contradicted bool) {
	return m.phase == overruled || m.AwaitsPartner(), m.wentBack
}

// pass gives the run its number.
func (m *Machine) pass() phase {
	log := m.c.Own.State
	log.Lineage.Number(m.run.Number)
	log.Backups = m.backups()
	m.noteVerdict()
	return m.finish()
}

// CopiedAccounts returns those of an open log that is not in its place, and that the disk which wrote it could spend after a reboot.
func (m *Machine) CopiedAccounts() record.Accounts {
	d, own := &m.c.Disk, m.c.Own
	if m.phase >= saving || own.State.Closed || d.Marked || d.stayedUnder(own.State) {
		return nil
	}
	return own.Accounts
}
