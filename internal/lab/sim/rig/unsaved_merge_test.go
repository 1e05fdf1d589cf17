package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

func TestACopyOutlastsTheUnsavedMergeOfItsTwin(t *testing.T) {
	t.Skip("not ported yet")
}

// mergeUnsaved has the edge merge admits that only the second backup holds, on a disk that saves nothing.
// The first backup is away from then on.
func (e *estranged) mergeUnsaved() (ids []string) {
	ids = e.hideAdmits()
	for range 1000 { // The new log takes more than one shipment.
		e.ask(e.id, call.Request{Op: call.Release, ID: e.viewers(e.id, 1)[0]})
	}
	e.Machines[e.id].Disk.SetHealth(world.Full)
	e.onlyWith(1)
	return ids
}

func TestAStopThatIsCutShortKeepsACopyWhoseMergeIsUnsaved(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids, m := e.mergeUnsaved(), e.Machines[e.id]
		blocked, trimmed := e.Net.Blocked, false
		e.Net.Blocked = func(from, to unit.NodeID, message wire.Message) bool {
			ship, ok := message.(*wire.Ship)
			if !ok || from != e.id || to != e.keepers[1] {
				return blocked(from, to, message)
			}
			lost := trimmed
			trimmed = trimmed || slices.ContainsFunc(ship.Parts, func(p wire.Part) bool { return p.Frame.Trim })
			return lost
		}
		m.Stop(nil)
		e.within(5*time.Second, "the copy is written over", func() bool { return trimmed })
		e.Run(time.Second)
		m.PowerOff()
		e.Net.Blocked, e.away = blocked, nil
		e.Replace(e.id)
		e.restart()
		e.settle()
		e.expectLive(e.id, ids)
	})
}

func TestAStopHandsOnAnUnsavedMerge(t *testing.T) {
	for name, meanwhile := range map[string]func(e *estranged){
		"from a dead disk":       func(*estranged) {},
		"from a disk that heals": func(e *estranged) { e.Machines[e.id].Disk.SetHealth(world.Healthy) },
		"to a backup that answers after the close record": func(e *estranged) {
			e.away = e.keepers
			e.Run(100 * time.Millisecond)
			e.Machines[e.id].Disk.SetHealth(world.Healthy)
			e.Run(time.Second)
			e.away = e.keepers[:1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				ids, process := e.mergeUnsaved(), e.Node(e.id)
				e.Machines[e.id].Stop(nil)
				e.within(5*time.Second, "it closes", func() bool { return e.Check.View(e.Machines[e.id]).Stage == "closed" })
				meanwhile(e)
				e.within(11*time.Second, "it stops", func() bool { return !e.Machines[e.id].Up() }) // A dead disk has it wait for the other backup.
				if err := process.Unbacked(); err != nil {
					e.fatalf("the stop says: %v", err)
				}
				e.Replace(e.id)
				e.restart()
				e.expectLive(e.id, ids)
			})
		})
	}
}

// stallMerge has the edge begin a merge that is longer than the records that may wait for a dead disk.
func (e *estranged) stallMerge() (ids []string) {
	e.onlyWith(1)
	ids = e.audience(e.id, 5000)
	e.loseDisk(0)
	e.Machines[e.id].Disk.SetHealth(world.Full)
	e.withBoth()
	return ids
}

func TestALongMergeThatADeadDiskHoldsUpLosesNothing(t *testing.T) {
	for name, then := range map[string]func(e *estranged){
		"the disk heals": func(e *estranged) { e.Machines[e.id].Disk.SetHealth(world.Healthy) },
		"the machine is stopped and replaced": func(e *estranged) {
			e.Machines[e.id].Stop(nil)
			e.within(11*time.Second, "it stops", func() bool { return !e.Machines[e.id].Up() })
			e.Replace(e.id)
			e.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				ids := e.stallMerge()
				if v := e.Node(e.id).Edge(); v.Ready || v.Live == 0 || v.Live == len(ids) {
					e.fatalf("the merge is not held up: %+v", v)
				}
				then(e)
				e.settle()
				e.expectLive(e.id, ids)
			})
		})
	}
}
