package daemon

import (
	"log/slog"
	"testing"

	"headroom/internal/core/plan"
)

func TestTwoListenersCanExchangeTheirPorts(t *testing.T) {
	var pair [2]*listener
	var at [2]string
	for i := range pair {
		l, err := listen("", "127.0.0.1:0", slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer l.close()
		pair[i], at[i] = l, l.Addr().String()
	}
	p := &plan.Plan{Nodes: []plan.Node{{PeerAddr: at[0], APIAddr: at[1]}}}
	for range 3 {
		at[0], at[1] = at[1], at[0]
		for i, l := range pair {
			l.makeWay(at[i], addressesBeside(p, 0))
		}
		for i, l := range pair {
			if err := l.follow(at[i]); err != nil || len(l.sockets) != 1 || l.sockets[0].Addr().String() != at[i] {
				t.Fatalf("it has %d sockets, and wants %s: %v", len(l.sockets), at[i], err)
			}
		}
	}
}
