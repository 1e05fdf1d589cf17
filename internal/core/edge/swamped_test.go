package edge_test

import (
	"testing"
	"time"
)

func TestAHugeHintForOneLinkSpoilsNoHintThatLacksSlackOnAnother(t *testing.T) {
	c := newCluster(t, network{edges: 1, spare: "4Gbps", tv: "[spare, main]"})
	c.Run(time.Second)
	r := c.reserve("tv", 900*mbps)
	c.hint(c.reserve("alt", 3500*mbps))
	c.hint(r)
	c.Run(2 * notice)
	c.atOnce(0, r)
}

// The uplink is 45% full, so its slack is lean.
func TestAHintThatCannotFitSpoilsNoHintThatLacksSlackOnBothLinks(t *testing.T) {
	c := newCluster(t, network{edges: 1, spare: "4Gbps", tv: "[spare, main]"})
	c.Run(time.Second)
	c.atOnce(0, c.reserve("alt", 1800*mbps))
	c.Run(time.Second)
	r := c.reserve("tv", 700*mbps)
	c.hint(c.reserve("alt", 3900*mbps))
	c.hint(r)
	c.Run(2 * notice)
	c.atOnce(0, r)
}
