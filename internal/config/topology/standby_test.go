package topology

import (
	"strings"
	"testing"
)

func TestMistakesInAStandbyAreNamed(t *testing.T) {
	const head = "max_ttl: 1h\nlinks: [{id: l, capacity: 1Gbps}]\nedges:\n  - id: a\n    peer: 10.0.0.7:7100\n    standby: "
	for standby, want := range map[string]string{
		"ab":                              "a mapping such as {id: ab, peer:",
		"true":                            "a mapping such as {id: ab, peer:",
		"[{id: ab}, {id: ac}]":            "an edge has one standby",
		"{peer: '10.0.0.8:7100'}":         "id",
		"{id: A}":                         `standby id "A" is repeated; it is first on line 4`,
		"{id: a/b}":                       "must be ASCII letters",
		"{id: ab, peer: '10.0.0.7:7100'}": "is repeated",
		"{id: ab, api: nowhere}":          "must be host:port",
		"{id: ab, region: south}":         "region",
	} {
		if _, err := Parse("t.yaml", []byte(head+standby)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("standby: %s gives %v, want %q", standby, err, want)
		}
	}
	if parsed, err := Parse("t.yaml", []byte(head)); err != nil || parsed.Edges[0].Standby != nil {
		t.Errorf("an empty key gives %v", err)
	}
}

func TestAnInventoryGivesOnlyAnEdgeAStandby(t *testing.T) {
	const text = `
max_ttl: 1h
nodes: [{id: olt, edge: true, standby: {id: olt-b}}, {id: hub}]
circuits: [{id: c, ends: [olt, hub], capacity: 1Gbps}]
services: [{id: tv, from: hub}]`
	if inventory, err := ParseInventory("i.yaml", []byte(text)); err != nil || inventory.Base.Node(1).ID != "olt-b" {
		t.Errorf("got %+v, %v", inventory, err)
	}
	_, err := ParseInventory("i.yaml", []byte(strings.Replace(text, "{id: hub}", "{id: hub, standby: {id: hub-b}}", 1)))
	if err == nil || !strings.Contains(err.Error(), `node "hub" has a standby, but no edge: true`) {
		t.Errorf("got %v", err)
	}
}
