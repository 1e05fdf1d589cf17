package replica

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/wire"

	"headroom/internal/core/unit"
)

func logTimes(t *testing.T, what any, times []time.Duration) {
	t.Helper()
	slices.Sort(times)
	var sum time.Duration
	for _, d := range times {
		sum += d
	}
	show := func(d time.Duration) time.Duration { return d.Round(ms) }
	t.Logf("%v: mean %v, median %v, p99 %v, worst %v", what, show(sum/time.Duration(len(times))),
		show(times[len(times)/2]), show(times[len(times)*99/100]), show(times[len(times)-1]))
}

func TestFailoverAfterAHangUp(t *testing.T) {
	for _, oneWay := range []time.Duration{ms, 5 * ms, 20 * ms} {
		var times []time.Duration
		for seed := range *seeds / 4 {
			c := running(t, seed, "aabbc", func(c *cluster) { c.delay, c.spread, c.proposeEvery = oneWay, oneWay/2, 5*ms })
			c.run(c.upTo(heartbeatEvery))
			old, died := c.leader(), c.now
			old.kill()
			if seed%2 == 0 {
				c.nodes[(int(old.id)+1+c.rand.IntN(4))%5].kill()
			}
			c.await("a new leader", 20*oneWay+10*ms, func() bool { return c.leader() != nil })
			c.awaitCommit(time.Second)
			times = append(times, c.now.Sub(died))
		}
		logTimes(t, oneWay, times)
	}
}

func TestFollowersThatLearnLateOfAHangUpElectAtOnce(t *testing.T) {
	for seed := range uint64(20) {
		c := running(t, seed, "aabbc")
		old := c.leader()
		old.crash()
		for _, i := range c.rand.Perm(len(c.nodes)) {
			c.hangUp(old.id, unit.NodeID(i))
			c.run(15 * ms)
		}
		c.await("a new leader", 30*ms, func() bool { return c.leader() != nil })
	}
}

func TestAMinorityThatIsHungUpOnDisturbsNobody(t *testing.T) {
	c := running(t, 1, "aabbc")
	for i := range 50 {
		c.hangUp(0, unit.NodeID(1+i%4))
		c.hangUp(0, unit.NodeID(1+(i+1)%4))
		c.run(time.Second)
	}
	c.wantLeaders(1)
}

// The times count from the start of the fourth member, before which no probe can end.
func TestColdStart(t *testing.T) {
	for _, spread := range []time.Duration{ms, 5 * ms, 20 * ms, 100 * ms} {
		var times []time.Duration
		able := 0
		for seed := range *seeds / 4 {
			c := running(t, seed, "aabbc", func(c *cluster) { c.delay, c.spread, c.proposeEvery, c.refuses = ms, ms, 5*ms, true })
			c.leader().crash()
			c.run(time.Second)
			c.nodes[0].start()
			c.run(time.Second + c.upTo(heartbeatEvery))
			former := c.leader()
			var starts []time.Duration
			for _, n := range c.nodes {
				n.crash()
				starts = append(starts, time.Second+time.Duration(c.rand.ExpFloat64()*float64(spread)))
				c.after(starts[n.id], n.start)
			}
			formerStart, behind := starts[former.id], false
			for _, n := range c.nodes {
				behind = behind || compareLogs(savedLog(t, former), savedLog(t, n)) < 0
			}
			slices.Sort(starts)
			c.run(starts[3])
			began := c.now
			c.await("a leader", 4*stagger, func() bool { return c.leader() != nil })
			times = append(times, c.now.Sub(began))
			c.run(time.Second)
			if spread > 5*ms || behind || formerStart > starts[3]+c.delay {
				continue
			}
			if able++; c.leader() != former {
				t.Errorf("seed %d: the last leader was up in time with the whole log, and does not lead again", seed)
			}
		}
		logTimes(t, spread, times)
		if spread <= 5*ms && able < len(times)*3/4 {
			t.Errorf("the last leader could lead again after only %d of %d starts", able, len(times))
		}
	}
}

func savedLog(t *testing.T, n *testNode) wire.EntryID {
	d, err := replay(n.frames)
	if err != nil {
		t.Fatal(err)
	}
	return d.log.last()
}
