package placement_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const ringInventory = `
max_ttl: 1h
nodes: [{id: a, edge: true}, {id: b, edge: true}, {id: c, edge: true}, {id: hub}]
circuits:
  - {id: A, ends: [a, hub], capacity: 10Gbps, ducts: [river]}
  - {id: B, ends: [b, hub], capacity: 10Gbps}
  - {id: C, ends: [c, hub], capacity: 10Gbps}
  - {id: AB, ends: [a, b], capacity: 5Gbps, metric: 3}
  - {id: BC, ends: [b, c], capacity: 5Gbps, metric: 3}
  - {id: CA, ends: [c, a], capacity: 5Gbps, metric: 9}
services: [{id: vod, from: [hub]}, {id: tv, from: [hub], lineup: 1Gbps}]
`

var dusk = unit.TimeOf(time.Date(2030, 5, 1, 20, 0, 0, 0, time.UTC))

func routed(t *testing.T, inventory string) *topology.Topology {
	t.Helper()
	network, err := routing.Parse("inventory", []byte(inventory))
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func ordered(t *testing.T, p *plan.Plan, at unit.Time, o placement.OutageOrder) *plan.Plan {
	t.Helper()
	next, refused, err := placement.OrderOutages(p, []placement.OutageOrder{o}, "noc", at)
	if err != nil || len(refused) > 0 {
		t.Fatal(err, refused)
	}
	return next
}

// The circuits C, BC and CA stay, so every edge can always be reached.
func TestPathsDependOnlyOnWhatIsDown(t *testing.T) {
	inv, _ := topology.ParseInventory("inventory", []byte(ringInventory))
	p, random := placement.Found(routed(t, ringInventory), "test"), rand.New(rand.NewPCG(1, 2))
	var down []string
	for step := range 300 {
		name := []string{"A", "B", "AB", "river"}[random.IntN(4)]
		ends := slices.Contains(down, name)
		if down = append(down, name); ends {
			down = slices.DeleteFunc(down, func(other string) bool { return other == name })
		}
		next := ordered(t, p, dusk+unit.Time(step), placement.OutageOrder{Name: name, End: ends})
		next.History = append(slices.Clip(next.History), plan.Deed{Version: next.Version})
		want, _ := routing.Route(inv, down)
		if got := placement.Topology(next); !reflect.DeepEqual(got.Edges, want.Topology.Edges) || !reflect.DeepEqual(got.Links, want.Topology.Links) {
			t.Fatalf("with %v down, got %+v and not %+v", down, got, want.Topology)
		}

		change := p.ChangeTo(next)
		if change.Head.Inventory != nil || len(change.Head.History) != 1 || len(next.History) > plan.MostDeeds || next.OutlineFor(0).Inventory != nil {
			t.Fatalf("edges are given more than has changed: %+v", change.Head)
		}
		if p, _ = p.Apply(&change, 0); p == nil || !bytes.Equal(codec.Marshal(p), codec.Marshal(next)) {
			t.Fatalf("the change does not give version %d", next.Version)
		}
	}
}

func TestTheScheduleForeseesAStartAndAnEndOnceReservationsCanReachThem(t *testing.T) {
	from, until := dusk.Add(6*time.Hour), dusk.Add(8*time.Hour)
	p := ordered(t, placement.Found(routed(t, ringInventory), "test"), dusk, placement.OutageOrder{Name: "river", From: from, Until: until})
	var story []string
	for due, ever := placement.NextAdvance(p); ever; due, ever = placement.NextAdvance(p) {
		p, _ = placement.Advance(p, due)
		line := due.Std().Format(time.TimeOnly)
		for _, l := range p.Links {
			if l.Out {
				line += " out:" + l.Name
			} else if l.Forecast != nil && l.Capacity > 0 {
				line += " " + p.ShownName(&l)
			}
		}
		story = append(story, line)
	}
	want := []string{
		"00:50:00 AB/a B/b", "02:00:00 out:A/a out:A/hub AB/a B/b", "02:00:03 out:A/a out:A/hub",
		"02:50:00 out:A/a out:A/hub A/a", "04:00:00 A/a", "04:00:03",
	}
	if !slices.Equal(story, want) || len(p.Outages) > 0 {
		t.Errorf("got %q, and %v is left", story, p.Outages)
	}
}

func TestAnOutageOutlastsAnInventoryThatLacksItsDuct(t *testing.T) {
	cut := ordered(t, placement.Found(routed(t, ringInventory), "test"), dusk, placement.OutageOrder{Name: "river"})
	renamed := routed(t, strings.Replace(ringInventory, "river", "stream", 1))
	without, _, err := placement.Change(cut, renamed, dusk)
	if err != nil || !strings.Contains(strings.Join(placement.Hazards(cut, without, renamed), ""), "no longer has duct river") {
		t.Fatalf("there is no warning: %v", err)
	}
	back, _, err := placement.Change(without, routed(t, ringInventory), dusk)
	if err != nil || !reflect.DeepEqual(back.Nodes[0].Paths, cut.Nodes[0].Paths) {
		t.Errorf("the outage is lost: %v", err)
	}
	drained, err := placement.Survey{}.Drain(back, 1, dusk)
	if err != nil || !reflect.DeepEqual(drained.Nodes[0].Paths, cut.Nodes[0].Paths) || len(drained.Nodes[1].Paths) > 0 {
		t.Errorf("retiring the edge on the way round has changed the paths: %v", err)
	}
}

func TestAnOutageThatCouldNotBeRoutedIsRefusedWhenItIsPlanned(t *testing.T) {
	var parallel strings.Builder
	for i := range topology.MaxPathLinks {
		fmt.Fprintf(&parallel, "  - {id: P%d, ends: [a, hub], capacity: 1Gbps, metric: 4}\n", i)
	}
	p := placement.Found(routed(t, strings.Replace(ringInventory, "services:", parallel.String()+"services:", 1)), "test")
	_, _, err := placement.OrderOutages(p, []placement.OutageOrder{{Name: "river", From: dusk.Add(48 * time.Hour)}}, "noc", dusk)
	if err == nil || !strings.Contains(err.Error(), "equal-cost branches") {
		t.Errorf("got %v", err)
	}
}

// The river cuts x off, whose reservations then stay on K, and sends y's onto K.
func TestAForecastCountsAPathThatWillBeStrandedOnItsLink(t *testing.T) {
	p := ordered(t, placement.Found(routed(t, `
max_ttl: 1h
nodes: [{id: x, edge: true}, {id: y, edge: true}, {id: hub}, {id: head}]
circuits:
  - {id: X, ends: [x, hub], capacity: 10Gbps, ducts: [river]}
  - {id: Y, ends: [y, head], capacity: 10Gbps, ducts: [river]}
  - {id: Y2, ends: [y, hub], capacity: 10Gbps}
  - {id: K, ends: [hub, head], capacity: 10Gbps}
services: [{id: vod, from: [head]}]
`), "test"), dusk, placement.OutageOrder{Name: "river", From: dusk.Add(time.Minute)})
	for _, n := range p.Nodes {
		if !slices.ContainsFunc(n.Paths[0].Ahead, func(id unit.LinkID) bool { return p.ShownName(&p.Links[id]) == "K/hub" }) {
			t.Errorf("the forecast of K/hub leaves out %s", n.Name)
		}
	}
}

// The planned outage could be routed when it was ordered. After the cut, it gives a's path too many branches.
func TestAPathWithTooManyBranchesDoesNotStopTheSchedule(t *testing.T) {
	var parallel strings.Builder
	for i := range topology.MaxPathLinks + 1 {
		fmt.Fprintf(&parallel, "  - {id: P%d, ends: [a, hub], capacity: 1Gbps, metric: 5}\n", i)
	}
	p, from := placement.Found(routed(t, strings.Replace(ringInventory, "services:", parallel.String()+"services:", 1)), "test"), dusk.Add(time.Hour)
	p = ordered(t, p, dusk, placement.OutageOrder{Name: "river", From: from})
	p, err := placement.Advance(ordered(t, p, dusk, placement.OutageOrder{Name: "AB"}), from)
	if err != nil {
		t.Fatal(err)
	}
	if got := placement.Isolated(ordered(t, p, from, placement.OutageOrder{Name: "C"})); !slices.Equal(got, []string{"a"}) {
		t.Errorf("the edges with a path that is down are %v", got)
	}
}

func TestAForecastInheritsNoDeputiesWithItsNumber(t *testing.T) {
	p := placement.Found(routed(t, ringInventory), "test")
	for id := range p.Stewards {
		p.Links = append(p.Links, plan.Link{Steward: unit.StewardID(id), Reuses: 1, Blocks: []plan.Block{{Steward: unit.StewardID(id + 1)}}})
	}
	next := ordered(t, p, dusk, placement.OutageOrder{Name: "river", From: dusk.Add(time.Minute)})
	forecasts := slices.DeleteFunc(slices.Clone(next.Links), func(l plan.Link) bool { return l.Forecast == nil })
	if len(forecasts) == 0 || slices.ContainsFunc(forecasts, func(l plan.Link) bool { return len(l.Blocks) > 0 }) {
		t.Errorf("the forecasts are %+v", forecasts)
	}
}
