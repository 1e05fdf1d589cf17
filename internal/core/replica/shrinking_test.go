package replica

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/unit"
)

// The removal may have been committed with an ack that the copy has forgotten, so the three already count as a pair.
func TestAMoveWhileThreeShrinkToTwoWaitsForAnOperator(t *testing.T) {
	c := running(t, 1, "abc")
	leader := c.leader()
	moved, leaver := c.nodes[(leader.id+1)%3], c.nodes[(leader.id+2)%3]
	moved.stopCleanly()
	leader.handle(func() {
		leader.group().leadership.repairer.propose(pb.ConfChangeRemoveNode, leaver.group().id)
	})
	c.run(100 * ms)
	moved.startMoved()
	c.wantNoCommit(2 * replaceAfter)
	if got := moved.group().Awaited(); !slices.Equal(got, []unit.NodeID{moved.id}) {
		t.Fatalf("it says that it waits for %v\n%s", got, c)
	}
	moved.handle(func() { moved.host.Vouch() })
	c.awaitCommit(3 * time.Second)
}
