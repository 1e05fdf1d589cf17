package backup

import (
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// shipperTo returns a shipper whose backups home has cleared, and the end of its empty log.
func shipperTo(e env.Env, backups ...unit.NodeID) (*Shipper, unit.Mark) {
	s := NewShipper(e, owner, planWith(backups...), new(olderEvents), func() (wire.Group, unit.NodeID) { return wire.Group{}, home })
	s.Begin(unit.Mark{Incarnation: 1, Run: 1}, List{})
	s.reviewList(0)
	agree(s)
	return s, s.head
}

// agree has the list logged and confirmed at once.
func agree(s *Shipper) {
	s.Receive(0, home, &wire.BackupsListed{Run: s.head.Run, Change: s.List().Wanted.Change})
	s.Logged(0)
}

// refillLine carries shipments to one backup at a fixed rate.
type refillLine struct {
	bytesPerSecond int
	delay          time.Duration
	laterDelay     func() time.Duration // If it is set, it gives the delay once the refill has begun.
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

	admits   int // It logs so many bytes of these in each millisecond of the refill.
	restated unit.Position
}

func (r *refill) Send(to unit.NodeID, m wire.Message) {
	l, ship := r.lines[to], wire.Kept(m).(*wire.Ship)
	if l.laterDelay != nil && position(l.has) > 0 {
		l.delay = l.laterDelay()
	}
	l.freeAt = max(l.freeAt, r.now)
	for _, p := range ship.Parts {
		l.freeAt = l.freeAt.Add(time.Duration(len(p.Frame.Data)) * time.Second / time.Duration(l.bytesPerSecond))
	}
	l.longestWait = max(l.longestWait, l.freeAt.Sub(r.now))
	l.arrivals = append(l.arrivals, refillArrival{l.freeAt.Add(l.delay), ship})
}

func (r *refill) run(slices unit.Position, d time.Duration) {
	s, end := shipperTo(r, 0, 1)
	s.SetRoom(64 << 20)
	for r.now = 1; r.now.Sub(0) < d; r.now = r.now.Add(time.Millisecond) {
		s.Hurry(r.restated < slices)
		if r.admits > 0 && r.restated > 0 && r.restated < slices {
			end = end.Plus(1)
			s.Append(wire.Part{End: end, Frame: disk.Frame{Data: make([]byte, r.admits)}})
		}
		if s.target(0).heard && s.target(1).heard && r.restated < slices && !s.Congested(r.now) {
			end = end.Plus(1)
			r.restated++
			s.Append(wire.Part{End: end, Frame: disk.Frame{Data: make([]byte, 32<<10), Base: position(end) == 1, Trim: r.restated == slices}})
		}
		s.Flush(r.now)
		for i, l := range r.lines {
			for ; len(l.arrivals) > 0 && l.arrivals[0].at <= r.now; l.arrivals = l.arrivals[1:] {
				ship := l.arrivals[0].ship
				for _, p := range ship.Parts {
					l.has = p.End
				}
				if ship.Confirm {
					s.Receive(r.now, unit.NodeID(i), &wire.Receipt{Attempt: ship.Attempt, Has: l.has, SentAt: ship.SentAt})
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
			if position(c.line.has) != slices {
				t.Errorf("the backup has %d of %d slices", position(c.line.has), slices)
			}
		})
	}
}

func TestARefillKeepsItsPaceOnALineThatHasChanged(t *testing.T) {
	const slices = 1024 // 32 MiB
	random := rand.New(rand.NewPCG(1, 1))
	oneWay := func() time.Duration { return time.Duration(5+random.IntN(41)) * time.Millisecond }
	for name, trip := range map[string]func() time.Duration{
		"a little longer": func() time.Duration { return 26 * time.Millisecond },
		"far longer":      func() time.Duration { return 170 * time.Millisecond },
		"jittery":         func() time.Duration { return oneWay() + oneWay() },
	} {
		line := refillLine{bytesPerSecond: 100_000_000, delay: 2 * time.Millisecond, laterDelay: trip}
		r := refill{lines: []*refillLine{new(line), new(line)}}
		r.run(slices, 12*time.Second)
		for _, l := range r.lines {
			if position(l.has) != slices {
				t.Errorf("%s: a backup has %d of %d slices", name, position(l.has), slices)
			}
		}
	}
}

func TestARefillBesideManyAdmitsKeepsItsPaceOnALineThatHasGrownLonger(t *testing.T) {
	const slices = 512 // 16 MiB
	random := rand.New(rand.NewPCG(1, 1))
	for name, trip := range map[string]func() time.Duration{
		"steady":  func() time.Duration { return 200 * time.Millisecond },
		"jittery": func() time.Duration { return time.Duration(160+random.IntN(81)) * time.Millisecond },
	} {
		line := refillLine{bytesPerSecond: 100_000_000, delay: 2 * time.Millisecond, laterDelay: trip}
		r := refill{lines: []*refillLine{new(line), new(line)}, admits: 1000}
		if r.run(slices, 12*time.Second); r.restated != slices {
			t.Errorf("%s: %d of %d slices have been sent", name, r.restated, slices)
		}
	}
}

func TestARefillMakesNoLongQueueOnALineThatAdmitsAlmostFill(t *testing.T) {
	line := refillLine{bytesPerSecond: 1_200_000, delay: 2 * time.Millisecond, laterDelay: func() time.Duration { return 200 * time.Millisecond }}
	r := refill{lines: []*refillLine{new(line), new(line)}, admits: 1000}
	if r.run(512, time.Minute); r.lines[0].longestWait > backlogQueueTime {
		t.Errorf("an admit would wait for %v", r.lines[0].longestWait)
	}
}

// heldLine keeps what is sent over it, as a connection does during a short cut.
type heldLine struct {
	env.Env
	ships []*wire.Ship
}

func (l *heldLine) Send(_ unit.NodeID, m wire.Message) {
	if ship, is := wire.Kept(m).(*wire.Ship); is {
		l.ships = append(l.ships, ship)
	}
}

func (*heldLine) Note(string, ...any) {}

func TestACutLeavesOneGapInACopy(t *testing.T) {
	const cutAt, healAt, frames, cycle, trimAt = 100, 2100, 2400, 50, 10
	line := &heldLine{}
	s, end := shipperTo(line, 0)
	s.SetRoom(TailBytes)
	var now unit.Mono
	var has unit.Mark
	gaps := 0
	for i := range frames {
		now = now.Add(10 * time.Millisecond)
		end = end.Plus(1)
		size, compacting := 8<<10, i%cycle <= trimAt
		if compacting {
			size *= 9
		}
		s.Hurry(compacting)
		agree(s)
		s.Append(wire.Part{End: end, Frame: disk.Frame{Data: make([]byte, size), Base: i%cycle == 0, Trim: i%cycle == trimAt}})
		for s.Flush(now); len(line.ships) > 0 && (i < cutAt || i >= healAt); line.ships = line.ships[1:] {
			ship := line.ships[0]
			if ship.Gap && len(ship.Parts) > 0 && i >= cutAt {
				gaps++
			}
			for _, p := range ship.Parts {
				has = p.End
			}
			if ship.Confirm {
				s.Receive(now, 0, &wire.Receipt{Attempt: ship.Attempt, Has: has})
			}
		}
	}
	if gaps != 1 || position(has) < frames-cycle {
		t.Errorf("the copy has %d gaps, and ends at frame %d of %d", gaps, position(has), frames)
	}
}

func TestAnOvertakenRefusalCostsNoRefill(t *testing.T) {
	for name, wentBack := range map[string]bool{"it was overtaken": false, "the backup has lost power": true} {
		line := &heldLine{}
		s, end := shipperTo(line, 0)
		answer := func(has unit.Position, refused bool) {
			m := &wire.Receipt{Attempt: line.ships[len(line.ships)-1].Attempt, Has: end, Whole: true, Refused: refused}
			m.Has = m.Has.At(has)
			s.Receive(1, 0, m)
			end = end.Plus(1)
			s.Append(wire.Part{End: end, Frame: disk.Frame{Data: make([]byte, shipBytes), Base: position(end) == 1, Trim: position(end) == 1}})
			s.Flush(1)
		}
		s.Flush(1)
		for has := range unit.Position(4) {
			answer(has, false)
		}
		if answer(2, true); wentBack {
			answer(2, true)
		}
		if s.NeedsBase(1) != wentBack {
			t.Errorf("%s: the log is to be restated: %v", name, !wentBack)
		}
	}
}
