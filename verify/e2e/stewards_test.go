package e2e

import (
	"fmt"
	"strings"
	"testing"

	"headroom/internal/core/planlog"
	"headroom/internal/lab/workload"
)

// withMachines adds steward machines of these numbers to a network, each in a region of its own.
func withMachines(network string, numbers ...int) string {
	network += "stewards:\n"
	for _, n := range numbers {
		network += fmt.Sprintf("  - {id: m%d, region: site-%[1]d}\n", n)
	}
	return network
}

func (s *site) run(args ...string) {
	s.t.Helper()
	succeeds(s.t, append(args, "--dir", s.dir)...)
}

func (s *site) awaitMembers(members string) {
	s.t.Helper()
	eventually(s.t, func() error {
		out, err := headroom("status", "--dir", s.dir)
		stewards, _, _ := strings.Cut(out[max(0, strings.Index(out, "MEMBERS")):], "\n\n")
		return unless(err == nil && strings.Count(stewards, members) == len(s.plan.Stewards), "%v:\n%s", err, out)
	})
}

func TestARunningClusterGainsReplacesAndLosesStewardMachines(t *testing.T) {
	s, network := startSite(t, 2, trusted), siteNetwork(2, trusted)
	s.admit(victim, 20)

	s.run("apply", writeFile(t, withMachines(network, 1, 2, 3)))
	s.awaitMembers(" m1,m2,m3")
	fails(t, "m1 is a steward machine", "reserve", "--edge", "m1", "--path", "p", "--rate", "1Mbps", "--ttl", "1m", "--dir", s.dir)

	s.do(workload.Kill, "m1")
	s.admit(rival, 30)
	replaced := writeFile(t, withMachines(network, 2, 3, 4))
	fails(t, "It removes 1 of 3 steward machines", "apply", replaced, "--dir", s.dir)
	s.run("apply", replaced, "--yes")
	s.run("retire", "m1")
	s.awaitMembers(" m2,m3,m4")

	s.run("apply", writeFile(t, network), "--yes")
	for _, machine := range []string{"m2", "m3", "m4"} {
		s.run("retire", machine)
	}
	s.fillsUp(rival)
	s.nothingLost()
}

// An edge keeps only an outline of so large a plan in memory, but its disk has the rest.
func TestALargePlanSurvivesTheLossOfEveryStewardMachine(t *testing.T) {
	t.Parallel()
	const longName, pathsEach = 120, 9000
	var paths strings.Builder
	for i := range pathsEach {
		fmt.Fprintf(&paths, "%0*d: [other], ", longName, i)
	}
	network := withMachines(strings.Replace(siteNetwork(2, trusted), "{p: [other]}", "{"+paths.String()+"p: [other]}", planlog.OutlineFrom/longName/pathsEach+1), 1, 2, 3)
	s := startSiteOf(t, binary, network)
	s.admit(victim, 20)
	s.run("token", "add", "later", "--role", "read")
	before := saved(t, "topology", "--dir", s.dir)

	for _, action := range []workload.Action{workload.Kill, workload.Wipe, workload.Restart} {
		for _, machine := range []string{"m1", "m2", "m3"} {
			s.do(action, machine)
		}
	}
	for _, steward := range s.plan.Stewards {
		s.run("refound", steward.Name, "--yes")
	}
	if saved(t, "topology", "--dir", s.dir) != before {
		t.Error("the topology has changed")
	}
	s.fillsUp(rival)
	s.nothingLost()
}

func TestApplyRefusesWhatANodeHasNoMemoryFor(t *testing.T) {
	t.Parallel()
	var links, paths strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&links, ", {id: l%d, capacity: 1Gbps}", i)
		fmt.Fprintf(&paths, ", p%d: [l%[1]d]", i)
	}
	small := oneLink("region: a", "region: b", "region: c")
	large := strings.Replace(strings.Replace(small, "100Gbps}", "100Gbps}"+links.String(), 1), "p: [l]", "p: [l]"+paths.String(), 1)
	const classes = "classes: [{id: a}, {id: b, up_to: 90%}, {id: c, up_to: 80%}, {id: d, up_to: 70%}, {id: e, up_to: 60%}]\n"

	dir := t.TempDir()
	b := spawnWith(t, func(b *background) { b.Env = append(b.Environ(), "GOMEMLIMIT=128MiB") }, "up", "--dir", dir, "--topology", writeFile(t, small))
	eventually(t, func() error { return logHas(b.log, "Live page") })
	fails(t, "and has 128 MiB", "apply", writeFile(t, classes+large), "--dir", dir, "--yes")
	succeeds(t, "apply", writeFile(t, large), "--dir", dir)
}
