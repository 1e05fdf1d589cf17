package backup

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// refillLine carries shipments to one backup at a fixed rate.
type refillLine struct {
	bytesPerSecond int
	delay          time.Duration
	freeAt         unit.Mono
	longestWait    time.Duration
	has            unit.Mark
	arrivals       []refillArrival
}

type refillArrival struct {
	at   unit.Mono
	ship *wire.Ship
}

// refill is an edge that restates its log to some backups, as fast as its shipper lets it.
type refill struct {
	env.Env
	now   unit.Mono
	lines []*refillLine
}

func (r *refill) Send(to unit.NodeID, m wire.Message) {
	l, ship := r.lines[to], m.(*wire.Ship)
	l.freeAt = max(l.freeAt, r.now)
	for _, p := range ship.Parts {
		l.freeAt = l.freeAt.Add(time.Duration(len(p.Frame.Data)) * time.Second / time.Duration(l.bytesPerSecond))
	}
	l.longestWait = max(l.longestWait, l.freeAt.Sub(r.now))
	l.arrivals = append(l.arrivals, refillArrival{l.freeAt.Add(l.delay), ship})
}

func (r *refill) run(slices unit.Position, d time.Duration) {
	s, end := NewShipper(r), unit.Mark{Incarnation: 1, Run: 1}
	s.Begin(end, []unit.NodeID{0, 1})
	s.Vouch(end.Incarnation)
	s.SetRoom(64 << 20)
	for r.now = 1; r.now.Sub(0) < d; r.now = r.now.Add(time.Millisecond) {
		s.Hurry(end.Pos < slices)
		if heard, _ := s.Cleared(); heard == len(r.lines) && end.Pos < slices && !s.Congested(r.now) {
			end.Pos++
			s.Append(wire.Part{End: end, Frame: disk.Frame{Data: make([]byte, 32<<10), Base: end.Pos == 1, Trim: end.Pos == slices}})
		}
		s.Flush(r.now)
		for i, l := range r.lines {
			for ; len(l.arrivals) > 0 && l.arrivals[0].at <= r.now; l.arrivals = l.arrivals[1:] {
				ship := l.arrivals[0].ship
				for _, p := range ship.Parts {
					l.has = p.End
				}
				if ship.Confirm && s.Hear(r.now, unit.NodeID(i), &wire.Receipt{Attempt: ship.Attempt, Has: l.has, SentAt: ship.SentAt}) {
					s.Clear(unit.NodeID(i))
				}
			}
		}
	}
}

func TestARefillMakesNoLongQueueOnTheSlowerLine(t *testing.T) {
	const slices = 256 // 8 MiB
	for name, c := range map[string]struct {
		line   refillLine
		within time.Duration
	}{
		"narrow": {refillLine{bytesPerSecond: 500_000, delay: 10 * time.Millisecond}, 20 * time.Second},
		"long":   {refillLine{bytesPerSecond: 20_000_000, delay: 300 * time.Millisecond}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			r := refill{lines: []*refillLine{{bytesPerSecond: 100_000_000}, &c.line}}
			r.run(slices, c.within)
			if c.line.longestWait > absentAfter/2 {
				t.Errorf("the backup's own receipts and chunks would wait for %v", c.line.longestWait)
			}
			if c.line.has.Pos != slices {
				t.Errorf("the backup has %d of %d slices", c.line.has.Pos, slices)
			}
		})
	}
}

// heldLine keeps what is sent over it, as a connection does during a short cut.
type heldLine struct {
	env.Env
	ships []*wire.Ship
}

func (l *heldLine) Send(_ unit.NodeID, m wire.Message) { l.ships = append(l.ships, m.(*wire.Ship)) }

func TestACutLeavesOneGapInACopy(t *testing.T) {
	const cutAt, healAt, frames, cycle, trimAt = 100, 2100, 2400, 50, 10
	line := &heldLine{}
	s, end := NewShipper(line), unit.Mark{Incarnation: 1, Run: 1}
	s.Begin(end, []unit.NodeID{0})
	s.Vouch(end.Incarnation)
	s.SetRoom(TailBytes)
	var now unit.Mono
	var has unit.Mark
	gaps := 0
	for i := range frames {
		now = now.Add(10 * time.Millisecond)
		end.Pos++
		size, compacting := 8<<10, i%cycle <= trimAt
		if compacting {
			size *= 9
		}
		s.Hurry(compacting)
		s.Append(wire.Part{End: end, Frame: disk.Frame{Data: make([]byte, size), Base: i%cycle == 0, Trim: i%cycle == trimAt}})
		for s.Flush(now); len(line.ships) > 0 && (i < cutAt || i >= healAt); line.ships = line.ships[1:] {
			ship := line.ships[0]
			if ship.Gap && len(ship.Parts) > 0 && i >= cutAt {
				gaps++
			}
			for _, p := range ship.Parts {
				has = p.End
			}
			if ship.Confirm && s.Hear(now, 0, &wire.Receipt{Attempt: ship.Attempt, Has: has}) {
				s.Clear(0)
			}
		}
	}
	if gaps != 1 || has.Pos < frames-cycle {
		t.Errorf("the copy has %d gaps, and ends at frame %d of %d", gaps, has.Pos, frames)
	}
}
