package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
)

const (
	halfPercent    = 5 * mbps
	protectedPaths = "tv: {links: [main], protect: [spare]}, alt: [spare], side: [up]"
)

// load takes so much of a path's links for the first edge.
func (c *cluster) load(path string, percent int, edits ...func(*call.Request)) (held []call.Reservation) {
	for range 2 * percent {
		held = append(held, c.must(0, c.reserve(path, halfPercent, edits...)))
	}
	return held
}

func inPairs() func(*call.Request) {
	viewers := 0
	return func(r *call.Request) { r.Group, viewers = fmt.Sprint("channel", viewers/2), viewers+1 }
}

// insist repeats a request for as long as quota takes to come, and reports whether it was granted.
func (c *cluster) insist(r call.Request) bool {
	for range 5 {
		if c.ask(0, r).Outcome == call.OK {
			return true
		}
		c.Run(30 * tick)
	}
	return false
}

func (c *cluster) renewAll(held ...[]call.Reservation) {
	c.t.Helper()
	for _, r := range slices.Concat(held...) {
		if renewal := (call.Request{Op: call.Extend, ID: r.ID, TTL: 2 * hour}); !c.insist(renewal) {
			c.t.Fatalf("the renewal of %s on %s is answered %+v", r.ID, r.Path, c.ask(0, renewal))
		}
	}
}

func TestChangesOfRestoredReservationsLeaveRoomForRenewals(t *testing.T) {
	for name, change := range map[string]func(id string) call.Request{
		"a raise":         func(id string) call.Request { return call.Request{Op: call.Modify, ID: id, Rate: 3 * halfPercent} },
		"another route":   func(id string) call.Request { return call.Request{Op: call.Modify, ID: id, Path: "tv"} },
		"another channel": func(id string) call.Request { return call.Request{Op: call.Modify, ID: id, Group: id} },
	} {
		t.Run(name, func(t *testing.T) {
			c := foundCluster(t, solePaths(t, protectedPaths), 0, 1)
			held := append(c.load("tv", 80, inPairs()), c.load("side", 30)...)
			c.doubt()
			refused := 0
			for _, r := range held {
				if !c.insist(change(r.ID)) {
					refused++
				}
			}
			if refused == 0 || refused == len(held) {
				t.Fatalf("%d of %d changes are refused", refused, len(held))
			}
			c.renewAll(held)
		})
	}
}

func TestReservationsThatLeaveACutLinkDisplaceNoRestoredOnes(t *testing.T) {
	for name, ask := range map[string]call.Request{
		"moved":   {Op: call.Get},
		"renewed": {Op: call.Extend, TTL: 2 * hour},
		"raised":  {Op: call.Modify, Rate: 2 * halfPercent},
	} {
		t.Run(name, func(t *testing.T) {
			c := foundCluster(t, solePaths(t, protectedPaths), 0, 1)
			held := c.load("alt", 40)
			c.doubt()
			cut := c.load("tv", 30)
			c.setDown(mainLink, true)
			c.Run(3 * time.Second)
			for _, r := range cut {
				ask.ID = r.ID
				c.insist(ask)
			}
			c.renewAll(held)
			c.Run(3 * time.Second)
			if s := c.share(0, spare); s.Fenced+s.Used < 980*mbps {
				t.Errorf("the moves have left room unused: %+v", s)
			}
		})
	}
}

func TestRestoredReservationsMoveIntoTheRoomThatOthersLeave(t *testing.T) {
	c := foundCluster(t, solePaths(t, protectedPaths), 0, 1)
	leaving, coming := c.load("alt", 40), c.load("tv", 40)
	c.doubt()
	c.applyTopology(solePaths(t, "tv: [spare], alt: [up], side: [main]"))
	c.Run(3 * time.Second)
	c.renewAll(coming, leaving)
}

func TestARestoredChannelCountsOnceAgainstMoves(t *testing.T) {
	c := foundCluster(t, solePaths(t, protectedPaths), 0, 1)
	viewers, cut := c.load("alt", 40, inPairs()), c.load("tv", 20)
	c.doubt()
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	c.renewAll(cut, viewers)
}

func TestARestoredChannelCountsOnceUnderALimit(t *testing.T) {
	const limited = "classes: [{id: call}, {id: tv, up_to: 90%}]"
	c := foundCluster(t, soleTopology(t, limited, protectedPaths), 0, 1)
	held := c.load("tv", 56, inPairs())
	c.doubt()
	for pair := range slices.Chunk(held[:20], 2) {
		c.must(0, call.Request{Op: call.Modify, ID: pair[0].ID, Group: pair[0].ID})
	}
	c.renewAll(held)
}
