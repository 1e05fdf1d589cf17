package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/sim/world"
)

// This file has clients name revisions in their Modifys, Extends and Releases, some of which come late or twice.

// drawRevision is usually the last that a client has seen of an id. An older one stands for a call that was delayed.
func (t *trial) drawRevision(id string) call.Revision {
	seen := t.seen[id]
	if len(seen) == 0 || t.chance(0.1) {
		return 0
	}
	return pick(t.rand, seen[len(seen)-1], seen[len(seen)-1], pick(t.rand, seen...))
}

// noteRevision takes an answer. A Modify that has been made is often followed by another, and then by a copy of itself.
func (t *trial) noteRevision(m *world.Machine, r request, a *call.Answer) {
	if a.Outcome == call.Outdated || a.Stale {
		t.counts[outdated]++
	}
	shown := a.Reservation.Revision
	if !t.uses(revisions) || a.Outcome != call.OK || shown == 0 || slices.Contains(t.seen[r.ID], shown) {
		return
	}
	t.seen[r.ID] = append(t.seen[r.ID], shown)
	if r.Op != call.Modify || t.quiet || t.chance(0.6) {
		return
	}
	t.send(m, request{Op: call.Modify, ID: r.ID, Revision: shown, Rate: pick(t.rand, a.Reservation.Rate, t.drawRate())})
	t.later(t.between(time.Millisecond, 2*time.Second), func() { t.AskOn(t.Machines[m.ID], r, nil) })
}

// reserveAgain does as a session that is told data_loss: it repeats its Reserve, with a revision that it has seen.
func (t *trial) reserveAgain(m *world.Machine, id string) {
	recent := t.states[m].recent
	if i := slices.IndexFunc(recent, func(r request) bool { return r.ID == id }); i >= 0 {
		again := recent[i]
		again.Revision = t.drawRevision(id)
		t.send(m, again)
	}
}
