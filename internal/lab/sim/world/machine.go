package world

import (
	"math/rand/v2"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Machine is one computer, which runs at most one process.
type Machine struct {
	ID      unit.NodeID
	Clock   Clock
	Disk    Disk
	Process Process // nil while the machine is down
	Starts  int
	// Lag and LagIn are added to what it sends to other machines, and to what they send it.
	Lag, LagIn time.Duration
	Sent       [wire.Classes]uint64 // to other machines, since it last started
	// Peers are the machines that it has sent to or heard from, since it last started.
	Peers map[unit.NodeID]struct{}

	world       *World
	inbox       []input
	spare       []input
	stepping    bool
	wakeAt      time.Duration // when the process next wants a step
	alarmAt     time.Duration // the earliest wake event in the queue
	lastArrival []time.Duration

	refusesAfter int // the start after which it last hung up

	paused    bool
	suspended bool // paused with its monotonic clock stopped
	pausedAt  time.Duration

	trap *Trap
	held []func() // the effects after a sprung trap
}

// input is one call into a process: a message, a report of synced frames, or any other.
type input struct {
	from    unit.NodeID
	message wire.Message
	log     *log
	count   int
	do      func()
}

const (
	never = time.Duration(unit.Never)
	// turn is how soon a process runs again when it asks to be woken at once.
	turn = 20 * time.Microsecond
)

// Up reports whether a process is there, running or paused.
func (m *Machine) Up() bool { return m.Process != nil }

// Running reports whether the process is there and not paused.
func (m *Machine) Running() bool { return m.Up() && !m.paused }

// Start boots a machine that is down.
func (m *Machine) Start() error {
	w := m.world
	w.Logf("n%d starts", m.ID)
	m.Starts++
	clear(m.Sent[:])
	m.Peers = map[unit.NodeID]struct{}{}
	for _, other := range w.Machines { // its connections are new
		if int(m.ID) < len(other.lastArrival) {
			other.lastArrival[m.ID] = 0
		}
	}
	clear(m.lastArrival)
	m.Clock.zero = w.now - Span{0, time.Minute}.Draw(w.Rand)
	m.wakeAt, m.alarmAt = never, never
	p, err := w.Open(Boot{
		Self:    m.ID,
		Rand:    rand.New(rand.NewPCG(w.Rand.Uint64(), w.Rand.Uint64())),
		Founder: m.Disk.founder,
		Copied:  m.Disk.copied,
		Env:     effects{m},
		Logs:    m.Disk.contents(),
		Now:     m.Clock.Read(),
	})
	if err != nil {
		return err
	}
	m.Process = p
	m.wakeBy(w.now)
	return nil
}

// Kill ends the process as SIGKILL does: whatever the disk has taken survives.
func (m *Machine) Kill() { m.Crash(func(_ disk.LogID, unsynced int) int { return unsynced }) }

// Crash ends the process. Of each log's unsynced frames, the first keep(log, unsynced) survive.
func (m *Machine) Crash(keep func(log disk.LogID, unsynced int) int) {
	if !m.Up() {
		return
	}
	m.world.Logf("n%d crashes", m.ID)
	m.Process, m.inbox, m.held, m.trap = nil, nil, nil, nil
	m.paused, m.suspended = false, false
	m.Disk.crash(keep)
	if m.world.Crashed != nil {
		m.world.Crashed(m)
	}
}

// Pause freezes the process, as SIGSTOP does. Its inputs queue up.
func (m *Machine) Pause() {
	if m.Running() {
		m.world.Logf("n%d pauses", m.ID)
		m.paused, m.pausedAt = true, m.world.now
	}
}

// Suspend is Pause with the monotonic clock stopped too, as when a machine sleeps.
func (m *Machine) Suspend() {
	if m.Running() {
		m.Pause()
		m.suspended = true
	}
}

// Resume wakes a paused process.
func (m *Machine) Resume() {
	if !m.paused {
		return
	}
	m.world.Logf("n%d resumes", m.ID)
	if m.suspended {
		m.Clock.zero += m.world.now - m.pausedAt
		m.Clock.Missed += m.world.now - m.pausedAt
	}
	m.paused, m.suspended = false, false
	held := m.held
	m.held = nil
	for _, effect := range held {
		effect()
	}
	m.wakeBy(m.world.now)
}

// Do calls f within a step of the process, between Advance and Flush. If the process is
// down, or crashes first, f is never called.
func (m *Machine) Do(f func()) {
	if m.Up() {
		m.give(&input{do: f})
	}
}

func (m *Machine) give(in *input) {
	w := m.world
	m.inbox = append(m.inbox, *in)
	switch {
	case m.paused || m.stepping:
	case w.Gather.Max == 0:
		m.step()
	default:
		m.wakeBy(w.now + w.Gather.Draw(w.Rand))
	}
}

func (m *Machine) wakeBy(t time.Duration) {
	m.wakeAt = max(min(m.wakeAt, t), m.world.now)
	if m.wakeAt < m.alarmAt {
		m.alarmAt = m.wakeAt
		m.world.queue.push(m.alarmAt, event{kind: wakeEvent, machine: m})
	}
}

// ring handles a wake event. Those are never taken out of the queue, so it may be stale.
func (m *Machine) ring() {
	now := m.world.now
	if now != m.alarmAt {
		return
	}
	m.alarmAt = never
	switch {
	case !m.Running():
	case m.wakeAt <= now:
		m.step()
	default:
		m.wakeBy(never)
	}
}

func (m *Machine) step() {
	w, p := m.world, m.Process
	w.Steps++
	w.mix(uint64(w.now)<<10 ^ uint64(m.ID))
	batch := m.inbox
	m.inbox, m.stepping = m.spare, true

	p.Advance(m.Clock.Read())
	for i := range batch {
		m.apply(&batch[i])
	}
	wake := p.Flush()

	clear(batch)
	m.spare, m.stepping, m.wakeAt = batch[:0], false, never
	if len(m.inbox) > 0 {
		m.wakeBy(w.now + turn)
	} else if wake != unit.Never {
		m.wakeBy(max(m.Clock.when(wake), w.now+turn))
	}
	if w.Stepped != nil {
		w.Stepped(m)
	}
	if t := m.trap; t != nil && t.sprung {
		m.trap = nil
		t.Then()
	}
}

func (m *Machine) apply(in *input) {
	w := m.world
	switch {
	case in.message != nil:
		if w.Trace != nil {
			w.Logf("n%d <- n%d %s", m.ID, in.from, describe(in.message))
		}
		m.Process.Receive(in.from, in.message)
		if w.Received != nil {
			w.Received(m, in.from, in.message)
		}
	case in.log != nil:
		if w.Trace != nil {
			w.Logf("n%d saved %d of %s", m.ID, in.count, LogName(in.log.id))
		}
		m.Process.Saved(in.log.id, in.count)
	default:
		in.do()
	}
}
