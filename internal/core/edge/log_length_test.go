package edge_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

func longID(r *call.Request) {
	r.ID += strings.Repeat("-", 100)
	r.Owner = strings.Repeat("o", call.MaxOwnerBytes)
}

// compacting reports whether the first edge's log has a base that no trim has completed.
func (c *cluster) compacting() bool {
	for _, f := range slices.Backward(c.Machines[0].Disk.Synced(commitlog.ID)) {
		if f.Trim || f.Base {
			return !f.Trim
		}
	}
	return false
}

// batch asks the first edge for a hundred reservations, and returns the ids that it admits.
func (c *cluster) batch(edits ...func(*call.Request)) (ids []string) {
	requests := make([]call.Request, 100)
	for i := range requests {
		requests[i] = c.reserve("tv", 1, append(edits, longID, waiting)...)
	}
	for i, a := range c.askAll(0, requests...) {
		if a.Outcome == call.OK {
			ids = append(ids, requests[i].ID)
		}
	}
	return ids
}

// askEach makes one request for each id, and returns how many succeed.
func (c *cluster) askEach(ids []string, r call.Request) int { return c.countOutcome(ids, r, call.OK) }

func (c *cluster) countOutcome(ids []string, r call.Request, want call.Outcome) (count int) {
	for some := range slices.Chunk(ids, 100) {
		requests := make([]call.Request, len(some))
		for i, id := range some {
			requests[i], requests[i].ID = r, id
		}
		for _, a := range c.askAll(0, requests...) {
			if a.Outcome == want {
				count++
			}
		}
	}
	return count
}

// crashLoop ends the first edge again and again, each time a few frames after it has begun to compact.
func (c *cluster) crashLoop(crashes int, end func(*world.Machine)) (longest int) {
	for range crashes {
		end(c.Machines[0])
		c.start(0)
		before := c.logBytes()
		c.Await(200*tick, tick/4, func() bool { return c.logBytes() > before+200<<10 })
		longest = max(longest, c.logBytes())
	}
	return longest
}

func TestALoopOfCrashesDoesNotLengthenTheLog(t *testing.T) {
	lostMark := func(m *world.Machine) {
		m.PowerOff()
		m.Disk.Restore(m.Disk.Image())
	}
	for name, end := range map[string]func(*world.Machine){"kills": (*world.Machine).Kill, "power losses": (*world.Machine).PowerOff, "starts in doubt": lostMark} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, network{edges: 3}, 64<<20, 1)
			var ids []string
			for len(ids) < 6000 {
				ids = append(ids, c.batch()...)
			}
			released, live := ids[:1000], ids[1000:]
			c.askEach(released, call.Request{Op: call.Release})
			for rate := unit.Kbps(2); !c.compacting(); rate++ {
				c.askEach(live[:100], call.Request{Op: call.Modify, Rate: 1 + rate%2})
			}
			events, _ := c.events(call.EventCursor{})

			before := c.logBytes()
			if longest := c.crashLoop(50, end); longest > 2*before {
				t.Fatalf("the log has grown from %d to %d bytes", before, longest)
			}
			c.within(10*time.Second, "a compaction ends", func() bool { return !c.compacting() })
			end(c.Machines[0])
			c.start(0)
			c.ready(0)

			if n := c.askEach(live, call.Request{Op: call.Get}); n != len(live) {
				t.Errorf("%d of %d reservations are left", n, len(live))
			}
			dead := call.Ended
			if name == "starts in doubt" {
				dead = call.MaybeLost // An id that is live gives Exists, and a forgotten one is admitted.
			}
			if n := c.countOutcome(released, call.Request{Op: call.Reserve, Path: "alt", Rate: 1, TTL: hour, Wait: time.Second}, dead); n != len(released) {
				t.Errorf("%d of %d released ids are dead within their minute", n, len(released))
			}
			if kept, _ := c.events(call.EventCursor{}); !slices.EqualFunc(kept, events, sameChange) {
				t.Errorf("%d events are left of %d, or they differ", len(kept), len(events))
			}
		})
	}
}

func sameChange(a, b call.Event) bool {
	return a.Kind == b.Kind && reflect.DeepEqual(a.Reservation, b.Reservation)
}

