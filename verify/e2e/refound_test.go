package e2e

import (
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
	s.run("fence", "end", victim, "--yes")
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
