package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// An event lasts while any disk has it, or has room for it.

func littleMemory(s *stage) { s.Memory, s.Check.FewEvents = 256<<10, true }

// makeEvents makes many more events than littleMemory or its log holds.
func (s *stage) makeEvents(edge unit.NodeID, id string) (events int) {
	const changes = 1000
	for rate := range unit.Kbps(changes) {
		if a := s.ask(edge, call.Request{Op: call.Modify, ID: id, Rate: 1 + rate}); a.Outcome != call.OK {
			s.fatalf("a change gets %+v", a)
		}
	}
	return changes
}

// readPastGaps reads all of an edge's events, and waits while it fetches them.
func (s *stage) readPastGaps(edge unit.NodeID) (events int, gaps []call.Gap) {
	for page, end := new(call.Page), s.Now()+time.Minute; !page.CaughtUp; {
		var a *call.Answer
		s.AskOn(s.Serving(edge), call.Request{Op: call.ListEvents, After: page.After, Limit: call.MaxPageSize, PastGaps: true}, func(got *call.Answer) { a = got })
		switch answered := s.Await(6*time.Second, tick, func() bool { return a != nil }); {
		case !answered:
			s.fatalf("a reader gets no answer")
		case a.Outcome == call.OK:
			page, events = a.Page, events+len(a.Page.Events)
			gaps = append(gaps, page.Gaps...)
		case s.Now() > end:
			s.fatalf("the events read as %+v", a)
		default:
			s.Run(100 * tick)
		}
	}
	return events, gaps
}

func (s *stage) expectEveryEvent(edge unit.NodeID, least int) {
	s.t.Helper()
	events, gaps := s.readPastGaps(edge)
	for _, g := range gaps {
		s.promise(g.Kind == call.LostTail, check.BadEvents, g.String())
	}
	s.promise(events >= least, check.BadEvents, fmt.Sprintf("a reader gets %d of %d events", events, least))
}

func TestTheEventsOfARunThatWentOnAloneOutlastALaterLostDisk(t *testing.T) {
	scriptOn(t, outposts(plan.TrustAlways), 2, (*stage).goOnAloneAndLoseTheDisk, littleMemory)
}

func TestKnownIssueEventsOfGoingOnAloneBeforeFinishUpgradeGoWithALostDisk(t *testing.T) {
	t.Parallel()
	s := stageOn(t, outposts(plan.TrustAlways)(), 1)
	s.Plan().Features = plan.GrowthFeatures
	littleMemory(s)
	if v := s.Play(func() { s.begin(); s.goOnAloneAndLoseTheDisk() }); v == nil || v.Name != check.BadEvents {
		t.Errorf("the story ends in %v", v)
	}
}

func (s *stage) goOnAloneAndLoseTheDisk() {
	c := s.outpost()
	c.cutOff()
	c.reboot(time.Second)
	made := c.makeEvents(c.id, c.film.ID)
	c.reboot(time.Second)
	made += c.makeEvents(c.id, c.film.ID)
	c.HealAll()
	c.within(5*time.Second, "the edge is ready", c.ready(c.id))
	made += c.makeEvents(c.id, c.film.ID)
	c.Run(5 * time.Second)
	c.outliveDisk(c.id, []string{c.film.ID})
	c.expectEveryEvent(c.id, made)
}

func TestItsEventsOutlastADiskThatIsLostBeforeHomeIsBack(t *testing.T) {
	scriptOn(t, outposts(plan.TrustAlways), 2, func(s *stage) {
		c := s.outpost()
		home, _ := c.Plan().Home(c.id)
		c.sever([]unit.NodeID{c.id}, c.members(home))
		c.reboot(time.Second)
		made := c.makeEvents(c.id, c.film.ID)
		c.Run(3 * time.Second)
		c.m.PowerOff()
		c.HealAll()
		c.outliveDisk(c.id, []string{c.film.ID})
		c.expectEveryEvent(c.id, made)
	}, littleMemory)
}

// besideAFullLeader lets a story leave the leader's volumes no room, while its log has all that it needs.
func besideAFullLeader(t *testing.T, story func(c *couple, fill func())) {
	full := map[unit.NodeID]bool{}
	couples(t, plan.TrustAlways, func(c *couple) {
		clear(full)
		leader, _ := c.roles()
		story(c, func() { full[leader.ID] = true; c.Run(2 * time.Second) })
	}, littleMemory, func(s *stage) {
		s.Space = func(id unit.NodeID) disk.Space {
			if full[id] {
				return disk.Space{Spare: 1 << 40, Lacking: 1 << 30}
			}
			return disk.Space{Spare: 1 << 40}
		}
	})
}

func TestAFullLeaderGivesReadersTheEventsThatOnlyItsStandbyHas(t *testing.T) {
	besideAFullLeader(t, func(c *couple, fill func()) {
		c.Isolate(c.site())
		made := c.makeEvents(pairedEdge, c.kept[0])
		fill()
		c.expectEveryEvent(pairedEdge, made)
	})
}

func TestAStandbyKeepsTheEventsThatItsLeaderHasNoRoomFor(t *testing.T) {
	besideAFullLeader(t, func(c *couple, fill func()) {
		leader, _ := c.roles()
		c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return is[*wire.Piece](m) && c.Plan().EdgeOf(from) != c.Plan().EdgeOf(to)
		}
		fill()
		made := c.makeEvents(pairedEdge, c.kept[0]) + c.makeEvents(pairedEdge, c.kept[0])
		c.expectEveryEvent(pairedEdge, made)
		c.loseDisk(leader)
		c.serves(silentTakeover, "the standby serves")
		c.expectEveryEvent(pairedEdge, made)
	})
}

func TestAStandbyThatStopsWithEventsThatItsLeaderLacksSaysSo(t *testing.T) {
	for _, full := range []bool{false, true} {
		t.Run(fmt.Sprint("full ", full), func(t *testing.T) {
			besideAFullLeader(t, func(c *couple, fill func()) {
				_, follower := c.roles()
				if c.makeEvents(pairedEdge, c.kept[0]); full {
					fill()
				}
				n := c.Node(follower.ID)
				follower.Stop(func() {})
				c.within(10*time.Second, "it stops", func() bool { return !follower.Up() })
				if err := n.Unbacked(); (err != nil) != full {
					c.fatalf("its stop ends in %v", err)
				}
			})
		})
	}
}

func TestAReaderWaitsTenSecondsForPeersThatAreSilent(t *testing.T) {
	besideAFullLeader(t, func(c *couple, fill func()) {
		made := c.makeEvents(pairedEdge, c.kept[0])
		fill()
		c.Run(10 * time.Second)
		c.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.Piece](m) || is[*wire.Catalogue](m) }
		c.After(9900*time.Millisecond, func() { c.Net.Blocked = nil })
		c.expectEveryEvent(pairedEdge, made)
	})
}

func TestAReaderGetsPastTheEventsOfPeersThatStaySilent(t *testing.T) {
	besideAFullLeader(t, func(c *couple, fill func()) {
		made := c.makeEvents(pairedEdge, c.kept[0])
		fill()
		c.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.Piece](m) || is[*wire.Catalogue](m) }
		if _, gaps := c.readPastGaps(pairedEdge); len(gaps) != 1 || gaps[0].Kind != call.NotKept {
			c.fatalf("a reader is told of the gaps %v", gaps)
		}
		c.Net.Blocked = nil
		c.Run(3 * time.Second)
		c.expectEveryEvent(pairedEdge, made)
	})
}
