package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// callUntil repeats a call until it is answered, and fails the test if that takes longer than the limit.
func callUntil(t *testing.T, limit time.Duration, from *testNode, to unit.NodeID) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	for {
		_, err := from.Call(ctx, to, []byte("a"))
		if err == nil {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("node %d never reached node %d: %v", from.identity.Node(), to, err)
		}
	}
}

func TestOneSuggestionJoinsAClusterWhoseEveryAddressChanged(t *testing.T) {
	const size = 4
	c := newCluster(t, size)
	actual := map[unit.NodeID]string{}
	for id, n := range c.plan.Nodes {
		actual[unit.NodeID(id)] = n.PeerAddr
	}
	// Each old address now belongs to another node of the cluster.
	stale := c.changed(func(nodes []plan.Node) []plan.Node { return append(nodes[1:], nodes[0]) })
	for _, n := range c.nodes {
		n.SetPlan(stale)
	}
	if _, err := c.nodes[1].Call(t.Context(), 2, []byte("a")); err == nil {
		t.Fatal("a node was taken for another")
	}
	c.nodes[0].SuggestAddresses(actual)
	for from, n := range c.nodes {
		callUntil(t, patience, n, unit.NodeID(from+1)%size)
	}
}

func TestAWrongSuggestionCutsNobodyOff(t *testing.T) {
	c := newCluster(t, 2)
	silent := listen()
	t.Cleanup(func() { _ = silent.Close() })
	c.nodes[0].SuggestAddresses(map[unit.NodeID]string{1: silent.Addr().String(), 7: "nonsense"})
	callUntil(t, handshakeTimeout/2, c.nodes[0], 1)
}

func TestANewAddressEndsTheWaitForTheOld(t *testing.T) {
	c := newCluster(t, 2)
	silent := listen()
	t.Cleanup(func() { _ = silent.Close() })
	c.nodes[0].SetPlan(c.changed(func(nodes []plan.Node) []plan.Node { nodes[1].PeerAddr = silent.Addr().String(); return nodes }))
	c.nodes[0].link(1).send(callParcel(kindCall, 0, []byte("a")))
	defer must(silent.Accept()).Close()
	c.nodes[0].SetPlan(c.plan)
	callUntil(t, handshakeTimeout/2, c.nodes[0], 1)
}

func TestAMovedNodeIsAlsoTriedOnItsOldPort(t *testing.T) {
	book := addressBook{nodes: []plan.Node{{PeerAddr: "192.0.2.1:7100"}}, suggested: map[unit.NodeID]string{0: "192.0.2.9:7200"}, suggestedAt: time.Now()}
	if got := book.of(0); !slices.Equal(got, []string{"192.0.2.1:7100", "192.0.2.9:7100", "192.0.2.9:7200"}) {
		t.Errorf("with a suggestion: %v", got)
	}
	book.suggestedAt = time.Now().Add(-2 * suggestionLife)
	if got := book.of(0); !slices.Equal(got, []string{"192.0.2.1:7100"}) {
		t.Errorf("after it has lapsed: %v", got)
	}
}

func TestAnotherReleaseIsNamedAsTheCause(t *testing.T) {
	const other = protocolFamily + "1"
	c := newCluster(t, 2)
	l := listen()
	t.Cleanup(func() { _ = l.Close() })

	old := c.identity(1).AcceptConfig()
	old.NextProtos = []string{other}
	go func() {
		if raw, err := l.Accept(); err == nil {
			_ = tls.Server(raw, old).Handshake()
		}
	}()
	if err := c.nodes[0].link(1).connect(t.Context(), l.Addr().String()); !errors.Is(err, ErrOtherRelease) {
		t.Errorf("dialling an old node: %v", err)
	}

	caller := c.identity(1).DialConfig(0)
	caller.NextProtos = []string{other}
	raw := must(net.Dial("tcp", l.Addr().String()))
	defer raw.Close()
	go func() { _ = tls.Client(raw, caller).Handshake() }()
	if err := c.nodes[0].welcomeAlone(must(l.Accept()), c.nodes[0].acceptConfig()); !errors.Is(err, ErrOtherRelease) {
		t.Errorf("called by an old node: %v", err)
	}
}

func TestOnlyAStewardMachineSuggestsAddressesToOthers(t *testing.T) {
	c := newCluster(t, 3)
	p := c.changed(func(nodes []plan.Node) []plan.Node { nodes[1].StewardMachine = true; return nodes })
	p.MachinesOnly = true
	c.nodes[2].SetPlan(p)
	for from, wanted := range []int{0, 1} {
		c.nodes[from].SuggestAddresses(map[unit.NodeID]string{0: p.Nodes[1].PeerAddr})
		callUntil(t, patience, c.nodes[from], 2) // It travels behind the suggestion.
		if taken := len(c.nodes[2].addresses.Load().suggested); taken != wanted {
			t.Errorf("%d addresses were taken from node %d", taken, from)
		}
	}
}
