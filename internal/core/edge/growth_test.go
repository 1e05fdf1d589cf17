package edge_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// longLinks are so many that whatever is kept for each link of each reservation shows.
var longLinks = func() (names []string) {
	for i := range 32 {
		names = append(names, fmt.Sprintf("circuit-%02d-between-two-points-of-presence", i))
	}
	return names
}()

// longNetwork gives the first edge the path long over longLinks, which is protected against the loss of the first
// of them, and so many more paths that are like it.
func longNetwork(t *testing.T, memory int64, paths int) *cluster {
	var text strings.Builder
	text.WriteString("max_ttl: 2h\ntrust_disk: true\nlinks:\n")
	for _, name := range append(slices.Clone(longLinks), "spare", "other") {
		fmt.Fprintf(&text, "  - {id: %s, capacity: 100Tbps}\n", name)
	}
	rest := strings.Join(longLinks[1:], ", ")
	path := fmt.Sprintf("{links: [%s, %s], protect: [spare, %s]}", longLinks[0], rest, rest)
	fmt.Fprintf(&text, "edges:\n  - {id: e0, paths: {long: %s", path)
	for i := range paths {
		fmt.Fprintf(&text, ", p%d: %s", i, path)
	}
	text.WriteString("}}\n  - {id: e1, paths: {p: [other]}}\n  - {id: e2, paths: {p: [other]}}\n")
	parsed, err := topology.Parse("test", []byte(text.String()))
	if err != nil {
		t.Fatal(err)
	}
	return foundCluster(t, parsed, memory, 1)
}

// mustAll demands that so many requests succeed.
func (c *cluster) mustAll(count int, request func(i int) call.Request) {
	c.t.Helper()
	for i := 0; i < count; {
		var batch []call.Request
		for ; i < count && len(batch) < 500; i++ {
			batch = append(batch, request(i))
		}
		for j, a := range c.askAll(0, batch...) {
			if a.Outcome != call.OK {
				c.t.Fatalf("%+v is answered %+v", batch[j], a)
			}
		}
	}
}

// restartsSmall demands that the first edge starts again, with tables of no more than a quarter of a small machine.
func (c *cluster) restartsSmall() {
	c.t.Helper()
	c.Machines[0].PowerOff()
	before := heapBytes()
	c.start(0)
	if tables := heapBytes() - before; tables > smallMachine/4 {
		c.t.Fatalf("a start takes %d MiB", tables>>20)
	}
	c.ready(0)
}

// cutAndMove demands that all of the first edge's reservations leave the first link once it is down.
func (c *cluster) cutAndMove() {
	c.t.Helper()
	c.setDown(0, true)
	c.within(time.Minute, "all have moved", func() bool { return c.share(0, 0).Used == 0 })
}

func TestAFullEdgeLowersMembersOfSmallGroupsWithinItsMemory(t *testing.T) {
	c := longNetwork(t, smallMachine, 0)
	c.flood(func() call.Request { return c.reserve("long", 8, inGroup(fmt.Sprint(c.ids/2))) })
	held := c.list(0, "")
	c.mustAll(len(held), func(i int) call.Request {
		return call.Request{Op: call.Modify, ID: held[i].ID, Rate: unit.Kbps(1 + i%7)}
	})
	c.restartsSmall()
}

func TestAFullEdgeMovesSmallGroupsWithinItsMemory(t *testing.T) {
	for _, members := range []int{1, 2} {
		c := longNetwork(t, smallMachine, 0)
		c.flood(func() call.Request { return c.reserve("long", 8, inGroup(fmt.Sprint(c.ids/members))) })
		before := heapBytes()
		c.cutAndMove()
		if grown := heapBytes() - before; grown > smallMachine/3 { // The simulated disks count too.
			t.Fatalf("moving groups of %d took %d MiB", members, grown>>20)
		}
		c.restartsSmall()
	}
}

// detoured has so many paths of two links, p0 and on, whose protection has 31.
func detoured(t *testing.T, paths int, ownerLimit unit.Kbps) *topology.Topology {
	var text strings.Builder
	text.WriteString("max_ttl: 2h\ntrust_disk: true\nlinks:\n")
	for _, name := range longLinks {
		fmt.Fprintf(&text, "  - {id: %s, capacity: 100Tbps}\n", name)
	}
	text.WriteString("edges:\n  - id: e0\n    paths:\n")
	for i := range paths {
		fmt.Fprintf(&text, "      p%d: {links: [%s, %s], protect: [%s]}\n", i, longLinks[0], longLinks[1], strings.Join(longLinks[1:], ", "))
	}
	fmt.Fprintf(&text, "  - {id: e1, paths: {p: [%s]}}\n  - {id: e2, paths: {p: [%[1]s]}}\n", longLinks[1])
	parsed, err := topology.Parse("test", []byte(text.String()))
	if err != nil {
		t.Fatal(err)
	}
	parsed.OwnerLimit = ownerLimit
	return parsed
}

