package world

import (
	"slices"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Trap interrupts a process in the middle of a step.
type Trap struct {
	// When is asked before each write (with a nil message) and each send. Once it is true,
	// that one and the rest of the step's effects are held back.
	When func(m wire.Message) bool
	// Then runs when the step ends. It must crash the machine, which drops what was held,
	// or pause it, which delays that until it resumes.
	Then func()

	sprung    bool
	holdsMark bool // a change to the boot mark is among the effects held back
}

// SetTrap arms a trap on a running machine, in place of any other. Nil disarms it.
func (m *Machine) SetTrap(t *Trap) { m.trap = t }

func (m *Machine) trapped(message wire.Message) bool {
	t := m.trap
	if t == nil {
		return false
	}
	t.sprung = t.sprung || t.When(message)
	return t.sprung
}

// Holding reports whether a trap has held back some effects of the process.
func (m *Machine) Holding() bool { return len(m.held) > 0 }

func (m *Machine) sprung() bool { return m.trap != nil && m.trap.sprung }

// effects is a machine as its process sees it.
type effects struct{ *Machine }

func (e effects) Send(to unit.NodeID, m wire.Message) {
	if e.forbidden {
		breakRest(describe(m))
	}
	if m = wire.Kept(m); e.trapped(m) {
		e.held = append(e.held, func() { e.Send(to, m) })
		return
	}
	if e.world.MidStep != nil && holdsStatement(m) {
		e.world.MidStep(e.Machine)
	}
	if e.world.Auditor != nil {
		e.world.Auditor.Sent(e.Machine, to, m)
	}
	e.world.Net.send(e.Machine, to, m)
}

func holdsStatement(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Statement:
		return true
	case *wire.Bundle:
		return slices.ContainsFunc(m.Parts, holdsStatement)
	}
	return false
}

func (e effects) Write(log disk.LogID, f disk.Frame) {
	if e.forbidden {
		breakRest("a write to " + LogName(log))
	}
	if e.trapped(nil) {
		e.held = append(e.held, func() { e.Write(log, f) })
		return
	}
	w := e.world
	if w.Trace != nil {
		w.Logf("%v writes %d bytes to %s (base %t, trim %t)", e.Machine, len(f.Data), LogName(log), f.Base, f.Trim)
	}
	w.mix(xxh3.Hash(f.Data))
	e.Disk.write(log, f)
}

func (e effects) Remember(key disk.LogID, value []byte) {
	if e.forbidden {
		breakRest("a mark for " + LogName(key))
	}
	if e.sprung() {
		value := slices.Clone(value)
		e.held, e.trap.holdsMark = append(e.held, func() { e.Remember(key, value) }), true
		return
	}
	e.marks[key] = append(e.marks[key][:0], value...)
}

func (e effects) Bind() {
	if e.forbidden {
		breakRest("a binding")
	}
	if e.sprung() {
		e.held = append(e.held, e.Bind)
		return
	}
	e.Disk.binding = true
	e.Disk.startBinding()
}

func (e effects) Read(log disk.LogID) { e.ReadWindow(log, disk.Everything) }

func (e effects) ReadWindow(log disk.LogID, window disk.Window) {
	if e.forbidden {
		breakRest("a read of " + LogName(log))
	}
	if e.sprung() { // it must see the writes held before it
		e.held = append(e.held, func() { e.ReadWindow(log, window) })
		return
	}
	w, run, contents := e.world, e.Starts, e.Disk.read(log)
	contents.Frames = window.Of(contents.Frames)
	w.After(w.Sync.Draw(w.Rand), func() {
		if e.Starts == run {
			e.Do(func() { e.Process.Loaded(log, contents) })
		}
	})
}

// HintTicket is for every hint, since each is answered within its step. That answer promises nothing, so no trap holds it.
const HintTicket call.Ticket = 1 << 63

// Answer is held by a trap only behind a change to the boot mark. Otherwise an answer that a
// client may have had binds the node at least as much as one that it did not.
func (e effects) Answer(t call.Ticket, a *call.Answer) {
	if e.forbidden {
		breakRest("an answer")
	}
	if e.sprung() && e.trap.holdsMark && t != HintTicket {
		kept := *a
		kept.Reservation.Links = slices.Clone(a.Reservation.Links)
		e.held = append(e.held, func() { e.Answer(t, &kept) })
		return
	}
	w := e.world
	w.mix(uint64(t)<<8 ^ uint64(a.Outcome) ^ uint64(a.Reservation.Expires))
	if w.Answered != nil {
		w.Answered(e.Machine, t, a)
	}
}

func (e effects) Note(event string, args ...any) {
	if e.forbidden {
		breakRest(event)
	}
	w := e.world
	w.Logf("%v notes %q %v", e.Machine, event, args)
	if w.Noted != nil {
		w.Noted(e.Machine)
	}
}

// noEffects is the surroundings of a process that is only looked at.
type noEffects struct{}

func (noEffects) Send(unit.NodeID, wire.Message)     {}
func (noEffects) Write(disk.LogID, disk.Frame)       {}
func (noEffects) Remember(disk.LogID, []byte)        {}
func (noEffects) Bind()                              {}
func (noEffects) Read(disk.LogID)                    {}
func (noEffects) ReadWindow(disk.LogID, disk.Window) {}
func (noEffects) Answer(call.Ticket, *call.Answer)   {}
func (noEffects) Note(string, ...any)                {}