// limitDisk gives the first edge's log a disk that can grow no more, and returns a check that the log has always fitted.
func (c *cluster) limitDisk(size int) (check func()) { return c.watchDisk(&disk.Space{Spare: size}) }

// watchDisk is limitDisk for a disk that has so much while the log is empty. The test may change that.
func (c *cluster) watchDisk(empty *disk.Space) (check func()) {
	open, most := c.Open, 0
	first := c.node(1).Plan()
	c.Open = func(b world.Boot) (world.Process, error) {
		if b.Self != 0 {
			return open(b)
		}
		config := b.Config(first)
		config.Space = func() disk.Space { return disk.Space{Spare: empty.Spare - c.logBytes(), Claimed: empty.Claimed} }
		return node.Open(config, writeWatcher{b.Env, func(f disk.Frame) { most = max(most, c.logBytes()+len(f.Data)) }}, b.Logs, b.Now)
	}
	c.Machines[0].Kill()
	c.start(0)
	c.ready(0)
	return func() {
		c.t.Helper()
		if size := empty.Spare - empty.Claimed; most > size {
			c.t.Fatalf("the log has needed %d bytes of a disk of %d, and so could never be written again", most, size)
		}
	}
}

type writeWatcher struct {
	env.Env
	see func(disk.Frame)
}

func (w writeWatcher) Write(log disk.LogID, f disk.Frame) {
	if log == commitlog.ID {
		w.see(f)
	}
	w.Env.Write(log, f)
}

// fillDisk admits reservations until the first edge refuses some.
func (c *cluster) fillDisk(fitted func(), ttl time.Duration) (ids []string) {
	for !c.node(0).Edge().DiskStalled {
		ids = append(ids, c.batch(lasting(ttl))...)
		fitted()
	}
	return ids
}

func TestAnEdgeThatFillsItsDiskAdmitsAgainOnceItsReservationsExpire(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	fitted := c.limitDisk(3 << 20)
	for range 4 {
		if ids := c.fillDisk(fitted, 5*time.Second); len(ids) < 2000 {
			t.Fatalf("the disk is full with %d reservations", len(ids))
		}
		c.Run(6 * time.Second)
		c.must(0, c.reserve("alt", 1))
		fitted()
	}
}

func TestAnEdgeThatHasFilledItsDiskGoesOnRenewingAndOutlastsCrashes(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	fitted := c.limitDisk(3 << 20)
	ids := c.fillDisk(fitted, time.Minute)
	for range 10 {
		c.Run(time.Second)
		if n := c.askEach(ids, call.Request{Op: call.Extend, TTL: time.Minute}); n != len(ids) {
			t.Fatalf("%d of %d reservations are renewed", n, len(ids))
		}
		fitted()
	}
	c.within(time.Second, "the compaction ends", func() bool { return !c.compacting() })
	for i := 0; !c.compacting(); i++ {
		c.send(0, call.Request{Op: call.Extend, ID: ids[i%len(ids)], TTL: time.Minute})
		c.Run(tick / 4)
	}
	began := c.logBytes()
	c.Await(time.Second, tick/4, func() bool { return c.logBytes() > began+500<<10 }) // Another compaction would not fit.
	c.crashLoop(10, (*world.Machine).Kill)
	fitted()
	if n := c.askEach(ids, call.Request{Op: call.Extend, TTL: time.Minute}); n != len(ids) {
		t.Fatalf("after the crashes, %d of %d reservations are renewed", n, len(ids))
	}
	c.askEach(ids, call.Request{Op: call.Release})
	c.must(0, c.reserve("alt", 1))
	fitted()
}

func TestMovesOnAFullDiskWaitForTheCompaction(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	fitted := c.limitDisk(24 << 20)
	ids := c.fillDisk(fitted, hour)
	for _, down := range []bool{true, false, true, false} {
		c.setDown(mainLink, down)
		c.Run(10 * time.Second)
		fitted()
		if onMain := c.share(0, mainLink).Used; down && onMain != 0 || !down && onMain != unit.Kbps(len(ids)) {
			t.Fatalf("with the link down (%t), %d of %d reservations are on it", down, onMain, len(ids))
		}
	}
}
