package e2e

import (
	"net/http"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
)

func TestTheClusterNamesWhatIsStrandedAndTheEdgesThatHaveNoPathLeft(t *testing.T) {
	const network = `max_ttl: 1h
links: [{id: shared, capacity: 10Gbps}, {id: other, capacity: 10Gbps}]
edges:
  - {id: e1, paths: {p: [shared]}}
  - {id: e2, paths: {p: [shared], q: [other]}}
  - {id: e3, paths: {p: [other]}}
`
	c := startConsoleOf(t, network)
	c.admits("film", "e1", "2Gbps")
	c.admits("match", "e2", "3Gbps")
	c.admits("sound", "e3", "1Gbps")
	check(t, c.prints("No reservations.", "list --stranded"))

	check(t, c.prints("is down", "link-down shared"))
	status := c.awaitStatus(func(s *v1.GetClusterResponse) bool { return s.Stranded.Reservations == 2 })
	if e := status.Edges; status.Stranded.Kbps != 5e6 || e[0].Health != v1.Health_HEALTH_NO_PATH || !e[0].AdmitsNothing || e[1].Health != v1.Health_HEALTH_OK || e[1].StrandedKbps != 3e6 {
		t.Errorf("the status has %v and %v", status.Stranded, status.Edges)
	}
	check(t, c.prints("2 reservations are stranded, with 5Gbps, at these edges: e1, e2.", "status"))
	check(t, c.prints("crosses a link that is down: e1.", "status"))
	if out := succeeds(t, c.args("list --stranded")...); !strings.Contains(out, "film") || !strings.Contains(out, "match") || strings.Contains(out, "sound") {
		t.Errorf("it lists:\n%s", out)
	}
	check(t, c.prints("is up", "link-up shared"))
	c.awaitStatus(func(s *v1.GetClusterResponse) bool { return len(s.Problems) == 0 })

	succeeds(t, c.args("apply --yes", writeFile(t, strings.Replace(network, ", paths: {p: [other]}", "", 1)))...)
	c.awaitStatus(func(s *v1.GetClusterResponse) bool { return s.Edges[2].Health == v1.Health_HEALTH_NO_PATH })
	health := func(want int) error {
		answer, err := http.Get(c.Edges()[2].API + "/healthz")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		return unless(answer.StatusCode == want, "/healthz gives %s", answer.Status)
	}
	eventually(t, func() error { return c.prints("gives it no path", "status e3") })
	check(t, health(http.StatusOK)) // Its caller has yet to release.
	succeeds(t, c.args("release sound --edge e3")...)
	check(t, health(http.StatusServiceUnavailable))
}
