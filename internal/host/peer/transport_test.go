package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/pki"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// patience is far beyond what any step of these tests takes, even on a loaded machine.
const patience = time.Minute

// next returns a channel's next value, and fails the test if none comes.
func next[T any](t *testing.T, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatalf("no %T came", *new(T))
		panic("unreachable")
	}
}

// await fails the test unless a condition comes true.
func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

type arrival struct {
	from    unit.NodeID
	message wire.Message
}

// testNode records what it receives, and answers a call with its request reversed.
type testNode struct {
	*Transport
	arrivals chan arrival
	hangUps  chan unit.NodeID
}

func (n *testNode) Receive(from unit.NodeID, batch []wire.Message) {
	for _, m := range batch {
		if _, hungUp := m.(*wire.HungUp); hungUp {
			n.hangUps <- from
		} else {
			n.arrivals <- arrival{from, wire.Kept(m)}
		}
	}
}

func (n *testNode) ServePeer(_ context.Context, _ unit.NodeID, request []byte) ([]byte, error) {
	if len(request) == 0 {
		return nil, errors.New("nothing was asked")
	}
	slices.Reverse(request)
	return request, nil
}

type testCluster struct {
	t         *testing.T
	authority *pki.Authority
	plan      *plan.Plan
	nodes     []*testNode
}

func listen() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }

func newCluster(t *testing.T, size int) *testCluster {
	c := &testCluster{t: t, authority: must(pki.NewAuthority(t.Name())), plan: &plan.Plan{}}
	var listeners []net.Listener
	for i := range size {
		listeners = append(listeners, listen())
		c.plan.Nodes = append(c.plan.Nodes, plan.Node{PeerAddr: listeners[i].Addr().String()})
	}
	for i, l := range listeners {
		c.nodes = append(c.nodes, c.start(unit.NodeID(i), c.plan, l))
	}
	return c
}

func (c *testCluster) identity(id unit.NodeID) *pki.Identity {
	path := filepath.Join(c.t.TempDir(), "node.pem")
	if err := os.WriteFile(path, must(c.authority.Issue(pki.Subject{ID: id}, time.Hour)), 0o600); err != nil {
		c.t.Fatal(err)
	}
	return must(pki.LoadIdentity(id, path, c.authority.CertPEM(), slog.New(slog.DiscardHandler)))
}

func (c *testCluster) start(id unit.NodeID, p *plan.Plan, l net.Listener) *testNode {
	n := &testNode{must(New(Config{Identity: c.identity(id), Plan: p, Log: slog.New(slog.DiscardHandler)})), make(chan arrival, 1<<14), make(chan unit.NodeID, 1<<10)}
	n.Start(l, n)
	c.t.Cleanup(n.Close)
	return n
}

func (c *testCluster) changed(change func(nodes []plan.Node) []plan.Node) *plan.Plan {
	return &plan.Plan{Nodes: change(slices.Clone(c.plan.Nodes))}
}

// reach repeats a message until it arrives, as the protocol does, and returns who it came from.
func reach(t *testing.T, from *testNode, id unit.NodeID, to *testNode) (sender unit.NodeID) {
	t.Helper()
	await(t, "a message arrived", func() bool {
		from.Send(id, &wire.Ping{})
		select {
		case a := <-to.arrivals:
			sender = a.from
			return true
		case <-time.After(20 * time.Millisecond):
			return false
		}
	})
	return sender
}

func TestEveryPairTalksAtOnce(t *testing.T) {
	const size, each = 6, 200
	c := newCluster(t, size)
	var senders sync.WaitGroup
	for from, n := range c.nodes {
		senders.Go(func() {
			for i := range each * size {
				if to := i % size; to != from {
					n.Send(unit.NodeID(to), &wire.Ping{Nonce: uint64(from)})
				}
			}
		})
	}
	senders.Wait()
	for _, n := range c.nodes {
		for range each * (size - 1) {
			if a := next(t, n.arrivals); a.message.(*wire.Ping).Nonce != uint64(a.from) {
				t.Fatalf("%+v was put down to node %d", a.message, a.from)
			}
		}
	}
	if got := c.nodes[0].Traffic(); got.Sent[wire.ClassUpkeep] != each*(size-1) || got.Received != got.Sent || got.Connections < size-1 {
		t.Errorf("traffic: %+v", got)
	}
}

