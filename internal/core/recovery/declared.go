package recovery

import (
	"cmp"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/unit"
)

// An operator's word that the disk was put back stands in every stage. The backups, the stewards and the plan may have gone
// back too, so none of them can take it back. See journal/bug-closed-copy-undoes-put-back.md.

// declare does what a declaration means even for a start that has no proof to lose.
func (m *Machine) declare() {
	if m.stage == Restoring || m.stage.leadsTo(Restoring) {
		m.record.Declared, m.record.Born = true, 0
	}
	m.MayLackReleases()
}

// InheritedAfterDeclaration reports whether a declaration came while a closed copy was being taken over. The caller must disprove the run.
func (m *Machine) InheritedAfterDeclaration() bool { return m.record.Declared && m.stage == Unvouched }

// FollowArbiter takes the time at which the plan's Arbiter was founded. The first refounding after a declaration may bring back
// a greater reach than the snapshot knew of, and the doubt then lasts by that, even if it had run out.
func (m *Machine) FollowArbiter(foundedAt unit.Time, reach time.Duration) {
	switch r := &m.record; {
	case r.DeclaredUnder == foundedAt:
	case r.Declared:
		r.DeclaredUnder = foundedAt
		m.save()
	case r.DeclaredUnder != 0:
		keptEnds := m.TakesCopies()
		m.DoubtUntil(cmp.Or(r.DeclaredAt, r.LostAt).Add(reach + clock.MaxLead))
		if !keptEnds && m.Doubtful() {
			m.ForgetEnd()
		}
		r.DeclaredUnder, r.DeclaredAt = 0, 0
		m.save()
	}
}
