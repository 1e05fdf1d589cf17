package rig

import (
	"math/rand/v2"
	"time"

	"headroom/internal/lab/workload"
)

// Harass does every fault that loses no data to an edge, in a random order, and mends each. It calls between while each one lasts.
func (c *Cluster) Harass(random *rand.Rand, edge string, between func()) {
	c.t.Helper()
	faults := [][2]workload.Action{{workload.Kill, workload.Restart}, {workload.Stop, workload.Restart}, {workload.Pause, workload.Resume}, {workload.Cut, workload.Heal}}
	rest := func() { time.Sleep(time.Duration(200+random.IntN(1300)) * time.Millisecond) }
	for _, i := range random.Perm(len(faults)) {
		rest()
		c.t.Log(time.Now().Format(time.StampMilli), faults[i])
		c.Do(faults[i][0], edge)
		between()
		rest()
		c.Do(faults[i][1], edge)
	}
	rest()
}
