package e2e

import (
	"testing"

	"headroom/internal/lab/workload"
)

func TestAnEarlierFenceEndsOnlyWhenItIsAskedFor(t *testing.T) {
	c := startTrusting(t, 3, "false")
	losePower := func() {
		c.do(workload.PowerOff, "e1")
		c.do(workload.Restart, "e1")
		check(t, c.awaitReady())
	}
	c.admits("first", "e1", "1Gbps")
	losePower()
	c.admits("second", "e1", "100Mbps")
	losePower()
	edge, err := c.state("e1")
	check(t, err)
	if len(edge.Fences) != 2 || !edge.Fences[0].Earlier || edge.Fences[1].Earlier {
		t.Fatalf("the edge shows the fences %v", edge.Fences)
	}
	earlier := edge.Fences[0].Name

	fails(t, "has a fence named", c.args("fence end e1 --keep-restored --fence 12 --yes")...)
	check(t, c.prints("released", "release first --edge e1"))
	check(t, c.prints(`marked "stays" stand`, "fence end e1 --keep-restored --yes"))
	check(t, c.prints(`"unconfirmed": false`, "get second --json --edge e1"))
	c.rejects("e2", "9.2Gbps")

	fails(t, earlier, c.args("fence end e1 --keep-restored --yes")...)
	check(t, c.prints("have ended", "fence end e1 --keep-restored --yes --fence "+earlier))
	c.admits("after", "e2", "9.2Gbps")
	check(t, c.prints("no fence", "fence end e1 --keep-restored --every-fence"))
}
