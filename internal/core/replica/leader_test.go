package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// busy is a group that commits 200 entries a second.
func busy(t *testing.T) *cluster {
	c := running(t, 1, "aabbc", func(c *cluster) { c.spread, c.proposeEvery = ms/4, 5*ms })
	c.run(3 * time.Second)
	return c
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