func TestLargeMessageAndCalls(t *testing.T) {
	c := newCluster(t, 2)
	data := bytes.Repeat([]byte("0123456789"), 1<<20)
	c.nodes[0].Send(1, &wire.Ship{Parts: []wire.Part{{Frame: disk.Frame{Data: data}}}})
	if got := next(t, c.nodes[1].arrivals).message.(*wire.Ship); !bytes.Equal(got.Parts[0].Frame.Data, data) {
		t.Error("a large message changed on the way")
	}
	if reply, err := c.nodes[1].Call(t.Context(), 0, []byte("abc")); string(reply) != "cba" {
		t.Errorf("got %q, %v", reply, err)
	}
	if _, err := c.nodes[1].Call(t.Context(), 0, nil); err == nil || err.Error() != "nothing was asked" {
		t.Errorf("got error %v", err)
	}
}

func TestFollowsANodeToANewAddress(t *testing.T) {
	c := newCluster(t, 2)
	reach(t, c.nodes[0], 1, c.nodes[1])
	c.nodes[1].Close()
	await(t, "the connection ended", func() bool { return c.nodes[0].Traffic().Connections == 0 })
	if _, err := c.nodes[0].Call(t.Context(), 1, []byte("a")); err == nil {
		t.Error("a call to a stopped node succeeded")
	}
	l := listen()
	moved := c.changed(func(nodes []plan.Node) []plan.Node { nodes[1].PeerAddr = l.Addr().String(); return nodes })
	c.nodes[0].SetPlan(moved)
	if from := reach(t, c.nodes[0], 1, c.start(1, moved, l)); from != 0 {
		t.Errorf("heard from node %d", from)
	}
}

func TestNodeBeyondThePlanIsHeardAndAnswered(t *testing.T) {
	c := newCluster(t, 1)
	added := c.start(1, c.changed(func(nodes []plan.Node) []plan.Node { return append(nodes, plan.Node{}) }), listen())
	if reach(t, added, 0, c.nodes[0]) != 1 || reach(t, c.nodes[0], 1, added) != 0 {
		t.Error("the senders were mistaken")
	}
}

func TestRetiredNodeIsTurnedAway(t *testing.T) {
	c := newCluster(t, 2)
	if _, err := c.nodes[1].Call(t.Context(), 0, []byte("a")); err != nil {
		t.Fatal(err)
	}
	c.nodes[0].SetPlan(c.changed(func(nodes []plan.Node) []plan.Node { nodes[1].State = plan.Retired; return nodes }))
	for range 3 { // on the open connection, and then on new ones
		c.nodes[1].Send(0, &wire.Ping{})
		if _, err := c.nodes[1].Call(t.Context(), 0, []byte("a")); err == nil {
			t.Error("a retired node's call was served")
		}
	}
	if len(c.nodes[0].arrivals) > 0 {
		t.Error("a retired node's message was delivered")
	}
}

func TestBlockWorksBothWays(t *testing.T) {
	c := newCluster(t, 2)
	a, b := c.nodes[0], c.nodes[1]
	a.Block([]unit.NodeID{1})
	a.Send(1, &wire.Ping{Nonce: 1})
	raw := c.dial(c.nodes[0].protocols()[0])
	_, _ = raw.Write(appendFrame(nil, shapeWhole, wire.Append([]byte{byte(kindMessage)}, &wire.Ping{})))
	_, _ = raw.Write(make([]byte, headerBytes)) // the hang-up shows that all before it was read
	_, _ = io.Copy(io.Discard, raw)
	a.Block(nil)
	a.Send(1, &wire.Ping{Nonce: 2})
	if first := next(t, b.arrivals).message.(*wire.Ping); first.Nonce != 2 || len(a.arrivals) > 0 {
		t.Error("a message crossed the cut")
	}
}

