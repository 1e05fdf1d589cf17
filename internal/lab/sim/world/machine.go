package world

import (
	"fmt"
	"time"

	"headroom/internal/core/clock"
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
	Boots   int
	// Unplugged stops all messages to and from this machine, but not another that has the same node.
	Unplugged bool
	// Shuns lists nodes with which this machine alone exchanges no messages.
	Shuns []unit.NodeID
	// Lag and LagIn are added to what it sends to other machines, and to what they send it.
	Lag, LagIn time.Duration
	// ConnectsAt is when its connections open. What it sends and is sent before then waits in a queue, as in the daemon.
	ConnectsAt time.Duration
	In, Out    Line
	Sent       [wire.Classes]uint64 // to other machines, since it last started
	// Peers are the machines that it has sent to or heard from, since it last started.
	Peers map[unit.NodeID]struct{}

	world       *World
	inbox       []input
	spare       []input
	stepping    bool
	forbidden   bool          // the process must have no effect, see auditRest
	wakeAt      time.Duration // when the process next wants a step
	alarmAt     time.Duration // the earliest wake event in the queue
	lastArrival []time.Duration

	marks   map[disk.LogID][]byte    // the boot mark; nil while the power is off
	callers map[unit.NodeID]*Machine // which of a node's machines it last heard from
	beside  *Machine                 // see ShareBoot
	stopped func()                   // set during a clean stop

	refusesAfter int // the start after which it last hung up

	paused    bool
	suspended bool // paused with its monotonic clock stopped
	pausedAt  time.Duration

	trap *Trap
	held []func() // the effects after a sprung trap
}

// input is one call into a process: a message, a report of synced frames, or any other.
type input struct {
	from    *Machine
	message wire.Message
	log     *log
	count   int
	do      func()
	asks    bool // do only submits requests
}

const (
	never = time.Duration(unit.Never)
	// turn is how soon a process runs again when it asks to be woken at once.
	turn = 20 * time.Microsecond
)

// Replaced reports whether another machine has taken over the node's address.
func (m *Machine) Replaced() bool { return m.world.Machines[m.ID] != m }

// String names the machine's node, with a star if the machine has been replaced.
func (m *Machine) String() string {
	if m.Replaced() {
		return fmt.Sprintf("n%d*", m.ID)
	}
	return fmt.Sprintf("n%d", m.ID)
}

// Up reports whether a process is there, running or paused.
func (m *Machine) Up() bool { return m.Process != nil }

// Running reports whether the process is there and not paused.
func (m *Machine) Running() bool { return m.Up() && !m.paused }

// Pause freezes the process, as SIGSTOP does. Its inputs queue up.
func (m *Machine) Pause() {
	if m.Running() {
		m.world.Logf("%v pauses", m)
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
	m.world.Logf("%v resumes", m)
	m.thaw()
	held := m.held
	m.held = nil
	for _, effect := range held {
		effect()
	}
	m.wakeBy(m.world.now)
}

func (m *Machine) thaw() {
	if m.suspended {
		m.Clock.zero += m.world.now - m.pausedAt
		m.Clock.Missed += m.world.now - m.pausedAt
	}
	m.paused, m.suspended = false, false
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

// readBattery does as the daemon does, though only in a step that the process takes anyway, and as if a second had just begun.
func (m *Machine) readBattery() {
	if m.world.now < m.Clock.batteryReadAt {
		return
	}
	m.Clock.batteryReadAt = m.world.now + clock.BatteryPeriod
	if p, reads := m.Process.(interface {
		ReadBattery(time.Duration, unit.Mono)
	}); reads {
		m.stir()
		p.ReadBattery(m.Clock.battery(), m.Clock.Read().Mono.Add(-clock.BatteryPoll))
	}
}

func (m *Machine) step() {
	w, p := m.world, m.Process
	w.Steps++
	w.mix(uint64(w.now)<<10 ^ uint64(m.ID))
	batch := m.inbox
	m.inbox, m.stepping = m.spare, true

	p.Advance(m.Clock.Read())
	m.catchUp()
	m.readBattery()
	for i := range batch {
		if i > 0 && w.MidStep != nil {
			w.MidStep(m)
		}
		m.apply(&batch[i])
	}
	routine := m.auditsRest()
	wake := p.Flush()
	if routine {
		m.auditRest(wake)
	}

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
	} else {
		m.exitIfDone()
	}
}

// lend gives the process a message, and then spoils what the daemon would use again.
func (m *Machine) lend(from unit.NodeID, message wire.Message) {
	message = wire.Kept(message)
	m.Process.Receive(from, message)
	switch lent := message.(type) {
	case *wire.Ship:
		for _, p := range lent.Parts {
			clear(p.Frame.Data)
		}
		clear(lent.Parts)
		*lent = wire.Ship{}
	case *wire.Piece:
		clear(lent.Data)
		*lent = wire.Piece{}
	}
}

func (m *Machine) apply(in *input) {
	w := m.world
	switch {
	case in.message != nil:
		if w.Trace != nil {
			w.Logf("%v <- %v %s", m, in.from, describe(in.message))
		}
		m.lend(in.from.ID, in.message)
		if w.Received != nil {
			w.Received(m, in.from.ID, in.message)
		}
	case in.log != nil:
		if w.Trace != nil {
			w.Logf("%v saved %d of %s", m, in.count, LogName(in.log.id))
		}
		m.Process.Saved(in.log.id, in.count)
	case in.asks:
		in.do()
	default:
		m.stir()
		in.do()
	}
}
