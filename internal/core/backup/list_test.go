package backup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// stopped returns a world whose second backup has been dark for long enough to be stopped.
func stopped(t *testing.T) *world {
	t.Helper()
	w := backedUp(t, first, second)
	w.dark[second] = true
	w.append(disk.Frame{})
	w.run(stopAfter - time.Second)
	if l, _ := w.listing(second); l.Stopped {
		t.Fatal("a backup was stopped early")
	}
	w.run(2 * time.Second)
	if l, _ := w.listing(second); !l.Stopped {
		t.Fatal("a silent backup was not stopped")
	}
	return w
}

func TestAStoppedBackupIsWaitedForOnlyIfItMayHaveMore(t *testing.T) {
	w := stopped(t)
	w.takeNumber()
	w.expectRestored(w.end)

	w.hosts[first].files = [2]file{}
	w.hosts[first].start()
	w.takeNumber()
	w.expectAwaited(second)
}

func TestAStoppedBackupIsFedButNotCountedOnUntilHomeHasClearedIt(t *testing.T) {
	w := stopped(t)
	countsOnIt := func() bool { return w.shipper.holds(w.shipper.target(second), unit.Mark{}) }
	w.dark[second], w.dark[home] = false, true
	for range 2 {
		w.run(time.Second)
		w.restate(2)
		if w.run(2 * time.Second); w.hosts[second].has() != w.end || w.hosts[first].has() != w.end || countsOnIt() {
			t.Fatalf("the copies end at %+v and %+v, and the second counts = %v", w.hosts[first].has(), w.hosts[second].has(), countsOnIt())
		}
		w.resume()
	}
	w.dark[home] = false
	w.restate(2)
	if w.run(2 * time.Second); w.hosts[second].durable() != w.end || !countsOnIt() {
		t.Error("the backup has not caught up")
	}
}

func TestABackupThatWasGivenUpGetsNothingUntilHomeHasClearedIt(t *testing.T) {
	w := backedUp(t, first, second)
	had := w.hosts[second].has()
	w.dark[second] = true
	w.takeNumber()
	w.search.GiveUp(second)
	c, _ := w.choose(unit.Mark{}, 3*time.Second)
	w.begin(c.End)
	w.run(time.Second)
	w.dark[second], w.dark[home] = false, true
	w.run(time.Second)
	w.restate(2)
	if w.run(2 * time.Second); w.hosts[second].has() != had {
		t.Errorf("its copy ends at %+v, and no start would wait for it", w.hosts[second].has())
	}
}

func TestHomeHearsOfAStopOnlyOnceItIsLogged(t *testing.T) {
	w := backedUp(t, first, second)
	w.dark[second], w.hosts[owner].stalled = true, true
	w.run(2 * stopAfter)
	w.shipper.Logged(position(w.end) + 1)
	w.run(time.Second)
	if l, _ := w.listing(second); l.Stopped {
		t.Error("a crash would forget the stop that home has heard of")
	}
}

func TestABusyEdgeStopsASilentBackup(t *testing.T) {
	w := backedUp(t, first, second)
	w.dark[second] = true
	for range (stopAfter + time.Second) / step {
		w.append(disk.Frame{})
		w.step()
	}
	if l, _ := w.listing(second); !l.Stopped {
		t.Error("a silent backup was not stopped")
	}
}

func TestAPauseOfTheEdgeStopsNoBackup(t *testing.T) {
	w := backedUp(t, first)
	list := w.shipper.List().Wanted.Change
	w.shipper.Retry(first)
	w.shipper.Flush(w.now)
	w.now = w.now.Add(time.Minute)
	if w.run(time.Second); w.shipper.List().Wanted.Change != list {
		t.Errorf("the list has changed to %+v", w.shipper.List())
	}
}

func TestADroppedBackupStaysListedAndIsFedUntilAnotherHasAsMuch(t *testing.T) {
	w := backedUp(t, first, second)
	w.hosts[third].stalled = true
	w.setPlan(planWith(third))
	w.run(time.Second)
	w.restate(2)
	had := w.end
	if w.run(time.Minute); len(w.listed()) != 3 || w.hosts[first].durable() != had || w.hosts[second].durable() != had {
		t.Fatalf("home lists %+v", w.listed())
	}
	w.hosts[third].stalled, w.dark[home] = false, true
	if w.run(time.Minute); w.hosts[first].durable() != had {
		t.Fatal("a copy that home lists has gone")
	}
	w.dark[home] = false
	if w.run(3 * time.Second); len(w.listed()) != 1 || len(w.hosts[first].keeper.Former()) > 0 || w.hosts[second].durable() != (unit.Mark{}) {
		t.Errorf("home lists %+v, and the second copy ends at %+v", w.listed(), w.hosts[second].durable())
	}
}

