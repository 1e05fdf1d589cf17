package scenario

import "testing"

func TestANetworkCanHaveMoreLinksThanFiveAnEdge(t *testing.T) {
	for _, name := range []string{"evening", "longtail", "steady"} {
		w, err := New(name, Options{Edges: 39, Links: 200})
		if err != nil {
			t.Fatal(err)
		}
		if got := len(w.Topology.Links); got != 200 {
			t.Errorf("%s has %d links", name, got)
		}
	}
}
