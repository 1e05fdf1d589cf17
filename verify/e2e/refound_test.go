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
