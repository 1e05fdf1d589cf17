package loopback

import (
	"slices"
	"strings"
	"testing"

	"headroom/internal/core/plan"
)

func TestClustersGetSeparatePorts(t *testing.T) {
	seen := map[string]bool{}
	for range 4 {
		held, p := Claims{}, &plan.Plan{Nodes: make([]plan.Node, 100)}
		defer held.Release()
		if err := held.Fill(p); err != nil {
			t.Fatal(err)
		}
		for _, addr := range addresses(p) {
			if b, ok := blockOf(*addr); !ok || held[b] == nil || seen[*addr] {
				t.Fatalf("%s is outside the cluster's blocks, or was given twice", *addr)
			}
			seen[*addr] = true
		}
		if err := (Claims{}).TakeAll(p); err == nil {
			t.Fatal("a second cluster could claim the ports")
		}
	}
}

func TestAssignAddresses(t *testing.T) {
	remote := plan.Node{Name: "far", PeerAddr: "192.0.2.1:7100", APIAddr: "192.0.2.1:7101"}
	for _, old := range []*plan.Plan{nil, {Nodes: []plan.Node{remote}}} {
		err := AssignAddresses(old, &plan.Plan{Nodes: []plan.Node{remote, {Name: "bare"}}})
		if err == nil || !strings.Contains(err.Error(), "bare needs both") {
			t.Errorf("an edge without addresses among remote ones: got %v", err)
		}
	}

	first := &plan.Plan{Nodes: make([]plan.Node, 1)}
	next := &plan.Plan{Nodes: []plan.Node{remote, remote, {}}}
	for _, step := range [][2]*plan.Plan{{nil, first}, {first, next}} {
		Confine(step[0], step[1])
		if err := AssignAddresses(step[0], step[1]); err != nil {
			t.Fatal(err)
		}
	}
	var all []string
	for _, addr := range addresses(next) {
		all = append(all, *addr)
	}
	slices.Sort(all)
	if !IsLocal(next) || next.Nodes[0].APIAddr != first.Nodes[0].APIAddr || len(slices.Compact(all)) != 6 {
		t.Errorf("a local cluster must keep its addresses and stay local: %+v", next.Nodes)
	}
}
