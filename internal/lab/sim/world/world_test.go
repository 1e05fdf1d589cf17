package world_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

var edgeLog = disk.LogID{Kind: disk.Edge}

// probe is a process that remembers what it is told.
type probe struct {
	world.Boot
	now   unit.Instant
	wake  unit.Mono
	woken []unit.Mono
	pings []uint64
	saved int
}

func (p *probe) Advance(now unit.Instant) {
	if p.now = now; now.Mono >= p.wake {
		p.woken, p.wake = append(p.woken, now.Mono), unit.Never
	}
}
func (p *probe) Submit(call.Ticket, *call.Request) {}
func (p *probe) Receive(_ unit.NodeID, m wire.Message) {
	p.pings = append(p.pings, m.(*wire.Ping).Nonce)
}
func (p *probe) Saved(_ disk.LogID, frames int)   { p.saved += frames }
func (p *probe) Loaded(disk.LogID, disk.Contents) {}
func (p *probe) Flush() unit.Mono                 { return p.wake }

func newWorld(t *testing.T, machines int) *world.World {
	w := world.New(world.Config{
		Seed: 1,
		Sync: world.Span{Min: time.Millisecond},
		Open: func(b world.Boot) (world.Process, error) { return &probe{Boot: b, wake: unit.Never}, nil },
	})
	w.Net.Hop = world.Span{Min: time.Millisecond, Max: 5 * time.Millisecond}
	for range machines {
		start(t, w.Add())
	}
	return w
}

func start(t *testing.T, m *world.Machine) *probe {
	t.Helper()
	if err := m.Start(); err != nil {
		t.Fatal(err)
	}
	return of(m)
}

func of(m *world.Machine) *probe { return m.Process.(*probe) }

// write logs a frame for each letter. B begins a restatement and T ends one.
func write(m *world.Machine, letters string) {
	m.Do(func() {
		for _, c := range []byte(letters) {
			of(m).Env.Write(edgeLog, disk.Frame{Base: c == 'B', Trim: c == 'T', Data: []byte{c}})
		}
	})
}

func ping(m *world.Machine, to unit.NodeID, count uint64) {
	m.Do(func() {
		for i := range count {
			of(m).Env.Send(to, &wire.Ping{Nonce: i})
		}
	})
}

func found(p *probe) (letters string) {
	for _, f := range p.Logs[edgeLog].Frames {
		letters += string(f.Data)
	}
	return letters
}

func TestEventsPlayInOrderOfTimeThenOfScheduling(t *testing.T) {
	w := newWorld(t, 0)
	type stamp struct {
		at time.Duration
		n  int
	}
	var want, got []stamp
	for n := range 5000 {
		at := time.Duration(w.Rand.IntN(300))
		want = append(want, stamp{at, n})
		w.After(at, func() { got = append(got, stamp{w.Now(), n}) })
	}
	slices.SortStableFunc(want, func(a, b stamp) int { return int(a.at - b.at) })
	if w.Run(time.Second); !slices.Equal(got, want) {
		t.Error("the events played out of order")
	}
}

func TestWhatACrashKeeps(t *testing.T) {
	for _, c := range []struct {
		name, synced, unsynced string
		health                 world.Health
		keep                   int
		want                   string
	}{
		{"nothing unsynced", "ab", "cd", world.Healthy, 0, "ab"},
		{"a prefix", "ab", "cd", world.Healthy, 1, "abc"},
		{"what a stalled disk took", "ab", "cd", world.Stalled, 2, "abcd"},
		{"nothing that a full disk refused", "ab", "cd", world.Full, 2, "ab"},
		{"the old frames, until a restatement ends", "aBb", "T", world.Healthy, 0, "aBb"},
		{"only a restatement that ended", "aBb", "Tc", world.Healthy, 2, "BbTc"},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 1)
			m := w.Machines[0]
			write(m, c.synced)
			w.Run(time.Second)
			m.Disk.SetHealth(c.health)
			write(m, c.unsynced)
			if got := of(m).saved; got != len(c.synced) {
				t.Errorf("%d frames were reported saved, want %d", got, len(c.synced))
			}
			m.Crash(func(_ disk.LogID, unsynced int) int { return min(c.keep, unsynced) })
			m.Disk.SetHealth(world.Healthy)
			p := start(t, m)
			if w.Run(time.Second); found(p) != c.want || p.saved != 0 {
				t.Errorf("found %q, with %d saves reported; want %q", found(p), p.saved, c.want)
			}
		})
	}
}

