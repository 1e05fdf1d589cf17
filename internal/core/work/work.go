// Package work keeps a node's steps short. A node decides requests on one thread, so a request waits for
// whatever the step before it does. Work that grows with reservations, groups, paths, links, readers or
// the fleet is therefore done in slices, and one Pacer says when.
//
// The core has no clock to time itself by, so it counts what it does. That also lets the simulator
// fail a step that does too much, with the same result on every machine. See journal/slices.md.
package work

import (
	"time"

	"headroom/internal/core/unit"
)

// Cost is an amount of work. One is about 20 ns of a current processor.
type Cost int

// What the usual pieces of work cost. A factor of two does not matter.
const (
	Glance Cost = 1  // Reading the next item of a list, or copying 100 bytes.
	Lookup Cost = 5  // Finding or putting an item in a large table.
	Change Cost = 25 // Making a small object, or deciding and recording something about one.

	costTime = 20 * time.Nanosecond
)

// StepBudget is the most that one step may cost, apart from the requests that it decides: about 5 ms.
const StepBudget Cost = 250_000

const (
	slice          = 15_000 // All sliced work together may cost this in one step.
	dedicatedSlice = StepBudget / 2
	// Slices begin at least this many times their length apart, which leaves most of the core to requests.
	spacing = 3
	// A node that has had no request for this long, as while it restores its log, takes slices that are
	// idleSlices times as long, with the same rest between them.
	idleAfter  = time.Second
	idleSlices = 3
	// No slice begins while a request waits for its answer, unless one has been due for this long.
	patience = 2 * time.Millisecond
	// Answers leave on other threads of the same core, so they get this long before the next slice.
	answering = 100 * time.Microsecond

	// Each turn may cost this much even without a slice. Routine work then needs no step of its own, and
	// no kind of work can starve another.
	leastTurn = 500
	// Each request lengthens the turns of its step, so that what requests leave behind cannot pile up.
	perRequest = 4 * Change
)

// Pacer counts a node's work and shares out its slices. The zero value is ready for use.
type Pacer struct {
	// Dedicated is for a node that takes no requests. Every step has a slice, a longer one, with no rest after it.
	Dedicated bool

	now      unit.Mono
	spent    Cost // Since the node started.
	stepFrom Cost // The step began at this count.
	serving  Cost // This much of the step went on requests.
	requests int  // They have been decided since the last Close.

	sliceEnd Cost // The slice lasts until spent reaches this. It is zero in a step without one.
	sliced   Cost // Turns have used this much of it.
	restEnd  unit.Mono
	servedAt unit.Mono
	freeAt   unit.Mono // No request holds a slice back from then on.
	behind   bool      // A turn has ended with work left.
}

// Begin starts a step.
func (p *Pacer) Begin(now unit.Mono) { p.now, p.stepFrom, p.serving = now, p.spent, 0 }

// Spend counts work. Every loop that grows with anything calls it, whether or not it is sliced.
func (p *Pacer) Spend(c Cost) { p.spent += c }

// Spent is the work since the node started.
func (p *Pacer) Spent() Cost { return p.spent }

// Served notes a request, whose answer goes before any slice. It began when Spent was from. Whatever it
// cost beyond a generous allowance counts against the step.
func (p *Pacer) Served(from Cost) {
	const allowance = 40 * Change
	p.requests, p.servedAt = p.requests+1, p.now
	p.serving += min(p.spent-from, allowance)
}

// Step is what the present step has cost, for comparing with StepBudget.
func (p *Pacer) Step() Cost { return p.spent - p.stepFrom - p.serving }

// Open begins the part of a step that follows its inputs, and decides whether that has a slice. It is
// told whether any answer waits for the disk.
func (p *Pacer) Open(waiting bool) {
	switch {
	case waiting:
		p.freeAt = unit.Never
	case p.requests > 0, p.freeAt == unit.Never:
		p.freeAt = p.now.Add(answering)
	}
	p.sliceEnd, p.sliced, p.behind = 0, 0, false
	switch {
	case p.Dedicated:
		p.sliceEnd = p.spent + dedicatedSlice
	case p.now < p.sliceAt():
	case p.idle():
		p.sliceEnd = p.spent + idleSlices*slice
	default:
		p.sliceEnd = p.spent + slice
	}
}

