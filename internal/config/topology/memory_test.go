package topology

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A hop takes 4 bytes in a topology, and over 32 in the file's tree.
func TestATopologyDoesNotKeepItsFilesTree(t *testing.T) {
	const edges, paths, hops = 50, 40, 60
	var text strings.Builder
	var route []string
	text.WriteString("max_ttl: 1h\nlinks:\n")
	for i := range hops {
		route = append(route, fmt.Sprint("l", i))
		fmt.Fprintf(&text, "- {id: l%d, capacity: 1Gbps}\n", i)
	}
	text.WriteString("edges:\n")
	for i := range edges {
		fmt.Fprintf(&text, "- id: e%d\n  peer: 10.0.0.%[1]d:7100\n  paths:\n", i+1)
		for p := range paths {
			fmt.Fprintf(&text, "    p%d: [%s]\n", p, strings.Join(route, ", "))
		}
	}
	before := liveHeap()
	network, err := Parse("test", []byte(text.String()))
	if err != nil {
		t.Fatal(err)
	}
	if each := (liveHeap() - before) / (edges * paths * hops); each > 16 {
		t.Errorf("%d bytes are kept for each hop", each)
	}
	runtime.KeepAlive(network)
}
