package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/lab/workload"
)

// edgesOnOneLink is a topology in which edges e1 to eN each have the path p over the link "shared".
func edgesOnOneLink(edges int, capacity string) string {
	text := "max_ttl: 1h\nlinks: [{id: shared, capacity: " + capacity + "}]\nedges:\n"
	for i := 1; i <= edges; i++ {
		text += fmt.Sprintf("  - {id: e%d, paths: {p: [shared]}}\n", i)
	}
	return text
}

// console runs an operator's commands on a cluster.
type console struct{ *cluster }

func startConsole(t *testing.T, edges int) console {
	t.Helper()
	t.Parallel()
	network, err := topology.Parse("test", []byte(edgesOnOneLink(edges, "10Gbps")))
	check(t, err)
	return console{startCluster(t, network)}
}

func (c console) args(line string, more ...string) []string {
	return slices.Concat(strings.Fields(line), more, []string{"--dir", c.dir})
}

func (c console) prints(want, line string, more ...string) error {
	out, err := headroom(c.args(line, more...)...)
	return errors.Join(err, unless(strings.Contains(out, want), "%s should print %q; got:\n%s", line, want, out))
}

func (c console) admits(id, edge, rate string) {
	c.t.Helper()
	eventually(c.t, func() error { return c.prints(id, "reserve --path p --ttl 1h --rate "+rate+" --edge "+edge, id) })
}

func (c console) rejects(edge, rate string) {
	c.t.Helper()
	fails(c.t, "rejected at link shared", c.args("reserve --path p --ttl 1h --rate "+rate+" --edge "+edge)...)
}

// awaitStatus returns the first status that satisfies ok.
func (c console) awaitStatus(ok func(*v1.GetClusterResponse) bool) *v1.GetClusterResponse {
	c.t.Helper()
	var status v1.GetClusterResponse
	eventually(c.t, func() error {
		out, err := headroom(c.args("status --json")...)
		if err = errors.Join(err, protojson.Unmarshal([]byte(out), &status)); err != nil {
			return err
		}
		return unless(len(status.Links) > 0 && ok(&status), "the status is still %s", out)
	})
	return &status
}

func TestCommandsForCallers(t *testing.T) {
	c := startConsole(t, 3)
	c.admits("r1", "e1", "9.8Gbps")
	eventually(t, func() error {
		return c.prints(`"a\x1b[2J\n"`, "reserve --links shared --ttl 1m --rate 1M --edge e1", "a\x1b[2J\n")
	})
	check(t, c.prints(`"kbps": 9800000`, "list --json --edge e1"))
	c.rejects("e2", "1Gbps")
	eventually(t, func() error { return c.prints("because the link is full", "link shared") })
	check(t, c.prints("Reservations: 2", "status e1"))
	check(t, c.prints("released", "release r1 --edge e1"))
	check(t, c.prints("r1 was not live, so nothing has ended", "release r1 --edge e1"))
	c.admits("r1", "e2", "1Gbps")

	fails(t, "e1, e2, e3", c.args("list")...)
	fails(t, "max_ttl", c.args("reserve --path p --ttl 2h --rate 1M --edge e1")...)
	fails(t, `no link "other"`, c.args("link other")...)
	fails(t, "give the cluster's admin.json", c.args("retire e1 --credential", filepath.Join(c.dir, "client.json"))...)

	c.do(workload.Kill, "e2")
	eventually(t, func() error { return c.prints("silent; quota returns", "status") })
}

func TestApplyDrainsALoweredLinkAndAddsAnEdge(t *testing.T) {
	c := startConsole(t, 3)
	c.admits("big", "e1", "8Gbps")
	next := writeFile(t, edgesOnOneLink(4, "5Gbps"))
	check(t, c.prints("capacity 10Gbps -> 5Gbps", "apply --dry-run", next))
	check(t, c.prints("now version 2", "apply", next))
	eventually(t, func() error {
		return c.prints("version 2).\nshared is still draining: edges hold 3Gbps", "apply", next)
	})
	c.rejects("e2", "1Mbps")
	check(t, c.prints("big", "list --edge e1"))

	check(t, c.prints("released", "release big --edge e1"))
	c.admits("new", "e4", "4Gbps")
	c.rejects("e1", "2Gbps")
}

