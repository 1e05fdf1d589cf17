package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

// modifyAfterALostExtension returns a reservation as its holder knows it, and as another caller's Modify in doubt has shown it.
func (c *cluster) modifyAfterALostExtension() (held, modified call.Reservation) {
	held = c.must(0, c.reserve("tv", 8*mbps, lasting(20*time.Second)))
	c.Run(time.Second)
	held = c.loseDiskAfter(func() call.Reservation { return c.must(0, extending(held)) })
	return held, c.must(0, call.Request{Op: call.Modify, ID: held.ID, Rate: 4 * mbps})
}

func TestAModifyInDoubtLeavesARestoredExpiryUncertain(t *testing.T) {
	nothing := func(*cluster) {}
	crash := func(c *cluster) { c.Machines[0].Kill(); c.start(0); c.ready(0); c.Run(3 * time.Second) }
	wipe := func(c *cluster) { c.wipe(0) }
	for name, story := range map[string]struct{ before, after func(*cluster) }{
		"at once":            {nothing, nothing},
		"after its minute":   {nothing, func(c *cluster) { c.Run(2 * call.DeadTime) }},
		"a crash before":     {crash, nothing},
		"a crash after":      {nothing, crash},
		"a lost disk before": {wipe, nothing},
		"a lost disk after":  {nothing, wipe},
		"a second Modify":    {func(c *cluster) { c.must(0, rated(c.list(0, "")[0], mbps)) }, nothing},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			held, modified := c.modifyAfterALostExtension()
			story.before(c)
			c.within(time.Minute, "it expires", func() bool { return c.Time() > modified.Expires })
			for range 100 { // Its bandwidth is freed meanwhile.
				if a := c.ask(0, naming(call.Get, held)); a.Outcome != call.MaybeLost {
					t.Fatalf("it reads as %+v", a)
				}
				c.Run(10 * tick)
			}
			story.after(c)
			c.expectOutcome(extending(held), call.MaybeLost)
			c.expectStanding(c.must(0, regaining(held)))
		})
	}
}

func TestAReservationThatIsModifiedInDoubtCanStillEndForCertain(t *testing.T) {
	for name, end := range map[string]func(*cluster, call.Reservation){
		"it is released": func(c *cluster, r call.Reservation) { c.must(0, naming(call.Release, r)) },
		"it is released once it is overdue": func(c *cluster, r call.Reservation) {
			c.Run(30 * time.Second)
			c.must(0, naming(call.Release, r))
		},
		"it is extended, and expires": func(c *cluster, r call.Reservation) {
			c.must(0, call.Request{Op: call.Extend, ID: r.ID, TTL: 30 * time.Second})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			held, _ := c.modifyAfterALostExtension()
			end(c, held)
			for range 3 {
				c.Run(40 * time.Second)
				c.expectOutcome(regaining(held), call.NotFound)
			}
		})
	}
}

func TestALateCopysReleaseEndsAModifiedReservationAtItsRestoredExpiry(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	held := c.must(0, c.reserve("tv", 8*mbps, lasting(time.Minute)))
	c.Run(time.Second)
	backups := c.node(0).Plan().Nodes[0].Backups
	c.cutOff[backups[0]] = true
	c.release(0, held)
	witness := c.must(0, c.reserve("tv", mbps))
	c.Run(time.Second)
	c.Machines[0].PowerOff()
	c.cutOff[backups[0]], c.cutOff[backups[1]] = false, true
	c.wipe(0)
	c.must(0, rated(held, 4*mbps))

	c.cutOff[backups[1]] = false
	c.within(10*time.Second, "the copy is merged", func() bool { return c.ask(0, naming(call.Get, witness)).Outcome == call.OK })
	c.Run(3 * call.DeadTime)
	c.expectOutcome(regaining(held), call.NotFound)
}
