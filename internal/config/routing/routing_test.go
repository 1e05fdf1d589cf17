package routing

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

const ring = `
max_ttl: 4h
wait: 200ms
classes: [{id: call}, {id: tv, up_to: 90%}]
nodes:
  - {id: olt-1, edge: true, region: north, peer: "10.0.0.1:7100"}
  - {id: olt-2, edge: yes, region: south}
  - {id: hub-a}
  - {id: hub-b}
  - {id: head-end}
circuits:
  - {id: A1, ends: [olt-1, hub-a], capacity: 10Gbps, ducts: [river]}
  - {id: B1, ends: [olt-1, hub-b], capacity: 10Gbps, metric: 5, ducts: []}
  - {id: A2, ends: [olt-2, hub-a], capacity: 10Gbps, ducts: river}
  - {id: B2, ends: [olt-2, hub-b], capacity: 10Gbps}
  - {id: HA, ends: [hub-a, head-end], capacity: 100Gbps}
  - {id: HB, ends: [hub-b, head-end], capacity: 100Gbps, up_to: {tv: 50%}}
services:
  - {id: vod, from: [hub-b, head-end]}
  - {id: upload, to: head-end}
  - {id: tv, from: [head-end], lineup: 4Gbps}
`

// route returns what a reader of the printed topology gets.
func route(t *testing.T, inv *topology.Inventory, down ...string) (*topology.Topology, []string) {
	t.Helper()
	r, err := Route(inv, down)
	if err != nil {
		t.Fatal(err)
	}
	var text bytes.Buffer
	if err := r.Topology.Write(&text); err != nil {
		t.Fatal(err)
	}
	net, err := topology.Parse("routed", text.Bytes())
	if err != nil {
		t.Fatalf("%v\n%s", err, &text)
	}
	return net, r.Warnings
}

func inventory(t testing.TB, text string) *topology.Inventory {
	t.Helper()
	inv, err := topology.ParseInventory("inventory.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return inv
}

// describe lists each path, and then each link that does not have its circuit's whole capacity.
func describe(inv *topology.Inventory, net *topology.Topology) string {
	var lines []string
	for _, e := range net.Edges {
		for _, p := range e.Paths {
			line := e.ID + " " + p.Name + ":"
			for _, l := range p.Links {
				line += " " + net.Links[l].ID
			}
			lines = append(lines, line)
		}
	}
	for i, l := range net.Links {
		if l.Capacity != inv.Circuits[i/2].Capacity {
			lines = append(lines, l.ID+" "+topology.FormatCapacity(l.Capacity))
		}
	}
	return "\n" + strings.Join(lines, "\n")
}

func TestRoutesReconverge(t *testing.T) {
	for _, c := range []struct{ down, want, warning string }{
		{want: `
olt-1 tv: A1/olt-1
olt-1 upload: A1/hub-a HA/head-end
olt-1 vod: HA/hub-a A1/olt-1
olt-2 tv: A2/olt-2 B2/olt-2
olt-2 upload: B2/hub-b A2/hub-a HB/head-end HA/head-end
olt-2 vod: B2/olt-2
HA/hub-a 96Gbps
HB/hub-b 96Gbps`},
		{down: "river", want: `
olt-1 tv: B1/olt-1
olt-1 upload: B1/hub-b HB/head-end
olt-1 vod: B1/olt-1
olt-2 tv: B2/olt-2
olt-2 upload: B2/hub-b HB/head-end
olt-2 vod: B2/olt-2
HB/hub-b 96Gbps`},
		{down: "hub-b A1", warning: `no circuits join service "vod" to olt-1`, want: `
olt-2 tv: A2/olt-2
olt-2 upload: A2/hub-a HA/head-end
olt-2 vod: HA/hub-a A2/olt-2
HA/hub-a 96Gbps`},
		{down: "HA", want: `
olt-1 tv: A1/olt-1
olt-1 upload: A1/hub-a A2/olt-2 B2/hub-b HB/head-end
olt-1 vod: B2/olt-2 A2/hub-a A1/olt-1
olt-2 tv: B2/olt-2
olt-2 upload: B2/hub-b HB/head-end
olt-2 vod: B2/olt-2
A2/hub-a 6Gbps
B2/olt-2 6Gbps
HB/hub-b 96Gbps`},
	} {
		t.Run("down "+c.down, func(t *testing.T) {
			inv := inventory(t, ring)
			net, warnings := route(t, inv, strings.Fields(c.down)...)
			if got := describe(inv, net); got != c.want {
				t.Errorf("got:%s\nwant:%s", got, c.want)
			}
			if all := strings.Join(warnings, "\n"); !strings.HasPrefix(all, c.warning) || c.warning == "" && all != "" {
				t.Errorf("the warnings are %q, want %q", all, c.warning)
			}
			if len(net.Links) != 12 || net.Wait == 0 || len(net.Classes) != 2 || net.Edges[0].Peer == "" || len(net.Links[11].UpTo) != 1 {
				t.Errorf("a link or a setting did not pass through: %+v", net)
			}
		})
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range []struct{ old, with, want string }{
		{"[olt-1, hub-a]", "[OLT-1, hub-a]", `line 12: ends names unknown node "OLT-1"; letter case matters`},
		{"[olt-1, hub-a]", "[olt-1]", "needs two ends"},
		{"[olt-1, hub-a]", "olt-1", "needs two ends"},
		{"[olt-1, hub-a]", "[olt-1, olt-1]", "twice"},
		{"metric: 5", "metric: 0", "not a whole number"},
		{"id: B2", "id: A2", `circuit id "A2" is repeated`},
		{"{id: hub-b}", "{id: hub-a}", `node id "hub-a" is repeated`},
		{"edge: true, ", "", "no edge: true"},
		{"to: head-end", "to: head-end, from: hub-a", "either from or to"},
		{"to: head-end", "to: head-end, lineup: 1G", "needs from"},
		{"lineup: 4Gbps", "lineup: 100Gbps", `fill link "HA/hub-a"`},
		{"  - {id: hub-a}", "  - {id: hub-a}\n  - {id: olt-3, edge: true, region: x}", `no circuits join service "vod" to olt-3`},
		{"id: B2", "id: " + strings.Repeat("x", 128), "shorten"},
	} {
		inv, err := topology.ParseInventory("inventory.yaml", []byte(strings.Replace(ring, c.old, c.with, 1)))
		if err == nil {
			_, err = Route(inv, nil)
		}
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.with, err, c.want)
		}
	}
	if _, err := Route(inventory(t, ring), []string{"River"}); err == nil {
		t.Error("an unknown name was taken as down")
	}
}