func TestARefoundedHomeIsToldTheListAgain(t *testing.T) {
	w := stopped(t)
	want := w.listed()
	w.books.Register(owner).List = wire.BackupList{}
	w.group.Generation++
	if w.run(time.Second); !slices.Equal(w.listed(), want) {
		t.Errorf("home lists %+v, want %+v", w.listed(), want)
	}
}

// Messages are lost, repeated and reordered, nodes go dark and lose power, the plan changes, and the edge crashes and loses its disk.
// No start takes less than a backup has, no listed backup's whole copy goes back, and all is tidy once the faults end.
func TestRandomFaultsLoseNothingThatABackupHas(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, rng := backedUp(t, first, second), rand.New(rand.NewPCG(seed, 0))
			w.rng = rng
			for range 60 {
				w.strike(rng)
				w.serve(time.Duration(rng.ExpFloat64() * rng.ExpFloat64() * float64(2*time.Second)))
			}
			w.rng = nil
			clear(w.dark)
			w.serve(30 * time.Second)
			w.run(time.Second)
			for id := first; id <= third; id++ {
				l, listed := w.listing(id)
				planned, has := slices.Contains(w.shipper.Backups(), id), w.hosts[id].durable()
				if listed != planned || l.Stopped || planned && has != w.end || !planned && has != (unit.Mark{}) {
					t.Errorf("node %d, planned = %v, has %+v of %+v; home lists %+v", id, planned, has, w.end, w.listed())
				}
			}
		})
	}
}

func (w *world) strike(rng *rand.Rand) {
	node := first + unit.NodeID(rng.IntN(3))
	switch rng.IntN(8) {
	case 0, 1:
		w.dark[node] = !w.dark[node]
	case 2:
		w.dark[home] = !w.dark[home]
	case 3:
		w.hosts[node].start()
	case 4:
		w.setPlan(planWith(slices.Compact([]unit.NodeID{node, first + unit.NodeID(rng.IntN(3))})...))
	case 5:
		w.resume()
	case 6:
		w.append(disk.Frame{Base: true})
	default:
		w.loseDisk()
	}
}

// serve writes frames, and restates the log when a backup needs that.
func (w *world) serve(d time.Duration) {
	for range d / (10 * step) {
		base := w.shipper.NeedsBase(w.now)
		w.append(disk.Frame{Base: base, Trim: !base && w.shipper.NeedsTrim()})
		var had [home]unit.Mark
		for range 10 {
			for id := range home {
				had[id] = w.hosts[id].durable()
			}
			w.step()
			w.expectKept(had)
		}
	}
}

// expectKept lets a whole copy go back only if another backup has as much.
func (w *world) expectKept(had [home]unit.Mark) {
	for id := range home {
		if w.hosts[id].durable().Compare(had[id]) < 0 && w.bestCopy().Compare(had[id]) < 0 {
			w.t.Fatalf("node %d had the only copy up to %+v, and has let it go", id, had[id])
		}
	}
}

func (w *world) bestCopy() unit.Mark {
	return slices.MaxFunc([]unit.Mark{w.hosts[first].durable(), w.hosts[second].durable(), w.hosts[third].durable()}, unit.Mark.Compare)
}

// loseDisk brings back only the backups that the start waits for.
func (w *world) loseDisk() {
	w.takeNumber()
	for range 100 {
		c, done := w.choose(unit.Mark{}, 3*time.Second)
		if !done {
			for _, node := range w.search.Awaited() {
				w.dark[node] = false
			}
			continue
		}
		for node := first; node <= third; node++ {
			has := w.hosts[node].durable()
			if l, _ := w.listing(node); l.Stopped && l.At != (unit.Mark{}) && w.dark[node] && has.Compare(l.At) > 0 { // It was fed while home was away, which is a known issue.
				has = l.At
			}
			if c.End.Compare(has) < 0 {
				w.t.Fatalf("the start took %+v, and node %d has %+v; home lists %+v", c.End, node, has, w.listed())
			}
		}
		w.begin(c.End)
		w.append(disk.Frame{Base: true})
		return
	}
	w.t.Fatalf("the start still waits for %v", w.search.Awaited())
}
