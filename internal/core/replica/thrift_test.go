package replica

import (
	"testing"
	"time"
)

func paced(c *cluster, pace feedPace) (nodes []*testNode) {
	for _, f := range c.leader().group().leadership.followers {
		if f.pace == pace {
			nodes = append(nodes, c.nodes[f.id.Node()])
		}
	}
	return nodes
}

func TestABusyLeaderTroublesOnlyAMajority(t *testing.T) {
	c := busy(t)
	last := c.nodes[4]
	sent, entries, frames := c.sent, len(c.history[0]), len(last.frames)
	c.run(5 * time.Second)
	sent, entries, frames = c.sent-sent, len(c.history[0])-entries, len(last.frames)-frames
	if entries < 990 || sent > 5*entries || frames > entries/10 {
		t.Fatalf("%d entries took %d messages, and %d syncs on the last follower", entries, sent, frames)
	}
	if behind := c.leader().group().store.log.last().Index - last.group().store.log.last().Index; behind > 22 {
		t.Fatalf("the last follower is %d entries behind, more than a heartbeat's worth", behind)
	}
}

func TestEntriesAreNotKeptInsideOneRegion(t *testing.T) {
	c := running(t, 1, "aaabb", func(c *cluster) { c.spread, c.proposeEvery = ms/4, 5*ms })
	c.run(3 * time.Second)
	for range 100 {
		c.run(3 * ms)
		if committed, outside := c.nodes[0].group().applied, c.nodes[3].group().store.log.last().Index; outside < committed {
			t.Fatalf("the other region lacks %d committed entries", committed-outside)
		}
	}
}

func TestCommitsGoOnWhenThePromptFollowersDie(t *testing.T) {
	for offset := time.Duration(0); offset < heartbeatEvery; offset += 13 * ms {
		c := busy(t)
		c.run(offset)
		dying := paced(c, prompt)
		if len(dying) != 2 {
			t.Fatalf("%d followers are prompt", len(dying))
		}
		for _, n := range dying {
			n.crash()
		}
		trip := 2*c.delay + c.syncTime + 2*c.spread
		for range 200 {
			c.awaitCommit(c.proposeEvery + 2*trip + lateSlack)
		}
		c.wantLeaders(1)
	}
}

func TestASlowFollowerIsNotCountedOnWhileItIsSlow(t *testing.T) {
	c := busy(t)
	slow := c.leader().group().leadership.followers[0]
	if slow.pace != prompt {
		t.Fatal("of equals, the first to campaign should be prompt")
	}
	c.nodes[slow.id.Node()].syncTime = 4 * ms
	if c.run(2 * heartbeatEvery); slow.pace == prompt || len(paced(c, prompt)) != 2 {
		t.Fatal("no other has taken its place")
	}
	c.nodes[slow.id.Node()].syncTime = 0
	if c.run(3 * time.Second); slow.pace != prompt {
		t.Fatal("it never got its place back")
	}
}

func TestABusyLeaderHandsOverToALazyFollowerAtOnce(t *testing.T) {
	c := busy(t)
	leader, heir := c.leader(), paced(c, lazy)[0]
	c.await("entries are kept", heartbeatEvery, func() bool { return leader.group().leadership.follower(heir.group().id).kept != nil })
	leader.handle(func() {
		leader.group().leadership.handOver(func(f *follower) bool { return f.id.Node() == heir.id })
		leader.group().absorb()
	})
	c.await("the handover", 30*ms, func() bool { return c.leader() == heir })
}
