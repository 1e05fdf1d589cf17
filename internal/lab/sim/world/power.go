package world

import (
	"maps"
	"math/rand/v2"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
)

// This file is how processes begin and end. The boot mark and the monotonic clock outlive a
// process, and only a loss of power resets them.

// Keep says how many of a log's unsynced frames survive the end of a process.
type Keep func(log disk.LogID, unsynced int) int

func keepAll(_ disk.LogID, unsynced int) int { return unsynced }

// Start runs a process on a machine that has none, and boots the machine first if its power was off.
func (m *Machine) Start() error {
	w := m.world
	w.Logf("%v starts", m)
	m.Starts++
	clear(m.Sent[:])
	m.Peers, m.callers = map[unit.NodeID]struct{}{}, nil
	for _, other := range w.Machines { // its connections are new
		if int(m.ID) < len(other.lastArrival) {
			other.lastArrival[m.ID] = 0
		}
	}
	clear(m.lastArrival)
	if m.marks == nil {
		m.Boots++
		m.marks = map[disk.LogID][]byte{}
		m.Clock.startAt(w.now - Span{0, time.Minute}.Draw(w.Rand))
	}
	m.wakeAt, m.alarmAt, m.Clock.batteryReadAt = never, never, 0
	p, err := w.Open(m.boot(effects{m}, rand.New(rand.NewPCG(w.Rand.Uint64(), w.Rand.Uint64()))))
	if err != nil {
		return err
	}
	m.Process = p
	m.wakeBy(w.now)
	return nil
}

// Rehearse opens the process that a start would run now, with no effect on the machine or the world.
func (m *Machine) Rehearse() (Process, error) {
	return m.world.Open(m.boot(noEffects{}, rand.New(rand.NewPCG(0, 0))))
}

func (m *Machine) boot(e env.Env, r *rand.Rand) Boot {
	return Boot{
		Self:      m.ID,
		Rand:      r,
		Disk:      m.Disk.Binding(),
		Marks:     cloneMarks(m.marks),
		Contested: m.beside != nil && m.beside.Up(),
		Env:       e,
		Logs:      m.Disk.contents(),
		Now:       m.Clock.Read(),
		Stopwatch: m.Clock.id,
	}
}

func cloneMarks(marks map[disk.LogID][]byte) map[disk.LogID][]byte {
	marks = maps.Clone(marks)
	for key, value := range marks {
		marks[key] = append([]byte{}, value...)
	}
	return marks
}

// ShareBoot makes the machine stand for a second folder on another one, whose boot mark and uptime its next process finds.
func (m *Machine) ShareBoot(with *Machine) {
	m.beside, m.marks, m.Clock.zero, m.Clock.id = with, cloneMarks(with.marks), with.Clock.zero, with.Clock.id
}

// ShiftClock moves the monotonic clock of a machine that is down, as starting in another time namespace does.
// The daemon sees that, and withholds the boot mark's entry for the clock.
func (m *Machine) ShiftClock(by time.Duration) {
	m.Clock.startAt(min(m.Clock.zero-by, m.world.now))
	delete(m.marks, disk.LogID{Kind: disk.Clock})
}

// SetMarkAside has the next processes keep their boot mark in another folder, until putBack is called.
func (m *Machine) SetMarkAside() (putBack func()) {
	marks := m.marks
	m.marks = map[disk.LogID][]byte{}
	return func() { m.marks = marks }
}

// Booted reports whether the machine has a boot mark from an earlier start.
func (m *Machine) Booted() bool { return m.marks != nil }

// Kill ends the process as SIGKILL does: the boot mark survives, and whatever the disk has taken.
func (m *Machine) Kill() { m.KillKeeping(keepAll) }

// KillKeeping is Kill at an instant when some frames were still on their way to the disk.
func (m *Machine) KillKeeping(keep Keep) {
	if !m.Up() {
		return
	}
	m.world.Logf("%v ends", m)
	stopped := m.stopped
	m.Process, m.inbox, m.held, m.trap, m.stopped = nil, nil, nil, nil, nil
	m.thaw()
	m.Disk.crash(keep)
	if m.world.Crashed != nil {
		m.world.Crashed(m)
	}
	if stopped != nil {
		m.world.After(0, stopped)
	}
}

// PowerOff is Kill, and the next start is a new boot. The machine may be down already.
func (m *Machine) PowerOff() { m.Crash(keepAll) }

// Crash is PowerOff with the loss of unsynced frames.
func (m *Machine) Crash(keep Keep) {
	m.KillKeeping(keep)
	if !m.Booted() {
		return
	}
	m.world.Logf("%v loses power", m)
	m.marks = nil
	if m.world.Rebooted != nil {
		m.world.Rebooted(m)
	}
}

// stopper is a process that can stop cleanly.
type stopper interface {
	Stop()
	Stopped() bool
}

// Stop ends the process as a supervisor does, and then calls done, which may be nil. The boot goes on.
func (m *Machine) Stop(done func()) {
	w, starts := m.world, m.Starts
	if done == nil {
		done = func() {}
	}
	p, clean := m.Process.(stopper)
	if !clean {
		m.exit()
		w.After(0, done)
		return
	}
	w.Logf("%v is told to stop", m)
	if earlier := m.stopped; earlier != nil {
		m.stopped = func() { earlier(); done() }
		return
	}
	m.stopped = done
	w.After(node.StopLimit, func() {
		if m.Starts == starts {
			m.exit()
		}
	})
	m.inbox = append(m.inbox, input{do: p.Stop})
	m.wakeBy(w.now)
}

// Stopping reports whether the process has been told to stop.
func (m *Machine) Stopping() bool { return m.stopped != nil }

// exitIfDone ends a process that has stopped cleanly, or that a later one has superseded.
func (m *Machine) exitIfDone() {
	if p, ok := m.Process.(interface{ Superseded() error }); ok && p.Superseded() != nil {
		m.world.Logf("%v is superseded", m)
		m.exit()
	} else if p, ok := m.Process.(stopper); ok && m.Stopping() && len(m.inbox) == 0 && p.Stopped() {
		m.exit()
	}
}

func (m *Machine) exit() {
	if m.Up() {
		m.Kill()
		m.HangUp()
	}
}
