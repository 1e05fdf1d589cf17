package topology

import (
	"bytes"
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestARepeatedKeyIsReportedInAMergeToo(t *testing.T) {
	for _, link := range []string{"<<: {capacity: 100G}\n    <<: {capacity: 1G}", "<<: {capacity: 100G, capacity: 1G}"} {
		_, err := Parse("t.yaml", []byte("max_ttl: 1h\nedges: [{id: e}]\nlinks:\n  - id: a\n    "+link))
		if err == nil || !strings.Contains(err.Error(), "is repeated") {
			t.Errorf("%q gives %v", link, err)
		}
	}
}

func TestAListWithoutCommasIsRefusedCheaply(t *testing.T) {
	for _, entry := range []string{`"a" `, `'a'`, "*a ", "!a ", "&a "} {
		data := []byte("edges:\n- [" + strings.Repeat(entry, 1<<20) + "]")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Parse("t.yaml", data)
		runtime.ReadMemStats(&after)
		if spent := (after.TotalAlloc - before.TotalAlloc) >> 20; err == nil || spent > 100 {
			t.Errorf("%s gives %.200v for %d MiB", entry, err, spent)
		}
	}
}

func TestWhatIsWrittenCanBeRead(t *testing.T) {
	for name, change := range map[string]func(*Topology){
		"a label like a directive": func(net *Topology) { net.Links[0].Labels = []plan.Label{{Key: "note", Value: "%TAG ! x"}} },
		"an edge past YAML's limit": func(net *Topology) {
			var route []unit.LinkID
			for i := range MaxPathLinks - 1 {
				net.Links, route = append(net.Links, Link{ID: fmt.Sprint("l", i), Capacity: unit.Gbps}), append(route, unit.LinkID(i+1))
			}
			for i := range MaxEntryValues / len(route) {
				net.Edges[0].Paths = append(net.Edges[0].Paths, Path{Name: fmt.Sprintf("p%05d", i), Links: route})
			}
		},
	} {
		net, err := Parse("t.yaml", []byte("max_ttl: 1h\nlinks: [{id: a, capacity: 1G}]\nedges: [{id: e}]"))
		if err != nil {
			t.Fatal(err)
		}
		change(net)
		var text bytes.Buffer
		if err := net.Write(&text); err != nil {
			t.Fatal(err)
		}
		if back, err := Parse("printed", text.Bytes()); err != nil || !reflect.DeepEqual(back.Links, net.Links) || len(back.Edges[0].Paths) != len(net.Edges[0].Paths) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAKeyOverridesAMergedOneInAnyCaseUnlessItIsAName(t *testing.T) {
	net, err := Parse("t.yaml", []byte(`max_ttl: 1h
links: [&a {id: a, capacity: 1G}, &b {<<: *a, id: b, Capacity: 2G}, {<<: [*b, *a], ID: c}]
edges: [{id: e, paths: {<<: {tv: [a]}, TV: [b]}}]`))
	if err != nil || net.Links[1].Capacity != 2*unit.Gbps || net.Links[2].Capacity != 2*unit.Gbps || len(net.Edges[0].Paths) != 2 {
		t.Errorf("got %+v, %v", net, err)
	}
}

func TestAnAPIAtAPeerPortIsRefused(t *testing.T) {
	for api, refused := range map[string]bool{"10.0.0.1:7100": true, "10.0.0.2:7101": true, "0.0.0.0:7100": true, "0.0.0.0:7101": false, "10.0.1.1:7100": false} {
		_, err := Parse("t.yaml", fmt.Appendf(nil, "max_ttl: 1h\nlinks: [{id: a, capacity: 1G}]\nedges: [{id: e, peer: '10.0.0.1:7100', api: %q}, {id: f, peer: '10.0.0.2:7101'}]", api))
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), api) {
			t.Errorf("%s gives %v", api, err)
		}
	}
}

func TestAnAPIAtThePeerPortIsRefusedUnderAnyName(t *testing.T) {
	for edges, refused := range map[string]bool{
		"{id: e, peer: '127.0.0.1:7100', api: 'localhost:7100'}":                                  true,
		"{id: e, peer: 'e.example:7100', api: '10.0.0.1:7100'}":                                   true,
		"{id: e, peer: '10.0.0.1:7100', api: 'e.example:7100'}":                                   true,
		"{id: e, peer: 'e.example:7100', api: 'api.example:7100'}":                                true,
		"{id: e, peer: '127.0.0.1:7100', api: 'localhost:7101'}, {id: f, peer: '127.0.0.1:7101'}": true,
		"{id: e, peer: '127.0.0.1:7100'}, {id: f, peer: 'localhost:7100'}":                        true,
		"{id: e, peer: 'e.example:7100', api: 'e.example:7101'}, {id: f, peer: 'f.example:7101'}": false,
	} {
		_, err := Parse("t.yaml", []byte("max_ttl: 1h\nlinks: [{id: a, capacity: 1G}]\nedges: ["+edges+"]"))
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "peer address") {
			t.Errorf("%s gives %v", edges, err)
		}
	}
}
