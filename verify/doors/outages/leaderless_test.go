package outages

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// Nine edges in three regions host the stewards. Each has two circuits of its own, which its region's steward keeps.
func threeRegions() string {
	var nodes, circuits strings.Builder
	for i := range 9 {
		fmt.Fprintf(&nodes, "  - {id: e%d, edge: true, region: r%d}\n", i, i%3)
		fmt.Fprintf(&circuits, "  - {id: A%d, ends: [e%[1]d, hub], capacity: 1Gbps}\n  - {id: B%[1]d, ends: [e%[1]d, hub], capacity: 1Gbps, metric: 2}\n", i)
	}
	return fmt.Sprintf(`
max_ttl: 10m
trust_disk: true
services: [{id: vod, from: [head]}]
nodes:
  - {id: hub}
  - {id: head}
%scircuits:
  - {id: CORE, ends: [hub, head], capacity: 10Gbps}
%s`, &nodes, &circuits)
}

// victims finds an edge, and three other nodes without which only the first steward lacks a majority, and not that of the edge's circuit.
func victims(status *v1.GetClusterResponse) (edge int, dead []string) {
	for i := range 9 {
		self := fmt.Sprint("e", i)
		link := status.Links[slices.IndexFunc(status.Links, func(l *v1.Link) bool { return l.Id == fmt.Sprintf("A%d/%s", i, self) })]
		own := status.Stewards[slices.IndexFunc(status.Stewards, func(s *v1.Steward) bool { return s.Id == link.Steward })].Voters
		others := slices.DeleteFunc(slices.Clone(status.Stewards[0].Voters), func(id string) bool { return id == self })
		if spare := slices.IndexFunc(others, func(id string) bool { return !slices.Contains(own, id) }); spare >= 0 && len(own) == 5 {
			others[0], others[spare] = others[spare], others[0]
			return i, others[:3]
		}
	}
	return 0, nil
}

func TestLinkDownNeedsOnlyItsOwnStewardAndThePathsFollowLater(t *testing.T) {
	t.Parallel()
	c := cluster{rig.StartCluster(t, threeRegions()), t}
	var number int
	var dead []string
	rig.Eventually(t, func() error {
		status, err := c.Client("e0").Status.GetCluster(t.Context(), &v1.GetClusterRequest{Fresh: true})
		if err != nil || len(status.Links) < int(status.LinkCount) || len(status.Stewards[0].Voters) < 5 {
			return fmt.Errorf("the stewards are not all whole: %v", err) //nolint:errorlint // It may be nil.
		}
		number, dead = victims(status)
		return rig.Unless(dead != nil, "no steward has other members than the first: %v", status.Stewards)
	})
	edge := fmt.Sprint("e", number)
	link := fmt.Sprintf("A%d/%s", number, edge)
	c.prints(link, "reserve", "film", "--edge", edge, "--path", "vod", "--rate", "5Mbps", "--ttl", "10m")
	for _, id := range dead {
		c.Do(workload.Kill, id)
	}
	if out := c.Headroom("link-down", link); !strings.Contains(out, "The paths have not followed yet") {
		t.Errorf("link-down says: %s", out)
	}
	c.prints("stranded", "get", "film", "--edge", edge)
	for _, id := range dead {
		c.Do(workload.Restart, id)
	}
	c.prints(fmt.Sprintf("B%d/%s", number, edge), "get", "film", "--edge", edge)
	c.await(fmt.Sprint("A", number), 1, func(o *v1.Outage) bool { return o.Link == link })
}

// No path uses the direction that is declared, so no edge gives the rebuilt steward its word back.
func TestAnOutageOutlastsTheBooksInWhichItsLinkWasDeclared(t *testing.T) {
	t.Parallel()
	c := cluster{rig.StartCluster(t, strings.Replace(inventory, ", {id: s2}, {id: s3}", "", 1)), t}
	c.prints("A3/w1", "reserve", "film", "--edge", "w1", "--path", "vod", "--rate", "5Mbps", "--ttl", "10m")
	c.Headroom("link-down", "A3/west")
	c.prints("B3/w1", "get", "film", "--edge", "w1")
	status, err := c.Client("e1").Status.GetCluster(t.Context(), &v1.GetClusterRequest{})
	rig.Check(t, err)
	for _, action := range []workload.Action{workload.Kill, workload.Wipe, workload.Restart} {
		c.Do(action, "s1")
	}
	for _, s := range status.Stewards {
		c.Headroom("refound", s.Id, "--yes")
	}
	rig.Eventually(t, func() error {
		rig.Check(t, rig.Unless(len(c.outages()) == 1, "the outage has ended"))
		log, err := os.ReadFile(filepath.Join(c.Dir, "nodes", "s1", "edge.log"))
		return errors.Join(err, rig.Unless(strings.Count(string(log), "link=A3/west down=true") == 2, "its steward has not been told again"))
	})
	c.prints("B3/w1", "get", "film", "--edge", "w1")
	c.Headroom("link-up", "A3/west")
	c.prints("A3/w1", "get", "film", "--edge", "w1")
}
