package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/sim/world"
)

func TestAMassExpiryHasNoCallerWaitForAVolume(t *testing.T) {
	const count, together = 150_000, 10_000
	c := newCluster(t, network{up: "100Tbps", main: "100Tbps", edges: 1})
	open := c.Open
	c.Open = func(b world.Boot) (world.Process, error) {
		b.Env = slowShelf{b.Env, c, new(time.Duration)}
		return open(b)
	}
	c.reboot()
	c.must(0, c.reserve("tv", mbps))
	expiry := c.Now() + time.Minute
	for range count / together {
		batch := make([]call.Request, together)
		for i := range batch {
			batch[i] = c.reserve("tv", mbps, lasting(expiry-c.Now()))
		}
		c.askAll(0, batch...)
		c.Run(time.Second)
	}
	if live := c.node(0).Edge().Live; live <= count {
		t.Fatalf("only %d are live", live)
	}
	c.Run(expiry - c.Now())
	var longest time.Duration
	for asked := 0; c.node(0).Edge().Live > asked+1; asked++ {
		began := c.Now()
		c.atOnce(0, c.reserve("tv", mbps))
		if longest = max(longest, c.Now()-began); c.Now() > expiry+10*time.Second {
			t.Fatal("the expiry does not end")
		}
	}
	if longest > 5*tick {
		t.Errorf("a Reserve took %v", longest)
	}
}
