package e2e

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/lab/workload"
)

// These tests hold what `headroom status` says against what is so.

const threeMachines = "stewards: [{id: m1}, {id: m2}, {id: m3}]\n"

func startConsoleOf(t *testing.T, text string) console {
	t.Helper()
	t.Parallel()
	network, err := topology.Parse("test", []byte(text))
	check(t, err)
	return console{startCluster(t, network)}
}

// fenceAdvice waits for a status to advise ending a running edge's fence, and returns that command.
func (c console) fenceAdvice(status string) (command string) {
	c.t.Helper()
	eventually(c.t, func() error {
		out, err := headroom(c.args(status)...)
		found := regexp.MustCompile(`'headroom (fence end [^']+)' gives`).FindStringSubmatch(out)
		if found != nil {
			command = found[1]
		}
		return unless(found != nil, "%s gives no such advice: %v\n%s", status, err, out)
	})
	return command
}

func TestTheAdviceAfterTwoPowerLossesWorksAsPrinted(t *testing.T) {
	c := startTrusting(t, 3, "false")
	for _, id := range []string{"first", "second"} {
		c.admits(id, "e1", "100Mbps")
		c.do(workload.PowerOff, "e1")
		c.do(workload.Restart, "e1")
		check(t, c.awaitReady())
	}
	command := c.fenceAdvice("status")
	if own := c.fenceAdvice("status e1"); own != command {
		t.Errorf("the cluster advises %q, and the edge %q", command, own)
	}
	check(t, c.prints("have ended", command+" --yes"))
	eventually(t, func() error { return c.prints("Edges: 3 ok.", "status") })
}

func TestStatusAfterAPutBackListsNoRetiredEdgeAndCallsNoEdgeInDoubtOK(t *testing.T) {
	c := startTrusting(t, 4, "true")
	c.admits("kept", "e1", "1Gbps")
	check(t, c.prints("is retired", "retire e4"))
	succeeds(t, c.args("put-back all --yes")...)
	for _, steward := range []string{"core-s1", "default-s1"} {
		c.advises("refound " + steward)
		if out := succeeds(t, c.args("status")...); strings.Contains(out, "e4") {
			t.Errorf("it lists the retired edge:\n%s", out)
		}
		check(t, c.prints("is refounded", "refound --yes", steward))
	}
	status := c.awaitStatus(func(s *v1.GetClusterResponse) bool {
		return !slices.ContainsFunc(s.Edges, func(e *v1.EdgeSummary) bool {
			return e.Health != v1.Health_HEALTH_OK && e.Health != v1.Health_HEALTH_FENCED
		})
	})
	if slices.ContainsFunc(status.Edges, func(e *v1.EdgeSummary) bool { return e.Health == v1.Health_HEALTH_OK }) {
		t.Fatalf("every edge is in doubt, and it shows %v", status.Edges)
	}
	check(t, c.prints("have ended", c.fenceAdvice("status")+" --yes --never-again"))
	eventually(t, func() error { return c.prints("Edges: 3 ok.", "status") })
}

func TestEdgesThatReachNoStewardMachineSayWhereToLook(t *testing.T) {
	network := strings.ReplaceAll(edgesOnOneLink(5, "10Gbps"), "paths:", "region: access, paths:")
	c := startConsoleOf(t, withMachines(network, 1, 2, 3))
	c.do(workload.Cut, "region:access")
	eventually(t, func() error {
		out, err := headroom(c.args("status --edge e1")...)
		if strings.Contains(out, "headroom refound") {
			t.Fatalf("the machines are healthy, and it says:\n%s", out)
		}
		return unless(strings.Contains(out, "3 of the 3 steward machines") && strings.Contains(out, "'headroom status --edge m1'"), "%v:\n%s", err, out)
	})
	check(t, c.prints("seen from m1", "status --edge m1"))

	for _, machine := range []string{"m1", "m2", "m3"} {
		c.do(workload.Kill, machine)
	}
	c.advises("refound core-s1") // Nothing listens at their addresses now.
}

func TestAStewardMachineHasNoFenceToEnd(t *testing.T) {
	c := startConsoleOf(t, edgesOnOneLink(3, "10Gbps")+threeMachines)
	c.do(workload.PowerOff, "m1")
	c.do(workload.Restart, "m1")
	check(t, c.awaitReady())
	for _, target := range []string{"m1", "all"} {
		check(t, c.prints("There is no fence for "+target, "fence end --keep-restored --yes", target))
	}
}

