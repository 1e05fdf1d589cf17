package world

import (
	"time"

	"headroom/internal/core/wire"
)

// Line is one direction of a machine's connection to the network. All of its peers' messages share one queue on it.
type Line struct {
	BytesPerSecond int // Zero means no limit.
	freeAt         time.Duration
}

// LongestQueue is how long a message may wait for a line. One that would wait longer is lost, as when a connection times out.
const LongestQueue = 5 * time.Second

// pass returns when a message that is given to the line at some time has crossed it, or false if it is lost.
func (l *Line) pass(at time.Duration, m wire.Message) (time.Duration, bool) {
	if l.BytesPerSecond == 0 {
		return at, true
	}
	through := max(l.freeAt, at) + time.Duration(len(wire.Append(nil, m)))*time.Second/time.Duration(l.BytesPerSecond)
	if through-at > LongestQueue {
		return 0, false
	}
	l.freeAt = through
	return through, true
}

// Widen takes the limit off one of a machine's lines. Whatever waits for it goes through at once, in order.
func (m *Machine) Widen(l *Line) {
	w := m.world
	queued := l.freeAt > w.now
	if *l = (Line{}); !queued {
		return
	}
	w.queue.hasten(w.now, func(e *event) bool {
		crosses := e.kind == messageEvent && (l == &m.Out && e.from == m || l == &m.In && e.machine == m)
		if crosses && int(e.machine.ID) < len(e.from.lastArrival) {
			e.from.lastArrival[e.machine.ID] = w.now
		}
		return crosses
	})
}
