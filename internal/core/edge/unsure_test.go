package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

// These tests are of expiries in a run that is not yet confirmed. See journal/bug-expiry-in-a-restart-stays-unsure.md.

func TestAnExpiryInARestartInDoubtOutlastsALoss(t *testing.T) {
	for name, then := range map[string]func(*cluster){
		"no loss":      func(*cluster) {},
		"a power loss": (*cluster).reboot,
		"a lost disk":  func(c *cluster) { c.wipe(0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{edges: 12, untrusted: true})
			c.reboot()
			var held []call.Reservation
			for range 20 {
				held = append(held, c.must(0, c.reserve("tv", 1, lasting(10*time.Second))))
			}
			expectEnded := func() {
				t.Helper()
				for _, r := range held {
					c.expectOutcome(regaining(r), call.NotFound)
				}
			}
			c.stopCleanly()
			c.Run(15 * time.Second)
			c.start(0)
			c.ready(0)
			expectEnded()
			then(c)
			expectEnded()
			c.Run(2 * call.DeadTime)
			expectEnded()
		})
	}
}

func TestAnExpiryInARestartThatWasNeverConfirmedIsConfirmedByTheNext(t *testing.T) {
	c := newCluster(t, network{edges: 12, untrusted: true})
	c.reboot()
	held := c.must(0, c.reserve("tv", mbps, lasting(10*time.Second)))
	c.restartUnconfirmed()
	c.Run(15 * time.Second)
	c.stopCleanly()
	clear(c.cutOff)
	c.start(0)
	c.ready(0)
	c.expectOutcome(regaining(held), call.NotFound)
	c.reboot()
	c.expectOutcome(regaining(held), call.NotFound)
}

func TestAConfirmedRunConfirmsNoExpiryOfAnEarlierIncarnation(t *testing.T) {
	c := newCluster(t, network{edges: 12, untrusted: true})
	overdue := c.must(0, c.reserve("tv", mbps, lasting(10*time.Second)))
	c.Run(time.Second)
	c.restartUnconfirmed()
	c.Run(15 * time.Second)
	c.Machines[0].PowerOff()
	clear(c.cutOff)
	c.start(0)
	c.ready(0)

	c.stopCleanly()
	c.start(0)
	c.ready(0)
	c.Run(time.Second)
	c.must(0, regaining(overdue)) // A rival may have extended it.
}
