package quota

import (
	"time"

	"headroom/internal/core/unit"
)

// A refounded steward has forgotten which run is an edge's newest, and would take a replaced machine's word for all that the edge holds.
// But the replacement's start has shut that machine out of the backups' copies, and their answer stops it. So a run that is older than
// the generation asks them before it speaks. If none answers, although one answered the operator, it says
// that more may be in use than it knows.

// backupPatience is how long a check-in waits for that answer.
const backupPatience = 2 * time.Second

// succession is whether another machine may have taken the edge over, unknown to an account's steward.
type succession struct {
	open    bool
	askedAt unit.Mono // It is zero until the backups have been asked.
}

// awaitsBackups reports whether the account's first words to a refounded steward must still wait.
func (q *Accounts) awaitsBackups(now unit.Mono, a *account) bool {
	s := &a.succession
	if !s.open || !q.registered {
		return false
	}
	if s.askedAt == 0 {
		s.askedAt = now
		q.edge.AskBackups()
	}
	s.open = !q.edge.BackupsVouch(s.askedAt, q.plan.Stewards[a.Group.Steward].Absent)
	return s.open && now.Sub(s.askedAt) < backupPatience
}
