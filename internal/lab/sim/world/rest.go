package world

import (
	"fmt"

	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
)

// rester is a process that passes over some of its parts in a routine step, as node.Node does.
type rester interface {
	Stir()
	Resting() bool
}

// Ask is Do for a function that only submits requests.
func (m *Machine) Ask(f func()) {
	if m.Up() {
		m.give(&input{do: f, asks: true})
	}
}

func (m *Machine) stir() {
	if p, rests := m.Process.(rester); rests {
		p.Stir()
	}
}

func (m *Machine) auditsRest() bool {
	if !m.world.AuditRests {
		return false
	}
	p, rests := m.Process.(rester)
	return rests && p.Resting() && !m.sprung()
}

// catchUp gives a resting process a full step ahead of its inputs, so that whatever auditRest then finds is their doing, and not the time's.
func (m *Machine) catchUp() {
	if m.auditsRest() {
		m.stir()
		m.Process.Flush()
		m.Process.Advance(m.Clock.Read())
	}
}

// auditRest follows a routine step with a full one, which must do nothing and want no earlier step.
func (m *Machine) auditRest(wake unit.Mono) {
	if m.sprung() || wake <= m.Clock.Read().Mono { // A step that has ended the rest must still not leave work until the next.
		return
	}
	m.world.RestsAudited++
	m.forbidden = true
	m.stir()
	again := m.Process.Flush()
	m.forbidden = false
	if again < wake {
		breakRest(fmt.Sprintf("a timer %v before the node's next step", wake.Sub(again)))
	}
}

func breakRest(found string) {
	invariant.Check(false, "a part that rests has nothing to do, but one has "+found)
}
