package peer

import (
	"context"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

func TestACallThatIsGivenUpLeavesNothingWaitingForADial(t *testing.T) {
	c, silent := newCluster(t, 1), listen()
	defer silent.Close()
	n := c.nodes[0]
	n.SetPlan(c.changed(func(nodes []plan.Node) []plan.Node { return append(nodes, plan.Node{PeerAddr: silent.Addr().String()}) }))
	ctx, giveUp := context.WithCancel(t.Context())
	giveUp()
	waits := func() bool {
		_, _ = n.Call(ctx, 1, []byte("?"))
		l := n.link(1)
		l.mu.Lock()
		defer l.mu.Unlock()
		return !l.out.empty()
	}
	if waits() {
		t.Error("the dial goes on")
	}
	if n.Send(1, &wire.Ping{}); !waits() {
		t.Error("a message was dropped with the call")
	}
}
