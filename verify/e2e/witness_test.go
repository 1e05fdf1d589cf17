package e2e

import (
	"testing"

	"headroom/internal/lab/workload"
)

// The tag that proves an edge's word must owe nothing to any certificate.
func TestAnEdgeFindsOutMachinesThatArePutBackAcrossAChangeOfCA(t *testing.T) {
	c := startConsoleOf(t, "trust_disk: true\n"+edgesOnOneLink(3, "10Gbps")+threeMachines)
	atMachines := func(actions ...workload.Action) {
		for _, action := range actions {
			for _, machine := range []string{"m1", "m2", "m3"} {
				c.do(action, machine)
			}
		}
	}
	c.admits("remembered", "e1", "1Mbps")
	succeeds(t, c.args("cert new-ca")...)
	atMachines(workload.Kill, workload.Copy, workload.Restart)
	check(t, c.awaitReady())
	succeeds(t, c.args("cert renew")...)
	succeeds(t, c.args("cert drop-old-ca")...)
	c.admits("forgotten", "e1", "9Gbps")
	atMachines(workload.Kill, workload.Restore, workload.Restart)
	eventually(t, func() error { return c.prints("Other nodes remember decisions", "status") })
	c.rejects("e2", "9Gbps")
	for _, steward := range []string{"core-s1", "default-s1"} {
		check(t, c.prints("is refounded", "refound --yes", steward))
	}
	check(t, c.awaitReady())
	c.rejects("e2", "9Gbps")
	c.admits("after", "e2", "100Mbps")
}