func TestNoNewNodeIsNamedAll(t *testing.T) {
	const refusal = `cannot have the id "all"`
	c, network := startConsole(t, 3), edgesOnOneLink(3, "10Gbps")
	for _, text := range []string{network + "  - {id: all, paths: {p: [shared]}}\n", network + "stewards: [{id: all}]\n"} {
		file := writeFile(t, text)
		fails(t, refusal, "init", "--topology", file, "--dir", t.TempDir())
		fails(t, refusal, "up", "--topology", file, "--dir", t.TempDir())
		fails(t, refusal, c.args("apply --yes", file)...)
		if out := succeeds(t, "check", file); !strings.Contains(out, refusal) {
			t.Errorf("check says:\n%s", out)
		}
	}
}

// A stopped cluster has no claim on its ports, so this test does not run beside others.
func TestAClusterThatHasAnEdgeNamedAllGoesOn(t *testing.T) {
	network := func(capacity string) string {
		return strings.Replace(edgesOnOneLink(3, capacity), "id: e1", "id: all", 1)
	}
	first, err := topology.Parse("test", []byte(network("10Gbps")))
	check(t, err)
	c := console{startCluster(t, first)}
	c.admits("kept", "all", "1Gbps")
	c.admits("other", "e2", "1Gbps")
	check(t, c.prints("now version", "apply", writeFile(t, network("20Gbps"))))
	c.do(workload.PowerOff, "region:default")
	c.do(workload.Restart, "region:default")
	check(t, c.awaitReady())
	check(t, c.prints("The fences of all have ended", c.fenceAdvice("status all")+" --yes"))
	check(t, c.prints("Its old quota is fenced", "status e2"))

	check(t, c.Stop())
	up := spawn(t, c.args("up --topology", writeFile(t, network("20Gbps")))...)
	eventually(t, func() error { return logHas(up.log, "Live page") })
	check(t, c.prints("kept", "list --edge all"))
}

func TestARebootedEdgeSaysThatItWaitsForItsHome(t *testing.T) {
	c := startConsoleOf(t, trusted+"\n"+edgesOnOneLink(3, "10Gbps")+threeMachines)
	c.do(workload.Kill, "m1")
	c.do(workload.Kill, "m2")
	c.do(workload.PowerOff, "e1")
	c.do(workload.Restart, "e1")
	eventually(t, func() error {
		return c.serves("e1", "/metrics", http.StatusOK, `headroom_admits_nothing{cause="home"} 1`)
	})
	check(t, c.serves("e1", "/healthz", http.StatusServiceUnavailable, "give that steward a majority"))
	eventually(t, func() error { return c.prints("wait for their home stewards: e1.", "status") })
	c.do(workload.Restart, "m1")
	c.admits("after", "e1", "1Gbps")
}

func TestARequestThatIsAdmittedOnceItsQuotaHasComeIsNotCountedAsRefused(t *testing.T) {
	c := startConsoleOf(t, "lease: 2s\n"+edgesOnOneLink(3, "10Gbps"))
	c.admits("large", "e1", "9.6Gbps")
	c.rejects("e1", "500Mbps")
	if link := c.awaitStatus(func(s *v1.GetClusterResponse) bool { return s.Rejects.LinkFull > 0 }).Links[0]; link.RefusedKbps == 0 || link.RefusedKbps > 500_000 {
		t.Errorf("%v kbps count as refused", link.RefusedKbps)
	}
}

func TestEventsHaveASequenceAndAnEndSaysWhenItsReservationBegan(t *testing.T) {
	c := startConsole(t, 1)
	c.admits("r1", "e1", "1Mbps")
	check(t, c.clients["e1"].Release(t.Context(), "r1"))
	page, err := c.clients["e1"].Admission.ListEvents(t.Context(), &v1.ListEventsRequest{})
	check(t, err)
	admit, end := page.Events[0], page.Events[1]
	if admit.Sequence == 0 || end.Sequence != admit.Sequence+1 || end.BeganAt.AsTime().Sub(admit.At.AsTime()).Abs() > time.Second {
		t.Errorf("the events are %v", page.Events)
	}
}
