package edge_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/commitlog"
)

const smallMachine = 48 << 20

// flood sends requests a thousand at a time until one is refused as too much.
func (c *cluster) flood(next func() call.Request) {
	c.t.Helper()
	for range 1000 {
		batch := make([]call.Request, 1000)
		for i := range batch {
			batch[i] = next()
		}
		for _, a := range c.askAll(0, batch...) {
			if a.Outcome == call.Overloaded && strings.Contains(a.Cause, "memory") {
				return
			}
		}
	}
	c.t.Fatal("nothing was refused")
}

func (c *cluster) logBytes() (bytes int) {
	for _, f := range c.Machines[0].Disk.Synced(commitlog.ID) {
		bytes += len(f.Data)
	}
	return bytes
}

func heapBytes() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestAnEdgeTakesNoMoreThanItCanRestartWith(t *testing.T) {
	long := func(n int) string { return fmt.Sprintf("%0128d", n) }
	for name, edit := range map[string]func(*call.Request, int){
		"short ids":         func(*call.Request, int) {},
		"long ids":          func(r *call.Request, n int) { r.ID = long(n) },
		"groups and owners": func(r *call.Request, n int) { r.Group, r.Owner = long(n), long(n) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, network{}, smallMachine, 1)
			c.flood(func() call.Request {
				return c.reserve("alt", 1, func(r *call.Request) { edit(r, c.ids) })
			})
			held := c.list(0, "")
			for round := range 8 { // A full edge still renews, and its log stays short.
				for i := 0; i < len(held); i += 1000 {
					var batch []call.Request
					for _, r := range held[i:min(i+1000, len(held))] {
						batch = append(batch, call.Request{Op: call.Extend, ID: r.ID, TTL: hour + time.Duration(round)})
					}
					if a := c.askAll(0, batch...); a[0].Outcome != call.OK {
						t.Fatalf("a full edge answers Extend with %+v", a[0])
					}
					if c.Run(10 * tick); c.logBytes() > smallMachine/4 {
						t.Fatalf("the log has %d bytes", c.logBytes())
					}
				}
			}
			c.Machines[0].PowerOff()
			before := heapBytes()
			c.start(0)
			if tables := heapBytes() - before; 2*(tables+c.logBytes()) > smallMachine {
				t.Fatalf("%d reservations take %d bytes, and their log %d", len(held), tables, c.logBytes())
			}
			c.ready(0)
			c.release(0, held[:len(held)/10]...)
			c.must(0, c.reserve("alt", 1))
		})
	}
}

// Each renewal after a leap takes some memory, for which nothing was set aside.
func TestAFullEdgeRenewsAllAfterADowntimeThatNothingMeasured(t *testing.T) {
	c := startCluster(t, network{}, smallMachine, 1)
	c.flood(func() call.Request { return c.reserve("alt", 1) })
	held := c.list(0, "")
	for _, m := range c.Machines {
		m.PowerOff()
	}
	c.Run(10 * time.Second)
	for _, m := range c.Machines {
		c.start(m.ID)
	}
	c.ready(0)
	c.Run(2 * time.Second)
	for round := range 4 {
		for some := range slices.Chunk(held, 1000) {
			var batch []call.Request
			for _, r := range some {
				batch = append(batch, call.Request{Op: call.Extend, ID: r.ID, TTL: hour + time.Duration(round)})
			}
			for _, a := range c.askAll(0, batch...) {
				if a.Outcome != call.OK {
					t.Fatalf("it answers Extend with %+v", a)
				}
			}
			c.Run(10 * tick)
		}
	}
	c.Machines[0].PowerOff()
	before := heapBytes()
	c.start(0)
	if tables := heapBytes() - before; 2*(tables+c.logBytes()) > smallMachine {
		t.Fatalf("%d reservations take %d bytes, and their log %d", len(held), tables, c.logBytes())
	}
}

func TestReleasesOfUnknownIDsNeverStopAdmission(t *testing.T) {
	c := startCluster(t, network{}, smallMachine, 1)
	held := c.must(0, c.reserve("tv", mbps))
	for range 3 {
		c.flood(func() call.Request { return call.Request{Op: call.Release, ID: c.reserve("", 0).ID} })
		c.must(0, c.reserve("tv", mbps))
		c.Run(40 * time.Second)
	}
	c.release(0, held)
}

func TestARejectedRequestLeavesNothingInTheLog(t *testing.T) {
	c := newCluster(t, network{classes: threeClasses})
	before := c.logBytes()
	for _, links := range [][]string{{"up"}, {"main", "up"}, {"spare", "main"}} {
		r := c.reserve("", 5000*mbps, inClass("call"), inGroup("g"))
		r.Links = links
		rejected(t, c.ask(0, r), call.LinkFull, links[0], "")
		rejected(t, c.ask(0, c.reserve("tv", 5000*mbps, inClass("tv"))), call.LinkFull, "up", "")
	}
	if c.Run(time.Second); c.logBytes() != before {
		t.Fatalf("the log grew from %d bytes to %d", before, c.logBytes())
	}
}

func TestEveryReleaseKeepsItsIDDeadForAMinute(t *testing.T) {
	c := newCluster(t, network{})
	for _, r := range []call.Request{c.reserve("tv", mbps), c.reserve("tv", mbps, lasting(time.Second))} {
		held := c.must(0, r)
		for range 3 {
			c.Run(call.DeadTime - 5*time.Second)
			c.release(0, held)
		}
		c.reboot()
		if c.Run(call.DeadTime - 5*time.Second); c.ask(0, r).Outcome != call.Ended {
			t.Fatal("an id came back within a minute of its last release")
		}
		c.Run(10 * time.Second)
		c.must(0, r)
	}
}