// The naive twin walks every simple path.
func TestEveryShortestBranchIsChargedAndNoOther(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		inv := &topology.Inventory{Islands: true}
		for i := range 7 {
			inv.Sites = append(inv.Sites, topology.Site{ID: fmt.Sprint("n", i), Edge: true})
			inv.Base.Edges = append(inv.Base.Edges, topology.Edge{ID: fmt.Sprint("n", i)})
		}
		for i := range 10 {
			ends := r.Perm(7)
			inv.Circuits = append(inv.Circuits, topology.Circuit{
				Link: topology.Link{ID: fmt.Sprint("c", i), Capacity: unit.Gbps}, Metric: topology.Metric(1 + r.IntN(3)),
				Ends: [2]topology.SiteID{topology.SiteID(ends[0]), topology.SiteID(ends[1])},
			})
		}
		inv.Services = []topology.Service{{ID: "s", Sites: []topology.SiteID{0, 1}, Outbound: true}}
		routed, err := Route(inv, []string{"c0"})
		if err != nil {
			t.Fatal(err)
		}
		for i, e := range routed.Topology.Edges {
			var got []unit.LinkID
			for _, p := range e.Paths {
				got = slices.Sorted(slices.Values(p.Links))
			}
			if want := walkEveryPath(inv, topology.SiteID(i)); !slices.Equal(got, want) {
				t.Fatalf("seed %d: %s has %v, want %v", seed, e.ID, got, want)
			}
		}
	}
}

func walkEveryPath(inv *topology.Inventory, start topology.SiteID) (links []unit.LinkID) {
	best := topology.Metric(1000)
	var walk func(seen []topology.SiteID, over []unit.LinkID, cost topology.Metric)
	walk = func(seen []topology.SiteID, over []unit.LinkID, cost topology.Metric) {
		at := seen[len(seen)-1]
		if at <= 1 && cost < best {
			best, links = cost, nil
		}
		if at <= 1 && cost == best {
			links = append(links, over...)
		}
		for i, c := range inv.Circuits {
			for side, to := range c.Ends {
				if i > 0 && c.Ends[1-side] == at && !slices.Contains(seen, to) {
					walk(append(seen, to), append(over, unit.LinkID(2*i+side)), cost+c.Metric)
				}
			}
		}
	}
	walk([]topology.SiteID{start}, nil, 0)
	slices.Sort(links)
	return slices.Compact(links)
}

