package peer

import (
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestEachReleaseSpeaksItsOwnVersionAndTheOneBefore(t *testing.T) {
	c := newCluster(t, 0)
	var nodes []*Transport
	listeners := []net.Listener{listen(), listen(), listen(), listen()}
	for _, l := range listeners {
		c.plan.Nodes = append(c.plan.Nodes, plan.Node{PeerAddr: l.Addr().String()})
	}
	c.plan.Features = 7
	for i, supported := range []plan.Features{7, 8, 9, 9} {
		n := must(New(Config{Identity: c.identity(unit.NodeID(i)), Plan: c.plan, Log: slog.New(slog.DiscardHandler)}))
		n.supported = supported
		n.Start(listeners[i], &testNode{hangUps: make(chan unit.NodeID, 16)})
		t.Cleanup(n.Close)
		nodes = append(nodes, n)
	}
	for _, pair := range []struct {
		from, to unit.NodeID
		agreed   string
	}{{0, 1, "7"}, {2, 1, "8"}, {2, 3, "9"}, {0, 2, ""}, {3, 0, ""}} {
		switch err := nodes[pair.from].Greet(t.Context(), pair.to); {
		case pair.agreed == "" && errors.Is(err, ErrOtherRelease):
		case err != nil:
			t.Errorf("%+v: %v", pair, err)
		default:
			l := nodes[pair.from].link(pair.to)
			l.mu.Lock()
			if got := l.conns[0].tls.ConnectionState().NegotiatedProtocol; got != protocolFamily+pair.agreed {
				t.Errorf("%+v agreed on %q", pair, got)
			}
			l.mu.Unlock()
		}
	}
}

// twoReleases starts node 0 on this release and node 1 on an older one, under a plan of the given feature version.
func twoReleases(t *testing.T, features, olderSupports plan.Features) (c *testCluster, newer *testNode, older *Transport) {
	t.Helper()
	c = newCluster(t, 0)
	listeners := []net.Listener{listen(), listen()}
	for _, l := range listeners {
		c.plan.Nodes = append(c.plan.Nodes, plan.Node{PeerAddr: l.Addr().String()})
	}
	c.plan.Features = features
	newer = c.start(0, c.plan, listeners[0])
	older = must(New(Config{Identity: c.identity(1), Plan: c.plan, Log: slog.New(slog.DiscardHandler)}))
	older.supported = olderSupports
	older.Start(listeners[1], &testNode{hangUps: make(chan unit.NodeID, 16)})
	t.Cleanup(older.Close)
	return c, newer, older
}

func TestAReleaseBelowThePlansFeatureVersionIsShutOut(t *testing.T) {
	c, newer, older := twoReleases(t, plan.SupportedFeatures-1, plan.SupportedFeatures-1)
	if err := newer.Greet(t.Context(), 1); err != nil {
		t.Fatal(err)
	}

	newer.SetPlan(&plan.Plan{Nodes: c.plan.Nodes, Features: plan.SupportedFeatures})
	if newer.link(1).connections() > 0 {
		t.Error("its connection outlasts the upgrade")
	}
	if err := newer.link(1).connect(t.Context(), c.plan.Nodes[1].PeerAddr); !errors.Is(err, ErrOtherRelease) {
		t.Errorf("calling it gives %v", err)
	}
	if err := older.link(0).connect(t.Context(), c.plan.Nodes[0].PeerAddr); !errors.Is(err, ErrOtherRelease) {
		t.Errorf("its call gives %v", err)
	}
}

func TestAConvertedClusterShutsOutTheReleaseBefore(t *testing.T) {
	_, newer, _ := twoReleases(t, plan.BaseFeatures-1, plan.BaseFeatures)
	if err := newer.Greet(t.Context(), 1); !errors.Is(err, ErrOtherRelease) || !strings.Contains(err.Error(), "cert issue") {
		t.Errorf("calling it gives %v", err)
	}
}
