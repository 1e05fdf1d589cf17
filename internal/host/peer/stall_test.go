package peer

import (
	"crypto/tls"
	"log/slog"
	"net"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

func TestAHungNodesReplacementIsReached(t *testing.T) {
	c := newCluster(t, 2)
	reach(t, c.nodes[0], 1, c.nodes[1])
	c.nodes[1].link(0).raft.Store(true) // A hung process closes nothing as idle.
	// It stops reading once nobody takes its messages, while its kernel goes on acknowledging.
	for len(c.nodes[1].arrivals) < cap(c.nodes[1].arrivals) {
		c.nodes[1].arrivals <- arrival{}
	}
	l := listen()
	moved := c.changed(func(nodes []plan.Node) []plan.Node {
		nodes[1].PeerAddr = l.Addr().String()
		return nodes
	})
	replacement := c.start(1, moved, l)
	c.nodes[0].SetPlan(moved)
	reach(t, c.nodes[0], 1, replacement)
	for len(c.nodes[1].arrivals) > 0 {
		<-c.nodes[1].arrivals
	}
}

func TestAConnectionThatIsOnlyWrittenToIsKept(t *testing.T) {
	c := newCluster(t, 2)
	sender := must(New(Config{Identity: c.identity(0), Plan: c.plan, Log: slog.New(slog.DiscardHandler)}))
	t.Cleanup(sender.Close)
	sender.handler = c.nodes[0]
	close(sender.started) // Only this test looks at its connections.
	reach(t, &testNode{Transport: sender}, 1, c.nodes[1])
	l := sender.link(1)
	l.mu.Lock()
	first := l.conns[0]
	l.mu.Unlock()
	for range 3 {
		first.pulse.heard.Store(false)
		sender.Send(1, &wire.Ping{})
		await(t, "it was written", first.pulse.wrote.Load)
		l.closeStalled()
		await(t, "a sign of life came", first.pulse.heard.Load)
		l.closeStalled()
	}
	if l.connections() != 1 || l.conns[0] != first {
		t.Error("the connection was closed")
	}
}

// A node sends under its own lock, so a Send that waited for a paused peer would stop every decision.
func TestASignalThatCannotBeWrittenHoldsUpNoSender(t *testing.T) {
	c := newCluster(t, 2)
	sender := must(New(Config{Identity: c.identity(0), Plan: c.plan, Log: slog.New(slog.DiscardHandler)}))
	t.Cleanup(sender.Close)
	reach(t, &testNode{Transport: sender}, 1, c.nodes[1])
	near, far := net.Pipe()
	defer far.Close()
	l := sender.link(1)
	l.mu.Lock()
	full := &conn{tls: tls.Client(near, c.identity(0).DialConfig(1)), socket: l.conns[0].socket}
	l.conns = []*conn{full}
	l.mu.Unlock()

	full.signal(kindAsk)
	must(far.Read(make([]byte, 1))) // The write has begun, and cannot end.
	sender.Send(1, &wire.Ping{})
	await(t, "the pump let go of the link", full.pulse.wrote.Load)
	sender.Send(1, &wire.Ping{})
}

func TestANodeThatMissedItsRetirementIsTold(t *testing.T) {
	c := newCluster(t, 2)
	c.nodes[0].SetPlan(c.changed(func(nodes []plan.Node) []plan.Node {
		nodes[1].State = plan.Retired
		return nodes
	}))
	await(t, "it was told", func() bool {
		c.nodes[1].Send(0, &wire.Ping{})
		select {
		case <-c.nodes[1].Retired():
			return true
		default:
			return false
		}
	})
	if len(c.nodes[0].arrivals) > 0 {
		t.Error("the retired node was heard")
	}
}
