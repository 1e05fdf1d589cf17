package placement_test

import (
	"fmt"
	"strings"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
)

func TestApplyAsksWhereverAFileEndsWithinAPath(t *testing.T) {
	const path = "    links:\n    - up\n    - core-12\n    protect:\n    - up\n    - core-1\n    - spare-12"
	text := "max_ttl: 1h\nlinks:\n"
	for _, id := range []string{"up", "core-1", "core-12", "spare-1", "spare-12"} {
		text += fmt.Sprintf("- {id: %s, capacity: 1Gbps}\n", id)
	}
	text += "edges:\n- id: e0\n  paths:\n   tv:\n" + path + "\n- id: e1\n  paths:\n   tv:\n" + path
	old, valid := placement.Found(must(topology.Parse("test", []byte(text)))(t), "c"), 0
	for end := len(text) - len(path); end < len(text); end++ {
		topo, err := topology.Parse("test", []byte(text[:end]))
		if err != nil {
			continue
		}
		valid++
		if said := strings.Join(placement.Hazards(old, change(t, old, topo), topo), " "); !strings.Contains(said, "cut short") {
			t.Errorf("of a file that lacks %q it says %q", text[end:], said)
		}
	}
	if valid == 0 {
		t.Error("no shorter file is valid")
	}
}
