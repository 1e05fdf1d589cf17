// Package world is the simulator's engine: machines with fake clocks and disks, joined by a
// fake network. Everything happens on one goroutine in an order fixed by a seed, so a run
// replays exactly. Packages replay and chaos put load and faults on it.
package world

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Origin is the true calendar time at which every world begins.
var Origin = unit.TimeOf(time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC))

// Process is the state machine that a machine runs: node.Node, or a rival to it.
type Process interface {
	Advance(now unit.Instant)
	Submit(t call.Ticket, r *call.Request)
	Receive(from unit.NodeID, m wire.Message)
	Saved(log disk.LogID, frames int)
	Loaded(log disk.LogID, c disk.Contents)
	Flush() unit.Mono
}

// Boot is what a process finds when its machine starts it.
type Boot struct {
	Self      unit.NodeID
	Rand      *rand.Rand
	Disk      disk.Binding
	Contested bool                  // another process of the node holds the boot mark
	Marks     map[disk.LogID][]byte // what earlier processes of this boot left in the boot mark
	Env       env.Env
	Logs      map[disk.LogID]disk.Contents
	Now       unit.Instant
	Stopwatch unit.StopwatchID
}

// Config is the configuration of a node whose folder holds the plan p.
func (b Boot) Config(p *plan.Plan) node.Config {
	c := node.Config{
		Self: b.Self, Plan: p, Rand: b.Rand, Disk: b.Disk,
		Boot: disk.Boot{Marks: b.Marks, Contested: b.Contested, Stopwatch: b.Stopwatch},
	}
	if p.WantsProof() {
		c.FirstSecret = proof.Secret{1}
	}
	return c
}

// Span is a range of durations, drawn from evenly.
type Span struct{ Min, Max time.Duration }

// Draw picks a duration.
func (s Span) Draw(r *rand.Rand) time.Duration {
	if s.Max <= s.Min {
		return s.Min
	}
	return s.Min + time.Duration(r.Int64N(int64(s.Max-s.Min)))
}

// Config describes a world. Only Open is required.
type Config struct {
	Seed uint64
	Open func(Boot) (Process, error)

	Sync       Span // how long a sync takes
	BackupSync Span // how long a lazy log waits for its sync
	Gather     Span // how long inputs collect before a process wakes to them as one batch
	// Journal has all the logs of a disk share one sync at a time. Without it each has its own, as at feature version 7 or on a small disk.
	Journal bool
	// Forgetful disks keep no frames, which saves memory when nothing will restart.
	Forgetful bool
	// AuditRests checks that what a routine step passes over has nothing to do. That takes more steps, so the run is another.
	AuditRests bool

	Answered func(m *Machine, t call.Ticket, a *call.Answer)
	Noted    func(m *Machine)
	Received func(m *Machine, from unit.NodeID, message wire.Message)
	Stepped  func(m *Machine) // after each batch of inputs and its Flush
	MidStep  func(m *Machine) // between two inputs of a batch, and before a statement is sent
	Crashed  func(m *Machine) // when a process ends, in any way
	Rebooted func(m *Machine) // when a machine loses its boot mark
	Trace    io.Writer        // gets a line for everything that happens

	Auditor Auditor
}

// Auditor sees what reaches the disks and the network. It must not modify what it is given.
type Auditor interface {
	// Wrote is given a frame and the one that it follows, which is zero in an empty log.
	Wrote(m *Machine, log disk.LogID, last, f disk.Frame)
	// Synced is given what a log held and what has been added to it. The disk has already dropped what those let go.
	Synced(m *Machine, log disk.LogID, held, added []disk.Frame)
	Sent(m *Machine, to unit.NodeID, message wire.Message)
}

// World is a set of machines and the true time.
type World struct {
	Config
	Rand     *rand.Rand
	Net      Network
	Machines []*Machine // by node; each is the machine that has the node's address
	Steps    uint64

	RestsAudited uint64

	now         time.Duration
	stopwatches unit.StopwatchID // So many have been started.
	queue       queue
	digest      uint64
	halted      bool
}

// New makes a world with no machines.
func New(c Config) *World {
	w := &World{Config: c, Rand: rand.New(rand.NewPCG(c.Seed, 0x776f726c64))}
	w.Net.world = w
	return w
}

// Add makes the next machine. It is down, and its disk is as init leaves it.
func (w *World) Add() *Machine {
	m := w.newMachine(unit.NodeID(len(w.Machines)))
	m.Disk.origin = disk.Founder
	w.Machines = append(w.Machines, m)
	return m
}

func (w *World) newMachine(id unit.NodeID) *Machine {
	m := &Machine{ID: id, world: w}
	m.Clock.world, m.Disk.machine = w, m
	m.Clock.batteryAtFirst = time.Duration(Origin) + 100*w.now + time.Duration(id)*1234*time.Millisecond // A machine that replaces another has a later one.
	return m
}

// Replace gives a node's address to a new machine, which is down and has an empty disk. The old
// machine goes on as it was, and a node that hears from it answers it in place of the new one.
func (w *World) Replace(old *Machine) *Machine {
	m := w.newMachine(old.ID)
	m.Clock.Skew, m.Clock.Drift = old.Clock.Skew, old.Clock.Drift
	w.Logf("n%d moves to a new machine", m.ID)
	w.Machines[m.ID], w.Net.replaced = m, true
	for _, other := range w.Machines {
		delete(other.callers, m.ID)
	}
	return m
}

// Now is the true time since the world began.
func (w *World) Now() time.Duration { return w.now }

// Time is the true calendar time.
func (w *World) Time() unit.Time { return Origin.Add(w.now) }

// After calls f once d has passed.
func (w *World) After(d time.Duration, f func()) {
	w.queue.push(w.now+max(d, 0), event{kind: callEvent, input: input{do: f}})
}

// RunUntil plays every event up to the true time t.
func (w *World) RunUntil(t time.Duration) {
	for !w.halted && w.queue.due(t) {
		var e event
		w.now, e = w.queue.pop()
		w.play(&e)
	}
	if !w.halted {
		w.now = max(w.now, t)
	}
}

// Run plays the next d of true time.
func (w *World) Run(d time.Duration) { w.RunUntil(w.now + d) }

// Await runs until done is true, asking every tick, and reports whether that came within limit.
func (w *World) Await(limit, tick time.Duration, done func() bool) bool {
	for end := w.now + limit; !w.halted; w.Run(tick) {
		if done() {
			return true
		}
		if w.now >= end {
			break
		}
	}
	return false
}

// Backlog counts the events that are waiting for their time, messages in flight among them.
func (w *World) Backlog() int { return len(w.queue.heap) }

// Halt stops time for good.
func (w *World) Halt() { w.halted = true }

func (w *World) play(e *event) {
	switch e.kind {
	case callEvent:
		e.do()
	case messageEvent:
		w.Net.arrive(e.machine, &e.input)
	case wakeEvent:
		e.machine.ring()
	case syncEvent:
		e.machine.Disk.finishSync(e.log, e.count)
	}
}

// Digest sums up all that has happened: the time and node of every step, and every frame,
// answer and encoded message. Two runs that differ anywhere differ in it.
func (w *World) Digest() uint64 { return w.digest }

func (w *World) mix(v uint64) {
	const prime = 0x100000001b3
	w.digest = (w.digest ^ v ^ w.digest>>29) * prime
}

// Logf adds a line to the trace, if there is one.
func (w *World) Logf(format string, args ...any) {
	if w.Trace != nil {
		_, _ = fmt.Fprintf(w.Trace, "%11.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}
