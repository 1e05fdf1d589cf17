package routing

import (
	"strings"
	"testing"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

func TestDownTakesOutOneThingOnly(t *testing.T) {
	plain, clashing := inventory(t, ring), inventory(t, strings.ReplaceAll(ring, "river", "hub-b"))
	if _, err := Route(clashing, []string{"hub-b"}); err == nil || !strings.Contains(err.Error(), `["node:hub-b" "duct:hub-b"]`) {
		t.Errorf("a name of two things gives %v", err)
	}
	for name, meant := range map[string]string{"duct:hub-b": "river", "node:hub-b": "hub-b", "circuit:B1": "B1"} {
		got, _ := route(t, clashing, name)
		want, _ := route(t, plain, meant)
		if describe(clashing, got) != describe(plain, want) {
			t.Errorf("with %s down: %s\nwant %s", name, describe(clashing, got), describe(plain, want))
		}
	}
}

func TestDuctsWithoutBracketsAreNotTakenForOne(t *testing.T) {
	text := strings.Replace(ring, "{id: B2, ends: [olt-2, hub-b], capacity: 10Gbps}", "id: B2\n    ends: [olt-2, hub-b]\n    capacity: 10Gbps\n    ducts: river, bridge", 1)
	for _, ducts := range []string{"river, bridge", "river; bridge", "river|bridge", "river / bridge", "river + bridge", "river & bridge", "[river; bridge]"} {
		if _, err := topology.ParseInventory("inventory.yaml", []byte(strings.Replace(text, "river, bridge", ducts, 1))); err == nil || !strings.Contains(err.Error(), "one duct or several") {
			t.Errorf("%s gives %v", ducts, err)
		}
	}
	if inv := inventory(t, strings.Replace(text, "river, bridge", `["river, bridge"]`, 1)); len(inv.Circuits[3].Ducts) != 1 {
		t.Errorf("a name with a comma gives %q", inv.Circuits[3].Ducts)
	}
}

func editedMap(pairs ...string) (*topology.Inventory, error) {
	return ParseGraphML("map", []byte(strings.NewReplacer(pairs...).Replace(smallMap)), 10*unit.Gbps)
}

func TestEveryKeyOfANameIsRead(t *testing.T) {
	inv, err := editedMap(
		"<graph ", `<key attr.name="LinkSpeedRaw" attr.type="long" for="edge" id="d3"/><key attr.name="metric" id="d4"/><key attr.name="metric" id="d5"/><graph `,
		`<data key="d2">1.55e8</data>`, `<data key="d3">155000000</data><data key="d5">100.0</data>`)
	if err != nil || inv.Circuits[2].Capacity != 155*unit.Mbps || inv.Circuits[2].Metric != 100 {
		t.Errorf("got %+v, %v", inv, err)
	}
}

func TestWhatAMapStatesIsUsedOrRefused(t *testing.T) {
	for _, c := range []struct {
		want  string
		edits []string
	}{
		{"is directed", []string{"undirected", "directed"}},
		{"is directed", []string{`target="2"`, `target="2" directed="true"`}},
		{"no LinkSpeedUnits", []string{"LinkSpeedRaw", "LinkSpeed"}},
		{"not a number of bits", []string{"1.55e8", "0"}},
	} {
		if _, err := editedMap(c.edits...); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %q", c.edits, err, c.want)
		}
	}
}