// KeepShort keeps slices short although no request comes, for a node whose slices make work for others that serve.
func (p *Pacer) KeepShort() { p.servedAt = p.now }

func (p *Pacer) idle() bool { return p.now.Sub(p.servedAt) >= idleAfter }

func (p *Pacer) sliceAt() unit.Mono { return min(max(p.restEnd, p.freeAt), p.restEnd.Add(patience)) }

// Behind reports whether a turn of this step has ended with work left.
func (p *Pacer) Behind() bool { return p.behind }

// Close ends what Open began, and returns when the work that is left wants the next step.
func (p *Pacer) Close() unit.Mono {
	if p.sliced > 0 && !p.Dedicated {
		length := time.Duration(p.sliced) * costTime
		p.restEnd = p.now.Add(length + (spacing-1)*min(length, time.Duration(slice)*costTime))
	}
	p.requests, p.sliceEnd = 0, 0
	if !p.behind {
		return unit.Never
	}
	return max(p.sliceAt(), p.now)
}

// Turn is one kind of work's part of a step. Those that come first in a step get the slice first.
//
//	for turn := pacer.Turn(); len(left) > 0 && turn.Lasts(); left = left[1:] {
//		pacer.Spend(work.Change)
//		...
//	}
type Turn struct {
	pacer     *Pacer
	from, end Cost
	before    Cost // Earlier turns used this much of the slice.
}

// Turn begins a turn. It is for a Flush: an input only notes what is to be done.
func (p *Pacer) Turn() Turn { return p.LongTurn(leastTurn) }

// LongTurn is Turn for work that requests wait for, of which so much is done even without a slice.
func (p *Pacer) LongTurn(least Cost) Turn {
	return Turn{pacer: p, from: p.spent, end: p.spent + least + Cost(p.requests)*perRequest, before: p.sliced}
}

// RareTurn is Turn for work whose pieces are nearly as long as a slice. It has none in a step without a slice.
func (p *Pacer) RareTurn() Turn {
	t := Turn{pacer: p, from: p.spent, end: p.spent, before: p.sliced}
	if p.sliceEnd > 0 {
		t.end++
	}
	return t
}

// Lasts reports whether the turn may do another small piece. Ask only while there is one: after a
// refusal the node is woken for the next slice, so the caller needs no timer.
func (t Turn) Lasts() bool {
	p := t.pacer
	if p.spent < t.end {
		return true
	}
	if p.sliceEnd > 0 {
		p.sliced = max(p.sliced, t.before+p.spent-t.from)
	}
	if p.spent < p.sliceEnd {
		return true
	}
	p.behind = true
	return false
}

// Fresh reports whether the turn has taken nothing of the step's slice, and the step's inputs have cost little, so that a piece which is
// longer than a slice may follow. After a refusal the node is woken, as it is by Lasts.
func (t Turn) Fresh() bool {
	fresh := t.pacer.spent < t.end && t.pacer.Step() < StepBudget/8
	t.pacer.behind = t.pacer.behind || !fresh
	return fresh
}

// Job does one small piece of a long task, spends what that cost, and reports whether the task is done.
type Job func() (done bool)

// Run gives a job a turn, and reports whether it is done.
func (p *Pacer) Run(job Job) (done bool) {
	for turn := p.Turn(); !done && turn.Lasts(); {
		p.Spend(Glance)
		done = job()
	}
	return done
}

// Count is the job of visiting the numbers from zero up to n.
func Count(n int, visit func(int)) Job {
	next := 0
	return func() bool {
		if next < n {
			visit(next)
			next++
		}
		return next == n
	}
}

// Each is the job of visiting the items of a list.
func Each[T any](items []T, visit func(T)) Job {
	return Count(len(items), func(i int) { visit(items[i]) })
}

// InOrder is the job of doing several, one after another.
func InOrder(jobs ...Job) Job {
	return func() bool {
		if len(jobs) > 0 && jobs[0]() {
			jobs = jobs[1:]
		}
		return len(jobs) == 0
	}
}

// Scanning is the job of a scan that goes on from a cursor, which is zero at its start and its end.
func Scanning[V any](scan func(cursor uint64, most int, visit V) uint64, visit V) Job {
	const piece = 8
	var cursor uint64
	return func() bool {
		cursor = scan(cursor, piece, visit)
		return cursor == 0
	}
}
