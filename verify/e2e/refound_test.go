package e2e

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/lab/workload"
)

func TestRefoundWaitsForMachinesThatAreStarting(t *testing.T) {
	t.Parallel()
	s := startSiteOf(t, binary, withMachines(siteNetwork(2, trusted), 1))
	s.do(workload.Kill, "m1")
	s.do(workload.Wipe, "m1")
	command := spawnWith(t, func(*background) {}, "refound", s.plan.Stewards[plan.Arbiter].Name, "--yes", "--dir", s.dir)
	time.Sleep(time.Second)
	s.do(workload.Restart, "m1")
	check(t, command.exit())
}

func TestFenceEndOutlastsEveryDiskOfItsSteward(t *testing.T) {
	t.Parallel()
	s := startSiteOf(t, binary, withMachines(siteNetwork(2, trusted), 1))
	s.admit(victim, 3)
	s.do(workload.Kill, victim)
	s.run("fence", "end", victim, "--yes", "--never-again")
	for _, action := range []workload.Action{workload.Kill, workload.Wipe, workload.Restart} {
		s.do(action, "m1")
	}
	for _, steward := range s.plan.Stewards {
		s.run("refound", steward.Name, "--yes")
	}
	s.restart(victim)
	for _, v := range s.viewers { // The process resumes its run, and so answers before it has heard.
		eventually(t, func() error {
			found, _ := s.read(v)
			return unless(found == nil, "a reservation that was ended is back: %v", found)
		})
	}
}

// The nodes that are put back believe no plan of m4's, of which they have never heard.
func TestARefoundingThroughAMachineThatWasAddedSinceASnapshotReachesTheOthers(t *testing.T) {
	t.Parallel()
	t.Run("it has joined them", func(t *testing.T) { refoundAcrossNewMachine(t, 1, 2, 3, 4) })
	t.Run("it is to replace them", func(t *testing.T) { refoundAcrossNewMachine(t, 4) })
}

// putBackAcrossNewMachine returns a site whose nodes have gone back to before m4 was added, and before whatever meanwhile does.
func putBackAcrossNewMachine(t *testing.T, machines []int, meanwhile func(*site)) *site {
	network := siteNetwork(2, trusted)
	s := startSiteOf(t, binary, withMachines(network, 1, 2, 3))
	earlier := append([]string{"m1", "m2", "m3"}, s.names...)
	s.doAll(workload.Copy, earlier...)
	s.run("apply", writeFile(t, withMachines(network, machines...)), "--yes")
	check(t, s.awaitReady())
	meanwhile(s)

	all := append([]string{"m4"}, earlier...)
	s.doAll(workload.Kill, all...)
	s.doAll(workload.Restore, earlier...)
	for _, name := range all {
		succeeds(t, "put-back", "--node-dir", s.folderOf(name))
	}
	s.doAll(workload.Restart, all...)
	eventually(t, func() error { // Without --yes it stops at the question.
		out, _ := headroom("refound", s.plan.Stewards[plan.Arbiter].Name, "--edge", "m4", "--dir", s.dir)
		return unless(strings.Contains(out, "Edges that do not answer: none"), "%s", out)
	})
	return s
}

func refoundAcrossNewMachine(t *testing.T, machines ...int) {
	t.Parallel()
	var before string
	s := putBackAcrossNewMachine(t, machines, func(s *site) { before = saved(t, "topology", "--dir", s.dir) })
	for _, steward := range s.plan.Stewards {
		s.run("refound", steward.Name, "--yes", "--edge", "m4")
	}
	check(t, s.awaitReady())
	if saved(t, "topology", "--dir", s.dir) != before {
		t.Error("the topology has changed")
	}
	s.run("fence", "end", "all", "--yes", "--never-again")
	s.fillsUp(rival)
}

// The old machines must take the order, so they must first have the plan with the token.
func TestARefoundingAfterAPutBackTakesATokenThatWasAddedSince(t *testing.T) {
	t.Parallel()
	later := filepath.Join(t.TempDir(), "later.json")
	s := putBackAcrossNewMachine(t, []int{1, 2, 3, 4}, func(s *site) { s.run("token", "add", "later", "--role", "admin", "--out", later) })
	s.run("refound", s.plan.Stewards[plan.Arbiter].Name, "--yes", "--edge", "m4", "--credential", later)
}
