package edge

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Ready is all that an edge wants done outside itself. Its parts know it as their Env, so none
// of them can get the order wrong: Deliver takes the fields from the top down.
type Ready struct {
	marks    []mark    // They come first, so that the next process knows of every return that has left.
	frames   []frame   // They are appended to the edge's log.
	read     bool      // The log is then read back.
	messages []message // They name no position that is not synced.
	answers  []answer  // They rest only on what is synced.

	// The messages that are only lent lie here. Their frames' data lasts until a later step.
	ships   []wire.Ship
	mirrors []wire.Mirror
	parts   []wire.Part

	notes          env.Env
	written, saved int  // They count the frames of this process.
	twice          bool // The disk is trusted, so no start would notice a lost write.
	proves         bool // A start has given its verdict, so the frames from here on prove the log to the next process.
}

type mark struct {
	key   disk.LogID
	value []byte
}

type frame struct {
	disk.Frame
	proves bool
}

type message struct {
	to unit.NodeID
	wire.Message
}

type answer struct {
	ticket call.Ticket
	call.Answer
}

// Remember implements env.Env.
func (r *Ready) Remember(key disk.LogID, value []byte) {
	r.marks = append(r.marks, mark{key, slices.Clone(value)})
}

// Write implements env.Env.
func (r *Ready) Write(_ disk.LogID, f disk.Frame) {
	f.Twice = f.Twice || r.twice
	r.frames, r.written = append(r.frames, frame{f, r.proves}), r.written+1
}

// Read implements env.Env.
func (r *Ready) Read(disk.LogID) { r.read = true }

// ReadWindow implements env.Env.
func (*Ready) ReadWindow(disk.LogID, disk.Window) {
	invariant.Check(false, "an edge reads its log only whole")
}

// Bind implements env.Env.
func (*Ready) Bind() { invariant.Check(false, "only the node knows when its disk may be bound") }

// Send implements env.Env.
func (r *Ready) Send(to unit.NodeID, m wire.Message) {
	switch lent := m.(type) {
	case *wire.Ship:
		r.ships = append(r.ships, *lent)
		held := &r.ships[len(r.ships)-1]
		m, held.Parts = held, r.hold(lent.Parts)
	case *wire.Mirror:
		r.mirrors = append(r.mirrors, *lent)
		held := &r.mirrors[len(r.mirrors)-1]
		m, held.Parts = held, r.hold(lent.Parts)
	}
	r.messages = append(r.messages, message{to, m})
}

func (r *Ready) hold(parts []wire.Part) []wire.Part {
	if len(parts) == 0 {
		return nil
	}
	r.parts = append(r.parts, parts...)
	return slices.Clip(r.parts[len(r.parts)-len(parts):])
}

// Answer implements env.Env.
func (r *Ready) Answer(t call.Ticket, a *call.Answer) {
	n := len(r.answers)
	r.answers = slices.Grow(r.answers, 1)[:n+1] // An answer is large, and append would copy it twice.
	r.answers[n].ticket = t
	r.answers[n].Answer = *a
}

// Note implements env.Env. Nothing rests on a note, so it leaves at once.
func (r *Ready) Note(event string, args ...any) { r.notes.Note(event, args...) }

func (r *Ready) unsaved() int { return r.written - r.saved }

// Deliver carries out the edge's Ready. It must follow each Flush, and may follow any other call.
func (r *Runner) Deliver() {
	ready := r.env
	if len(ready.marks)+len(ready.frames)+len(ready.messages)+len(ready.answers) == 0 && !ready.read {
		return
	}
	for _, m := range ready.marks {
		r.trail.Remember(m.key, m.value)
		if m.key.Kind == disk.Refusal {
			r.keepRefusal(m)
		}
	}
	for _, f := range ready.frames {
		if f.proves {
			r.trail.BelieveWrites(commitlog.ID)
		}
		r.trail.Write(commitlog.ID, f.Frame)
	}
	if ready.read {
		r.trail.Read(commitlog.ID)
	}
	for _, m := range ready.messages {
		invariant.Check(r.edge == nil || named(m.Message) <= r.edge.log.Synced(), "no witness hears of a position before it is synced")
		r.trail.Send(m.to, m.Message)
	}
	for i := range ready.answers {
		r.trail.Answer(ready.answers[i].ticket, &ready.answers[i].Answer)
	}
	ready.marks, ready.frames, ready.read = emptied(ready.marks), emptied(ready.frames), false
	ready.messages, ready.answers = emptied(ready.messages), emptied(ready.answers)
	ready.ships, ready.mirrors, ready.parts = emptied(ready.ships), emptied(ready.mirrors), emptied(ready.parts)
}

// emptied returns a list to be filled again. One that a burst has made long is let go.
func emptied[T any](list []T) []T {
	const longest = 4096
	if len(list) > longest {
		return nil
	}
	clear(list)
	return list[:0]
}

// named returns the position that a message would have its receiver bear witness to.
func named(sent wire.Message) unit.Position {
	switch m := sent.(type) {
	case *wire.CheckIn:
		return m.Mark.In(m.Mark.Run)
	case *wire.Report:
		return m.Pos
	case *wire.Ship:
		for _, p := range slices.Backward(m.Parts) {
			if !p.Unsynced {
				return p.Position()
			}
		}
	}
	return 0
}
