package placement_test

import (
	"slices"
	"strings"
	"testing"

	"headroom/internal/config/placement"
)

func TestACircuitKeepsItsBooksWhenItsNodesAreRenamed(t *testing.T) {
	const trunk = "  - {id: T, ends: [hub, studio], capacity: 40Gbps}\nservices:"
	first := strings.NewReplacer("{id: hub}", "{id: hub}, {id: studio}", "services:", trunk, "from: [hub]", "from: [studio]").Replace(ringInventory)
	for name, c := range map[string]struct{ edits, want []string }{
		"one end":            {[]string{"hub", "pop"}, []string{"T/pop", "T/studio"}},
		"both ends":          {[]string{"hub", "pop", "studio", "dc"}, []string{"T/pop", "T/dc"}},
		"in the other order": {[]string{"[hub, studio]", "[studio, pop]", "hub", "pop"}, []string{"T/pop", "T/studio"}},
		"with the circuit":   {[]string{"id: T,", "id: U, was: T,", "hub", "pop"}, []string{"U/pop", "U/studio"}},
	} {
		t.Run(name, func(t *testing.T) {
			old, file := placement.Found(routed(t, first), "test"), routed(t, strings.NewReplacer(c.edits...).Replace(first))
			next, _, err := placement.Change(old, file, dusk)
			if err != nil {
				t.Fatal(err)
			}
			for i, was := range []string{"T/hub", "T/studio"} {
				if id, _ := placement.LinkNamed(old, was); next.Links[id].Name != c.want[i] || len(next.Links) != len(old.Links) {
					t.Errorf("the books of %s are now those of %q, among %d links", was, next.Links[id].Name, len(next.Links))
				}
			}
			if _, diff, err := placement.Change(next, file, dusk); err != nil || len(diff) > 0 {
				t.Errorf("a repeat gives %v, %v", diff, err)
			}
		})
	}
}

// The path of a line-up is only its last circuit, which is sound here.
func TestALineupThatIsCutUpstreamIsDown(t *testing.T) {
	whole := placement.Found(routed(t, `
max_ttl: 1h
nodes: [{id: a, edge: true}, {id: b, edge: true}, {id: hub}, {id: studio}]
circuits:
  - {id: A, ends: [a, hub], capacity: 10Gbps}
  - {id: B, ends: [b, studio], capacity: 10Gbps}
  - {id: T, ends: [hub, studio], capacity: 10Gbps}
services: [{id: tv, from: [studio], lineup: 1Gbps}]
`), "test")
	cut := ordered(t, whole, dusk, placement.OutageOrder{Name: "T"})
	if got := placement.Isolated(cut); !slices.Equal(got, []string{"a"}) {
		t.Errorf("the edges with a path that is down are %v", got)
	}
	mended := ordered(t, cut, dusk+1, placement.OutageOrder{Name: "T", End: true})
	if got := mended.Nodes[0].Paths[0].Links; !slices.Equal(got, whole.Nodes[0].Paths[0].Links) {
		t.Errorf("after the repair the path is %v", got)
	}
}

func TestAnAlarmClearsUnderTheNameThatItFiredWith(t *testing.T) {
	alarm := placement.OutageOrder{Name: "A", Alarm: "LossOfLight/1"}
	cut := ordered(t, placement.Found(routed(t, ringInventory), "test"), dusk, alarm)
	renamed, _, err := placement.Change(cut, routed(t, strings.Replace(ringInventory, "id: A,", "id: Z, was: A,", 1)), dusk)
	if err != nil {
		t.Fatal(err)
	}
	alarm.End = true
	if left := placement.Outages(ordered(t, renamed, dusk+1, alarm)); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}
