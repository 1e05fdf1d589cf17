package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// busy is a group that commits 200 entries a second, and has had time to choose its prompt followers.
func busy(t *testing.T) *cluster {
	c := running(t, 1, "aabbc", func(c *cluster) { c.spread, c.proposeEvery = ms/4, 5*ms })
	c.run(3 * time.Second)
	return c
}

func TestABusyLeaderTroublesOnlyAMajority(t *testing.T) {
	c := busy(t)
	sent, entries, frames := c.sent, len(c.history[0]), len(c.nodes[4].frames)
	c.run(5 * time.Second)
	sent, entries, frames = c.sent-sent, len(c.history[0])-entries, len(c.nodes[4].frames)-frames
	if entries < 990 || sent > 5*entries || frames > entries/10 {
		t.Fatalf("%d entries took %d messages, and %d syncs on the last follower", entries, sent, frames)
	}
	if behind := c.nodes[0].group().store.log.last().Index - c.nodes[4].group().store.log.last().Index; behind > 22 {
		t.Fatalf("the last follower is %d entries behind, more than a heartbeat's worth", behind)
	}
}

func TestAppendsStandInForHeartbeats(t *testing.T) {
	c, heartbeats := busy(t), 0
	c.blocked = func(_, _ unit.NodeID, m wire.Message) bool {
		heartbeats += one(isType(m, pb.MsgHeartbeat))
		return false
	}
	c.run(5 * time.Second)
	if c.wantLeaders(1); heartbeats > 0 {
		t.Fatalf("a busy leader sent %d heartbeats", heartbeats)
	}
}

func TestEntriesAreNotKeptInsideOneRegion(t *testing.T) {
	c := running(t, 1, "aaabb", func(c *cluster) { c.spread, c.proposeEvery = ms/4, 5*ms })
	c.run(3 * time.Second)
	for range 100 {
		c.run(3 * ms)
		if behind := c.nodes[0].group().applied - min(c.nodes[0].group().applied, c.nodes[3].group().store.log.last().Index); behind > 0 {
			t.Fatalf("the other region lacks %d committed entries", behind)
		}
	}
}

func TestCommitsGoOnWhenThePromptFollowersDie(t *testing.T) {
	for offset := time.Duration(0); offset < heartbeatEvery; offset += 7 * ms {
		c := busy(t)
		c.run(offset)
		for _, p := range c.nodes[0].group().leadership.followers {
			if p.counted {
				c.nodes[p.id.Node()].crash()
			}
		}
		trip := 2*c.delay + c.syncTime + 2*c.spread
		for range 200 {
			c.awaitCommit(c.proposeEvery + (lateTrips+1)*trip + lateSlack)
		}
		c.wantLeaders(1)
	}
}

func TestAFollowerThatStallsIsNoLongerCountedOn(t *testing.T) {
	c := busy(t)
	stalled := c.nodes[0].group().leadership.followers[0]
	if !stalled.counted {
		t.Fatal("of equals, the first in the roster should be prompt")
	}
	n := c.nodes[stalled.id.Node()]
	n.paused = true
	c.run(250 * ms)
	n.resume()
	if c.run(200 * ms); stalled.counted {
		t.Fatal("it is counted on just after its stall")
	}
	if c.run(10 * time.Second); !stalled.counted {
		t.Fatal("it never got its place back")
	}
}
