package topology

import (
	"strings"
	"testing"
)

func inRegions(regions ...string) *Topology {
	t := &Topology{}
	for i, region := range regions {
		t.Edges = append(t.Edges, Edge{ID: string(rune('a' + i)), Region: region})
	}
	return t
}

func TestASecondSpellingMakesNoNewRegion(t *testing.T) {
	for _, alike := range [][]string{
		{"west", "West"}, {"north-west", "North West"}, {"north_west", "northwest"}, {"north-west", "north\u2013west"},
		{"zone-1", "zone01"}, {"Z\u00fcrich", "Zu\u0308rich"}, {"Z\u00fcrich", "zurich"}, {"west", "\uff57est"}, {"west", "west,"},
	} {
		if err := inRegions(alike...).CheckNewNames(nil); err == nil || !strings.Contains(err.Error(), alike[1]) {
			t.Errorf("%q gives %v", alike, err)
		}
	}
	for _, distinct := range [][]string{{"west", "west", "east"}, {"az-a", "az-b"}, {"1-11", "11-1"}, {"r10", "r1", "r100"}, {"\u304b", "\u304c"}} {
		if err := inRegions(distinct...).CheckNewNames(nil); err != nil {
			t.Errorf("%q gives %v", distinct, err)
		}
	}
}

func TestARunningClusterKeepsTheSpellingsThatItHas(t *testing.T) {
	for _, c := range []struct {
		running, wanted []string
		allowed         bool
	}{
		{[]string{"west", "West"}, []string{"west", "West", "west"}, true},
		{[]string{"west", "west"}, []string{"West", "West"}, true},
		{[]string{"west", "west"}, []string{"West", "west"}, false},
		{[]string{"west", "West"}, []string{"west", "West", "WEST"}, false},
	} {
		if err := inRegions(c.wanted...).CheckNewNames(inRegions(c.running...).Edges); (err == nil) != c.allowed {
			t.Errorf("from %q to %q gives %v", c.running, c.wanted, err)
		}
	}
}

func TestASecondSpellingMakesNoNewDuct(t *testing.T) {
	_, err := ParseInventory("inventory", []byte(`max_ttl: 4h
nodes: [{id: a, edge: true}, {id: hub}]
circuits:
  - {id: A, ends: [a, hub], capacity: 1Gbps, ducts: [river]}
  - {id: B, ends: [a, hub], capacity: 1Gbps, ducts: [River]}
services: [{id: tv, from: hub}]`))
	if err == nil || !strings.Contains(err.Error(), `line 5: duct "River"`) {
		t.Errorf("it gives %v", err)
	}
}
