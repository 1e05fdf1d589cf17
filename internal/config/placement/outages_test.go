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

// A forecast comes max_ttl and ten minutes before its time, and goes three seconds after it.
func TestTheScheduleBeginsAndEndsAPlannedOutage(t *testing.T) {
	from, until := dusk.Add(6*time.Hour), dusk.Add(8*time.Hour)
	p := ordered(t, placement.Found(routed(t, ringInventory), "test"), dusk, placement.OutageOrder{Name: "river", From: from, Until: until})
	story := []string{outIn(p)}
	for due, ever := placement.NextAdvance(p); ever; due, ever = placement.NextAdvance(p) {
		p, _ = placement.Advance(p, due)
		story = append(story, due.Std().Format(time.TimeOnly), outIn(p))
	}
	if want := []string{"", "00:50:00", "", "02:00:00", "A/a A/hub", "02:00:03", "A/a A/hub", "02:50:00", "A/a A/hub", "04:00:00", "", "04:00:03", ""}; !slices.Equal(story, want) || len(p.Outages) > 0 {
		t.Errorf("got %q, and %v is left", story, p.Outages)
	}
}

func outIn(p *plan.Plan) string {
	var names []string
	for _, l := range p.Links {
		if l.Out {
			names = append(names, l.Name)
		}
	}
	return strings.Join(names, " ")
}

func TestACircuitIsOutWhileEitherOfItsLinksIsDeclaredDown(t *testing.T) {
	p := placement.Found(routed(t, ringInventory), "test")
	for i, step := range []struct {
		order placement.OutageOrder
		out   string
	}{
		{placement.OutageOrder{Link: "A/a"}, "A/a A/hub"},
		{placement.OutageOrder{Link: "A/hub"}, "A/a A/hub"},
		{placement.OutageOrder{Link: "A/a", End: true}, "A/a A/hub"},
		{placement.OutageOrder{Name: "A"}, "A/a A/hub"},
		{placement.OutageOrder{Link: "A/hub", End: true}, "A/a A/hub"},
		{placement.OutageOrder{Link: "A/a"}, "A/a A/hub"},
		{placement.OutageOrder{Name: "A", End: true}, ""},
	} {
		step.order.Declared = dusk + unit.Time(i)
		if p = ordered(t, p, dusk+unit.Time(i), step.order); outIn(p) != step.out {
			t.Fatalf("after step %d, %q is out", i, outIn(p))
		}
	}
}

// The copy is made well after the word, so a link-up can come between the two.
func TestOnlyALaterWordEndsADeclaredOutage(t *testing.T) {
	down := dusk - 10
	cut := ordered(t, placement.Found(routed(t, ringInventory), "test"), dusk, placement.OutageOrder{Link: "A/a", Declared: down})
	for word, ends := range map[unit.Time]bool{0: false, down - 1: false, down + 1: true} {
		if next := ordered(t, cut, dusk+1, placement.OutageOrder{Link: "A/a", End: true, Declared: word}); (len(next.Outages) == 0) != ends {
			t.Errorf("a word from %d leaves %v", word, next.Outages)
		}
	}
}

func TestADeclaredOutageFollowsItsLinksName(t *testing.T) {
	cut := ordered(t, placement.Found(routed(t, ringInventory), "test"), dusk, placement.OutageOrder{Link: "A/a"})
	renamed, _, err := placement.Change(cut, routed(t, strings.Replace(ringInventory, "id: A,", "id: Z, was: A,", 1)), dusk)
	if err != nil || outIn(renamed) != "Z/a Z/hub" {
		t.Fatalf("the outage is lost: %v", err)
	}
	if mended := ordered(t, renamed, dusk, placement.OutageOrder{Link: "Z/a", End: true, Declared: dusk + 1}); len(mended.Outages) > 0 {
		t.Errorf("link-up leaves %v", mended.Outages)
	}
}

func TestAnInventoryThatTakesACircuitOutOfACutDuctAsksFirst(t *testing.T) {
	cut := ordered(t, placement.Found(routed(t, ringInventory), "test"), dusk, placement.OutageOrder{Name: "river"})
	moved := routed(t, strings.NewReplacer(", ducts: [river]", "", "metric: 9", "metric: 9, ducts: [river]").Replace(ringInventory))
	next, _, err := placement.Change(cut, moved, dusk)
	if err != nil || !strings.Contains(strings.Join(placement.Hazards(cut, next, moved), ""), "puts A/a, A/hub back in service") {
		t.Errorf("there is no warning: %v", err)
	}
}

func TestAnInventoryNeedsAFinishedUpgrade(t *testing.T) {
	network := routed(t, ringInventory)
	plain := *network
	plain.Inventory = nil
	old := placement.Found(&plain, "test")
	old.Features = plan.GrowthFeatures - 1
	if _, _, err := placement.Change(old, network, dusk); err == nil || !strings.Contains(err.Error(), "finish-upgrade") {
		t.Errorf("got %v", err)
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

// A stolen key can date a plan, and so can clocks that were all wrong alike.
func TestOutagesGoOnAfterAPlanThatWasRoutedInTheFuture(t *testing.T) {
	p := ordered(t, placement.Found(routed(t, ringInventory), "test"), dusk.Add(1000*time.Hour), placement.OutageOrder{Name: "A"})
	p = ordered(t, p, dusk, placement.OutageOrder{Name: "B", From: dusk.Add(time.Hour), Until: dusk.Add(2 * time.Hour)})
	foreseen, _ := placement.Advance(p, dusk.Add(time.Hour-time.Second))
	if due, _ := placement.NextAdvance(foreseen); due != dusk.Add(time.Hour) {
		t.Errorf("the planned outage is due at %v", due.Std())
	}
	if id, _ := placement.LinkNamed(p, "A/a"); !p.IsOut(id) {
		t.Error("the outage that was in force has been put off")
	}
}