func TestRacingAppliesEachTakeEffectWhollyOrSayNot(t *testing.T) {
	c := startConsole(t, 3)
	var racers sync.WaitGroup
	var winners sync.Map // version to capacity
	for gbps := 1; gbps <= 6; gbps++ {
		file := writeFile(t, edgesOnOneLink(3, fmt.Sprint(gbps, "Gbps")))
		racers.Go(func() {
			out, err := headroom(c.args("apply --json", file)...)
			if err != nil {
				if !strings.Contains(out, "another change came first") {
					t.Error(err)
				}
				return
			}
			var result struct{ PlanVersion uint32 }
			_, object, _ := strings.Cut(out, "{") // after what went to stderr
			if err := json.Unmarshal([]byte("{"+object), &result); err != nil {
				t.Error(err)
			}
			if _, taken := winners.LoadOrStore(result.PlanVersion, float64(gbps)*1e6); taken {
				t.Errorf("two changes both claim version %d", result.PlanVersion)
			}
		})
	}
	racers.Wait()
	last := uint32(1)
	winners.Range(func(any, any) bool {
		last++
		return true
	})
	capacity, _ := winners.Load(last)
	c.awaitStatus(func(s *v1.GetClusterResponse) bool {
		return s.PlanVersion == last && s.Links[0].CapacityKbps == capacity
	})
}

func TestRetireWaitsForTheLastReservation(t *testing.T) {
	c := startConsole(t, 4)
	c.admits("last", "e1", "9Gbps")
	fails(t, "not retired yet", c.args("retire e1 --wait 1s")...)
	check(t, c.prints("last", "list --edge e1"))
	c.rejects("e2", "2Gbps")

	check(t, c.prints("released", "release last --edge e1"))
	check(t, c.prints("e1 is retired", "retire e1"))
	check(t, c.prints("e1 is retired", "retire e1"))
	c.admits("after", "e2", "9Gbps")
}

func TestEndingAFenceNeedsTheOperatorsWord(t *testing.T) {
	c := startConsole(t, 3)
	c.admits("held", "e1", "9Gbps")
	for _, action := range []workload.Action{workload.Kill, workload.Wipe, workload.Restart} {
		c.do(action, "e1")
	}
	check(t, c.awaitReady())
	eventually(t, func() error { return c.prints("is frozen", "link shared") })
	fails(t, "not attested", c.args("fence end e1")...)
	c.rejects("e2", "2Gbps")
	succeeds(t, c.args("release held --edge e1")...) // A backup may have had it. Only the fence holds the link now.
	c.rejects("e2", "2Gbps")

	check(t, c.prints("have ended", "fence end e1 --yes"))
	c.admits("after", "e2", "9Gbps")
	check(t, c.prints("no fence", "fence end e1"))
}

func TestRefoundingFencesWhatTheDeadMayHold(t *testing.T) {
	c := startConsole(t, 7)
	status := c.awaitStatus(func(s *v1.GetClusterResponse) bool {
		return !slices.ContainsFunc(s.Stewards, func(s *v1.Steward) bool { return len(s.Voters) < 5 })
	})
	keeper := status.Stewards[slices.IndexFunc(status.Stewards, func(s *v1.Steward) bool { return s.Id == status.Links[0].Steward })]
	dead := keeper.Voters[:3]
	survivor := keeper.Voters[3]
	c.admits("doomed", dead[0], "4Gbps")
	c.admits("kept", survivor, "1Gbps")
	fails(t, "needs no refounding", c.args("refound --yes", keeper.Id)...)

	// All at once, or the steward would replace them one by one.
	var kills sync.WaitGroup
	for _, edge := range dead {
		kills.Go(func() { c.do(workload.Kill, edge) })
	}
	kills.Wait()
	for _, s := range status.Stewards { // the one that orders changes comes first
		if lost := slices.DeleteFunc(slices.Clone(s.Voters), func(v string) bool { return !slices.Contains(dead, v) }); len(lost) >= 3 {
			eventually(t, func() error { return c.prints("is refounded", "refound --yes", s.Id) })
		}
	}
	c.awaitStatus(func(s *v1.GetClusterResponse) bool {
		return s.PlanVersion > 1 && s.Links[0].FrozenKbps >= 4e6 && s.Links[0].ReservedKbps == 1e6
	})
	check(t, c.prints("kept", "list --edge "+survivor))
	c.rejects(survivor, "6Gbps")
}

func TestASoleEdgeThatLosesItsDiskIsToldToRefound(t *testing.T) {
	c := startConsole(t, 1)
	for _, action := range []workload.Action{workload.Kill, workload.Wipe, workload.Restart} {
		c.do(action, "e1")
	}
	eventually(t, func() error { return c.prints("headroom refound", "status") })
	check(t, c.prints("not ready: it is waiting for", "status e1"))
	for _, steward := range []string{"core-s1", "default-s1"} {
		check(t, c.prints("is refounded", "refound --yes", steward))
	}
	check(t, c.awaitReady())
	c.rejects("e1", "1Mbps")
	check(t, c.prints("10Gbps is frozen", "link shared"))
}
