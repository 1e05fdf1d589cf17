package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestOldWordOfAForfeitEndsNothingThatWasAdmittedSince(t *testing.T) {
	inVillage(t, func(e *estranged) {
		dropped := e.viewers(e.id, 3)
		e.forfeit()
		old, blocked, deaf := map[unit.NodeID][]wire.Message{}, e.Net.Blocked, false
		e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			standing, ok := m.(*wire.Standing)
			if ok && to == e.id && standing.Forfeited && !deaf {
				old[from] = append(old[from], new(*standing))
			}
			return ok && to == e.id && deaf || blocked(from, to, m)
		}
		e.restart()
		later := e.viewers(e.id, 3)
		e.settle()
		if len(old) == 0 {
			e.fatalf("no steward has spoken of the forfeit")
		}

		deaf = true
		e.wipe(e.id)
		e.Start(e.id)
		e.Machines[e.id].Do(func() {
			for _, from := range e.Active() {
				for _, m := range old[from] {
					e.Node(e.id).Receive(from, m)
				}
			}
		})
		e.Run(2 * time.Second)
		deaf = false
		e.within(10*time.Second, "it is ready", e.ready(e.id))
		e.expectLive(e.id, later)
		e.expectEnded(dropped...)
	})
}
