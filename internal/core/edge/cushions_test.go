package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestIdleCushionsLeaveAClassItsLimit(t *testing.T) {
	const limit, rate = 10 * unit.Gbps, 50 * mbps
	c := newCluster(t, network{main: "100Gbps", classes: "[{id: tv}, {id: games, up_to: 10%}, {id: backup, up_to: 5%}]"})
	c.Run(time.Second)
	if admitted, _ := c.fill(0, "bare", rate, inClass("games")); unit.Kbps(len(admitted))*rate < limit*95/100 {
		t.Errorf("the limit is full with %d reservations", len(admitted))
	}
}