// dial connects as node 1 to node 0, without a Transport.
func (c *testCluster) dial(protocols ...string) net.Conn {
	config := c.identity(1).DialConfig(0)
	config.NextProtos = protocols
	raw := must(net.Dial("tcp", c.plan.Nodes[0].PeerAddr))
	c.t.Cleanup(func() { _ = raw.Close() })
	_ = raw.SetDeadline(time.Now().Add(patience))
	return tls.Client(raw, config)
}

func TestOtherProtocolsAreTurnedAway(t *testing.T) {
	c := newCluster(t, 1)
	ping := appendFrame(nil, shapeWhole, wire.Append([]byte{byte(kindMessage)}, &wire.Ping{}))
	for _, raw := range []net.Conn{c.dial(), c.dial("headroom-peer/1")} {
		_, _ = raw.Write(ping)
		_, _ = io.Copy(io.Discard, raw) // until it hangs up
	}
	if len(c.nodes[0].arrivals) > 0 {
		t.Error("a message in another protocol was delivered")
	}

	// A message of an unknown kind costs only itself.
	_, _ = c.dial(c.nodes[0].protocols()[0]).Write(append(appendFrame(nil, shapeWhole, []byte{byte(kindMessage), 255}), ping...))
	if a := next(t, c.nodes[0].arrivals); a.from != 1 {
		t.Errorf("got %+v", a)
	}
}

func TestNodesThatDialEachOtherKeepOneConnection(t *testing.T) {
	for range 20 {
		c := newCluster(t, 2)
		const each = 300
		for from, n := range c.nodes {
			go func() {
				for range each {
					n.Send(unit.NodeID(1-from), &wire.Ping{})
					time.Sleep(10 * time.Microsecond)
				}
			}()
		}
		for _, n := range c.nodes {
			for range each {
				next(t, n.arrivals)
			}
		}
		for _, n := range c.nodes {
			await(t, "one connection was left", func() bool { return n.Traffic().Connections == 1 })
		}
	}
}

func TestADeadNodeIsReported(t *testing.T) {
	c := newCluster(t, 3)
	reach(t, c.nodes[0], 1, c.nodes[1])
	c.nodes[1].Close()
	if from := next(t, c.nodes[0].hangUps); from != 1 {
		t.Errorf("node %d was said to have hung up", from)
	}
	c.nodes[2].Send(1, &wire.RaftProbe{}) // it never had a connection
	if from := next(t, c.nodes[2].hangUps); from != 1 {
		t.Errorf("node %d was said to have refused", from)
	}
	if len(c.nodes[1].hangUps) > 0 {
		t.Error("the node that closed was told of a hang-up")
	}
}

func TestReplicasKeepAnIdleConnection(t *testing.T) {
	c := newCluster(t, 2)
	for from, n := range c.nodes {
		n.Send(unit.NodeID(1-from), &wire.RaftProbe{})
		next(t, c.nodes[1-from].arrivals)
	}
	for from, n := range c.nodes {
		l := n.link(unit.NodeID(1 - from))
		l.closeIdle()
		if l.closeIdle(); l.connections() == 0 {
			t.Fatalf("node %d hung up", from)
		}
	}
}

func TestIdleConnectionsAreClosedAndRedialled(t *testing.T) {
	c := newCluster(t, 2)
	reach(t, c.nodes[0], 1, c.nodes[1])
	await(t, "the idle connection was closed", func() bool {
		c.nodes[0].link(1).closeIdle()
		return c.nodes[1].Traffic().Connections == 0
	})
	if from := reach(t, c.nodes[1], 0, c.nodes[0]); from != 1 {
		t.Errorf("heard from node %d", from)
	}
}

func TestEachProcessOfAClonedNodeGetsItsAnswers(t *testing.T) {
	c := newCluster(t, 2)
	original, clone := c.nodes[1], c.start(1, c.plan, listen())
	for _, caller := range []*testNode{original, clone, original, clone} {
		callUntil(t, patience, caller, 0)
	}
}
