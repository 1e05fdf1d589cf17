package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// Until the downtime is measured, the edge's time runs on from its log's last write.
func TestAReleaseAtAnEdgeThatIsAloneIsDatedByItsWallClockAndMarked(t *testing.T) {
	keptEitherWay(t, outposts(plan.TrustUnset), func(s *stage, cut bool) {
		c := s.outpost()
		if cut {
			c.cutOff()
		}
		c.m.PowerOff()
		c.Run(12 * time.Second)
		c.StartOn(c.m)
		c.Run(aloneWithin)
		sent := c.Time()
		c.ask(c.id, call.Request{Op: call.Release, ID: c.film.ID})
		c.HealAll()
		c.within(5*time.Second, "the edge is ready", c.ready(c.id))
		c.obtain(time.Second, "a later admit", c.id, c.request(c.film.Path, 1, time.Minute))
		for _, when := range []string{"at first", "after a restart"} {
			events, _ := c.readOn(c.id, call.EventCursor{})
			release := slices.IndexFunc(events, func(e call.Event) bool { return e.Kind == call.Released })
			for i, e := range events {
				if i == release && e.At.Sub(sent).Abs() > time.Second || e.TimeUnsure != (cut && i == release) {
					c.failf(check.Shortened, "%s, with a Release sent at %v, there is the event %+v", when, sent, e)
				}
			}
			c.m.Kill()
			c.StartOn(c.m)
			c.within(5*time.Second, "the edge is ready", c.ready(c.id))
		}
	})
}

func TestANeighboursFastClockDatesNoRelease(t *testing.T) {
	scriptOn(t, outposts(plan.TrustUnset), 2, func(s *stage) {
		c := s.outpost()
		neighbour := s.Machines[s.Others(c.id)[3]] // The edge compares its time with this one.
		c.Isolate([]unit.NodeID{c.id, neighbour.ID})
		c.m.PowerOff()
		neighbour.PowerOff()
		neighbour.Clock.Step = time.Hour
		c.StartOn(neighbour)
		c.StartOn(c.m)
		c.Run(aloneWithin)
		sent := c.Time()
		c.ask(c.id, call.Request{Op: call.Release, ID: c.film.ID})
		neighbour.Clock.Step = 0
		c.HealAll()
		c.within(10*time.Second, "the edge is ready", c.ready(c.id))
		events, _ := c.readOn(c.id, call.EventCursor{})
		if e := events[len(events)-1]; e.Kind != call.Released || !e.TimeUnsure || e.At.Sub(sent).Abs() > time.Second {
			c.failf(check.BadEvents, "with a Release sent at %v, there is the event %+v", sent, e)
		}
	})
}
