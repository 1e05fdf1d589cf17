package rig_test

import (
	"testing"
	"time"

	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

func TestACopyOutlastsTheUnsavedMergeOfItsTwin(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.settle()
		e.away = e.keepers
		e.Machines[e.id].PowerOff()
		m, kept := e.Replace(e.id), e.BackedUp(e.id, e.keepers[1])
		e.Start(e.id)
		e.Run(time.Second)
		m.Do(func() { e.Node(e.id).VouchForEdge() })
		e.within(10*time.Second, "it is ready", e.ready(e.id))
		e.Run(time.Second)

		m.Disk.SetHealth(world.Full)
		e.onlyWith(0)
		e.withBoth()
		if e.BackedUp(e.id, e.keepers[1]) != kept {
			e.failf(check.CopyErased, "a copy is written over before the edge has saved what was in it")
		}
		m.Disk.SetHealth(world.Healthy)
		e.AwaitBackups(backupLimit)
		e.expectLive(e.id, ids)
	})
}