func TestAFullEdgeMovesItsOwnersToALongerPathWithinItsMemory(t *testing.T) {
	for name, story := range map[string]struct {
		each             int
		grouped, lateCap bool
	}{
		"one each": {each: 1}, "many each": {each: 33}, "streams": {each: 1000, grouped: true},
		"limited when full": {each: 1, lateCap: true},
	} {
		t.Run(name, func(t *testing.T) {
			limited := detoured(t, 1, call.MaxRate)
			first := limited
			if story.lateCap {
				first = detoured(t, 1, 0)
			}
			c := foundCluster(t, first, smallMachine, 1)
			c.flood(func() call.Request {
				r := c.reserve("p0", 8, ownedBy(fmt.Sprint(c.ids/story.each)))
				if story.grouped {
					r.Group = r.ID
				}
				return r
			})
			if story.lateCap {
				c.applyTopology(limited)
			}
			c.cutAndMove()
			c.restartsSmall()
		})
	}
}

// This is expected to fail. A group on many paths takes memory for each of their links.
func TestKnownIssueAFullEdgeCannotMoveWideGroupsToLongerPaths(t *testing.T) {
	const paths = 12
	c := foundCluster(t, detoured(t, paths, 0), smallMachine, 1)
	c.flood(func() call.Request {
		return c.reserve(fmt.Sprint("p", c.ids%paths), 8, inGroup(fmt.Sprint(c.ids/paths)))
	})
	c.setDown(0, true)
	if c.Run(10 * time.Second); c.node(0).Edge().Stranded == 0 {
		t.Error("all have moved, so this may no longer be a known issue")
	}
}

func TestAFullEdgeRefusesToSpreadAWideGroupFurther(t *testing.T) {
	const paths = 12
	c := longNetwork(t, smallMachine, paths)
	for i := range paths {
		c.must(0, c.reserve(fmt.Sprint("p", i), 8, inGroup("wide")))
	}
	held := c.must(0, c.reserve("p0", 8, inGroup("wide")))
	c.flood(func() call.Request { return c.reserve("long", 8) })
	if a := c.ask(0, call.Request{Op: call.Modify, ID: held.ID, Path: "long"}); a.Outcome != call.Overloaded {
		t.Fatalf("a change that takes memory for each link is answered %+v", a)
	}
	c.must(0, call.Request{Op: call.Modify, ID: held.ID, Options: []call.Option{{Path: "long"}, {Path: "p1", Rate: 4}}})
	c.cutAndMove()
}

func TestAStartKeepsOnlyTheListsOfLinksThatAreInUse(t *testing.T) {
	c := longNetwork(t, smallMachine, 0)
	c.mustAll(20_000, func(int) call.Request { return c.reserve("long", 8, waiting) })
	draw := rand.New(rand.NewPCG(1, 0))
	c.mustAll(12_000, func(i int) call.Request {
		links := slices.Clone(longLinks)
		draw.Shuffle(len(links), func(a, b int) { links[a], links[b] = links[b], links[a] })
		return call.Request{Op: call.Modify, ID: fmt.Sprint("r", 1+i%50), Links: links[:24]}
	})
	links := c.get(0, "r1").Links
	c.restartsSmall()
	if now := c.get(0, "r1").Links; !slices.Equal(now, links) {
		t.Fatalf("the links were %q, and are %q", links, now)
	}
}

func TestPathsWithoutReservationsLeaveTheMemoryFree(t *testing.T) {
	const paths = 1500
	for _, cut := range []bool{false, true} {
		c := longNetwork(t, 32<<20, paths)
		c.flood(func() call.Request { return c.reserve(fmt.Sprint("p", c.ids%paths), 8, lasting(10*time.Second)) })
		c.setDown(0, cut)
		c.Run(call.DeadTime + 15*time.Second)
		c.mustAll(5000, func(int) call.Request { return c.reserve("long", 8, waiting) })
	}
}

func TestEventsPayOnceForTheLinksThatTheyShare(t *testing.T) {
	const events = 30_000
	c := longNetwork(t, 0, 0)
	c.mustAll(events, func(int) call.Request {
		return c.reserve("", 8, waiting, func(r *call.Request) { r.Links = longLinks[:4] })
	})
	for range 2 {
		if kept, _ := c.events(call.EventCursor{}); len(kept) != events {
			t.Fatalf("%d events are kept", len(kept))
		}
		c.reboot()
	}
}
