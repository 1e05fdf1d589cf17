package outages

import (
	"strings"
	"testing"

	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func reserve(id, edge, rate, ttl string) []string {
	return []string{"reserve", id, "--edge", edge, "--path", "vod", "--rate", rate, "--ttl", ttl, "--wait", "1s"}
}

// WEST has 1 Gbps, and takes the east's traffic once the river's duct is out.
func TestAPlannedOutageKeepsRoomFromWhatWouldOutlastItsStart(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.prints("EAST/east", reserve("film", "e1", "600Mbps", "10m")...)
	c.Headroom("outage", "add", "river", "--from", "5m")
	for _, edge := range []string{"e2", "w1"} {
		c.refuses("WEST/west: its room is owed", reserve("long", edge, "500Mbps", "10m")...)
	}
	c.prints("EXPIRES", reserve("brief", "w1", "900Mbps", "1m")...)
	c.refuses("WEST/west: its room is owed", "extend", "brief", "--edge", "w1", "--ttl", "10m")
	c.prints("EXPIRES", reserve("rest", "e2", "400Mbps", "10m")...)
	c.Headroom("release", "film", "--edge", "e1")
	c.prints("EXPIRES", reserve("long", "e2", "500Mbps", "10m")...)
}

const protected = `
max_ttl: 10m
trust_disk: true
links: [{id: main, capacity: 4Gbps}, {id: spare, capacity: 1Gbps}]
stewards: [{id: s1}, {id: s2}, {id: s3}]
edges:
  - {id: e1, paths: {vod: {links: [main], protect: [spare]}}}
  - {id: e2, paths: {vod: {links: [main], protect: [spare]}}}
  - {id: w1, paths: {vod: [spare]}}
`

func TestADeadEdgesTrafficIsCountedWithoutAnInventory(t *testing.T) {
	t.Parallel()
	plain := strings.ReplaceAll(protected, "{links: [main], protect: [spare]}", "[main]")
	moved := strings.Replace(plain, "[main]", "[spare]", 1)
	longer := strings.NewReplacer("links: [main]", "links: [main, ring]", "{id: spare,", "{id: ring, capacity: 4Gbps}, {id: spare,").Replace(protected)
	for name, story := range map[string]struct {
		topology string
		changes  [][]string
	}{
		"protect":                      {protected, [][]string{{"link-down", "main"}}},
		"one of two links is repaired": {longer, [][]string{{"link-down", "main", "ring"}, {"link-up", "ring"}}},
		"apply":                        {plain, [][]string{{"apply", "--yes", rig.WriteFile(t, "moved.yaml", moved)}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster{rig.StartCluster(t, story.topology), t}
			c.prints("main", reserve("film", "e1", "600Mbps", "10m")...)
			c.Do(workload.Kill, "e1")
			for _, change := range story.changes {
				c.Headroom(change...)
			}
			c.prints("have not heard of a reroute: e1", "status")
			c.refuses("spare", reserve("large", "w1", "500Mbps", "10m")...)
			c.Do(workload.Restart, "e1")
			c.prints("spare", "get", "film", "--edge", "e1")
			c.prints("EXPIRES", reserve("rest", "w1", "350Mbps", "10m")...)

			c.Headroom("release", "film", "--edge", "e1")
			c.prints("EXPIRES", reserve("large", "w1", "500Mbps", "10m")...)
		})
	}
}