const smallMap = `<?xml version="1.0" encoding="utf-8"?><graphml xmlns="http://graphml.graphdrawing.org/xmlns">
  <key attr.name="label" attr.type="string" for="graph" id="d0"/>
  <key attr.name="label" attr.type="string" for="node" id="d1"/>
  <key attr.name="LinkSpeedRaw" attr.type="double" for="edge" id="d2"/>
  <graph edgedefault="undirected"><data key="d0">Example</data>
    <node id="0"><data key="d1">São Tomé (old)</data></node>
    <node id="1"><data key="d1">None</data></node>
    <node id="2"><data key="d1">none</data></node>
    <node id="3"><data key="d1">?</data></node>
    <edge source="0" target="1"><data key="d2">2500000000.0</data></edge>
    <edge source="0" target="1"/>
    <edge source="1" target="1"/>
    <edge source="1" target="2"><data key="d2">1.55e8</data></edge>
  </graph></graphml>`

func TestAMapLoadsWithRepeatedLabelsLoopsAndIslands(t *testing.T) {
	if _, err := ParseGraphML("map", []byte(smallMap), 0); err == nil || !strings.Contains(err.Error(), "1 of 3 circuits state no speed") {
		t.Errorf("without a capacity: %v", err)
	}
	if _, err := ParseGraphML("map", []byte(strings.Replace(smallMap, `target="2"`, `target="9"`, 1)), unit.Gbps); err == nil {
		t.Error("a circuit to no node was read")
	}
	inv, err := ParseGraphML("map", []byte("\uFEFF"+smallMap), unit.Gbps)
	if err != nil {
		t.Fatal(err)
	}
	net, warnings := route(t, inv)
	const want = "Sao-Tome-old none.2: Sao-Tome-old--None.2/None Sao-Tome-old--None/None None--none.2/none.2\n"
	if got := describe(inv, net); !strings.Contains(got, want) || len(warnings) == 0 || net.Edges[3].ID != "3" {
		t.Errorf("got %s\nand warnings %q", got, warnings)
	}
	if got := []unit.Kbps{net.Links[0].Capacity, net.Links[2].Capacity, net.Links[4].Capacity}; !slices.Equal(got, []unit.Kbps{2500 * unit.Mbps, unit.Gbps, 155 * unit.Mbps}) {
		t.Errorf("the capacities are %v", got)
	}
}

// metro has rings of ten edges on hubs, and the hubs on two cores.
func metro(edges, services int) string {
	nodes, circuits := []string{"{id: core-0}", "{id: core-1}"}, []string{}
	join := func(a, b string) {
		circuits = append(circuits, fmt.Sprintf("{id: CKT-%d, ends: [%s, %s], capacity: 100Gbps}", len(circuits), a, b))
	}
	for i := range edges {
		name, hub := fmt.Sprint("olt-", i), fmt.Sprint("hub-", i/10)
		nodes = append(nodes, "{id: "+name+", edge: true}")
		if i%10 == 0 {
			nodes = append(nodes, "{id: "+hub+"}")
			join(hub, "core-0")
			join(hub, "core-1")
		} else {
			join(name, fmt.Sprint("olt-", i-1))
		}
		if i%10 == 0 || i%10 == 9 {
			join(name, hub)
		}
	}
	text := "max_ttl: 4h\nnodes:\n- " + strings.Join(nodes, "\n- ") + "\ncircuits:\n- " + strings.Join(circuits, "\n- ") + "\nservices:\n"
	for i := range services {
		text += fmt.Sprintf("- {id: s%d, from: [hub-%d]}\n", i, i%(edges/10))
	}
	return text
}

func BenchmarkRoute(b *testing.B) {
	for _, size := range [][2]int{{1000, 5}, {1000, 50}, {10_000, 5}} {
		b.Run(fmt.Sprintf("%d edges, %d services", size[0], size[1]), func(b *testing.B) {
			text := metro(size[0], size[1])
			for b.Loop() {
				r, err := Route(inventory(b, text), nil)
				if err == nil {
					err = r.Topology.Write(new(bytes.Buffer))
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