func TestOldDisks(t *testing.T) {
	w := newWorld(t, 1)
	m := w.Machines[0]
	write(m, "a")
	m.Do(of(m).Env.Bind)
	w.Run(time.Second)
	image := m.Disk.Image()
	for _, c := range []struct {
		harm    func()
		want    string
		origin  disk.Origin
		damaged bool
	}{
		{func() { m.Disk.RollBack(image) }, "a", disk.Own, false},
		{func() { m.Disk.Restore(image) }, "a", disk.Foreign, false},
		{func() { m.Disk.Overwrite(image) }, "a", disk.Touched, false},
		{func() { m.Disk.Corrupt(edgeLog) }, "", disk.Touched, true},
		{m.Disk.Wipe, "", disk.Own, false},
	} {
		write(m, "later")
		w.Run(time.Second)
		m.Kill()
		c.harm()
		if p := start(t, m); found(p) != c.want || p.Disk.Origin != c.origin || p.Logs[edgeLog].Damaged != c.damaged {
			t.Errorf("the process found %+v, want %+v", p.Boot, c)
		}
	}
}

func TestAnImageHasTheDeclarationThatItsDiskHad(t *testing.T) {
	d := newWorld(t, 1).Machines[0].Disk
	before := d.Image()
	d.PutBack = true
	after := d.Image()
	for _, bring := range []func(*world.Image){d.RollBack, d.Restore, d.Overwrite} {
		for im, want := range map[*world.Image]bool{before: false, after: true} {
			if bring(im); (d.Binding().Origin == disk.PutBack) != want {
				t.Errorf("an image that has the declaration (%v) gives %+v", want, d.Binding())
			}
		}
	}
}

func TestTheNetworkMisbehavesOnlyWhenTold(t *testing.T) {
	const count = 1000
	w := newWorld(t, 2)
	from, to := w.Machines[0], of(w.Machines[1])
	w.Net.Ordered = true
	ping(from, 1, count)
	if w.Run(time.Second); len(to.pings) != count || !slices.IsSorted(to.pings) {
		t.Errorf("%d of %d messages arrived, or not in order", len(to.pings), count)
	}
	to.pings = nil
	w.Net.Ordered, w.Net.Lose, w.Net.Repeat, w.Net.Encode = false, 0.2, 0.1, true
	ping(from, 1, count)
	w.Run(time.Second)
	if net := &w.Net; net.Lost == 0 || net.Repeated == 0 || uint64(len(to.pings)) != count-net.Lost+net.Repeated || slices.IsSorted(to.pings) {
		t.Errorf("%d messages arrived, of which %d were repeats, and %d were lost", len(to.pings), net.Repeated, net.Lost)
	}
}

func TestATrapHoldsBackTheRestOfAStep(t *testing.T) {
	for _, crash := range []bool{false, true} {
		w := newWorld(t, 2)
		from, to := w.Machines[0], of(w.Machines[1])
		w.Net.Ordered = true
		trap := world.Trap{When: func(m wire.Message) bool { return m.(*wire.Ping).Nonce == 2 }, Then: from.Pause}
		want := 5
		if crash {
			trap.Then, want = from.Kill, 2
		}
		from.SetTrap(&trap)
		ping(from, 1, 5)
		if w.Run(time.Second); len(to.pings) != 2 {
			t.Errorf("%v got past the trap", to.pings)
		}
		from.Resume()
		if w.Run(time.Second); len(to.pings) != want {
			t.Errorf("in the end %v arrived, want %d", to.pings, want)
		}
	}
}

func TestClocks(t *testing.T) {
	w := newWorld(t, 0)
	m := w.Add()
	m.Clock.Drift, m.Clock.Step = -100, time.Hour
	p := start(t, m)
	due := p.Now.Mono.Add(10 * time.Second)
	m.Do(func() { p.wake = due })
	m.Suspend()
	w.Run(time.Minute)
	m.Resume()
	w.Run(10 * time.Second)
	if len(p.woken) != 0 {
		t.Error("a slow monotonic clock rang early, or ran while suspended")
	}
	w.Run(time.Second)
	if len(p.woken) != 1 || p.woken[0].Sub(due) > time.Microsecond {
		t.Errorf("woken at %v, want %v", p.woken, due)
	}
	if got := m.Clock.Read().Wall.Sub(w.Time()); got != time.Hour {
		t.Errorf("the wall clock is off by %v, want an hour", got)
	}
}

func TestALineThatIsWidenedDrainsAtOnceAndInOrder(t *testing.T) {
	w := newWorld(t, 2)
	from, to := w.Machines[0], w.Machines[1]
	w.Net.Ordered, from.Out.BytesPerSecond = true, 10
	ping(from, to.ID, 3)
	from.Widen(&from.Out)
	ping(from, to.ID, 1)
	if w.Run(10 * time.Millisecond); !slices.Equal(of(to).pings, []uint64{0, 1, 2, 0}) {
		t.Errorf("these have come: %v", of(to).pings)
	}
}
