package chaos

import (
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// inOrder plays a story on the first cluster whose first node is a trusted edge with one backup.
func inOrder(story func(run *trial, edge, keeper *world.Machine)) *check.Violation {
	for seed := uint64(0); ; seed++ {
		run := newTrial(seed, nil)
		run.first = run.Plan()
		if n := run.first.Nodes[0]; len(n.Backups) != 1 || len(n.Paths) == 0 || n.TrustDisk != plan.TrustAlways {
			continue
		}
		return run.Play(func() {
			run.enrol(run.Machines, 0)
			run.awaitOrder()
			story(run, run.Machines[0], run.backupsOf(run.Machines[0])[0])
		})
	}
}

func (t *trial) reserveLeast(edge *world.Machine, id string) {
	t.Ask(edge.ID, call.Request{Op: call.Reserve, ID: id, Path: t.Plan().Nodes[edge.ID].Paths[0].Name, Rate: 1, TTL: t.Plan().MaxTTL, Wait: time.Second}, nil)
}

// upsetFor has an edge cease to be ready while its backup catches up. A fault still silences one of the two, if silent picks any.
func upsetFor(d time.Duration, silent func(edge, keeper *world.Machine) *world.Machine) *check.Violation {
	return inOrder(func(run *trial, edge, keeper *world.Machine) {
		if silent != nil {
			run.nodes[silent(edge, keeper).ID].silentUntil = run.Now() + 2*time.Second
		}
		run.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { _, is := m.(*wire.Ship); return is && from == edge.ID }
		run.reserveLeast(edge, "r")
		run.Run(time.Second)
		run.After(time.Second, func() {
			edge.Disk.SetHealth(world.Stalled)
			run.reserveLeast(edge, "unsaved")
		})
		run.After(4*time.Second, func() { run.Net.Blocked = nil })
		run.After(d, func() { edge.Disk.SetHealth(world.Healthy) })
		run.awaitOrder()
	})
}

func TestAnEdgeMustStayInOrderWhileItsBackupsCatchUp(t *testing.T) {
	if v := upsetFor(20*time.Second, nil); v == nil || !strings.Contains(v.Detail, "order has not lasted") {
		t.Errorf("got %v", v)
	}
}

func TestOnlyTheEdgeThatAFaultStillSilencesMayCheckInAgain(t *testing.T) {
	edge := func(m, _ *world.Machine) *world.Machine { return m }
	keeper := func(_, m *world.Machine) *world.Machine { return m }
	if v := upsetFor(20*time.Second, edge); v != nil {
		t.Errorf("a silenced edge that comes back gives %v", v)
	}
	if v := upsetFor(2*patience, edge); v == nil || v.Name != check.Stuck {
		t.Errorf("one that does not gives %v", v)
	}
	if v := upsetFor(20*time.Second, keeper); v == nil || !strings.Contains(v.Detail, "order has not lasted") {
		t.Errorf("an edge beside a silenced node gives %v", v)
	}
}

// stoppedLate begins a clean stop just before the wait for order. It ends while the edge's backup catches up, and the next run cannot check in for a while.
func stoppedLate(d time.Duration) *check.Violation {
	return inOrder(func(run *trial, edge, _ *world.Machine) {
		run.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return m.Class() == wire.ClassBackup }
		run.reserveLeast(edge, "r")
		run.Run(time.Second)
		edge.Stop(func() {
			run.Net.Blocked = func(from, _ unit.NodeID, _ wire.Message) bool { return from == edge.ID } // If it led its home, its check-in would cross no network.
			run.StartOn(edge)
		})
		run.After(d, func() { run.Net.Blocked = nil })
		run.awaitOrder()
	})
}

func TestOrderBeginsOnlyOnceEveryStopIsOver(t *testing.T) {
	if v := stoppedLate(20 * time.Second); v != nil {
		t.Errorf("an edge that comes back gives %v", v)
	}
	if v := stoppedLate(2 * patience); v == nil || v.Name != check.Stuck {
		t.Errorf("one that does not gives %v", v)
	}
}

func pairInOrder(story func(run *trial, leader, other *world.Machine)) *check.Violation {
	seed := uint64(0)
	for !HasPairs(seed) || drawFocus(randOf(seed)) != trusted {
		seed++
	}
	run := newTrial(seed, nil)
	run.first = run.Plan()
	return run.Play(func() {
		run.enrol(run.Machines, 0)
		run.awaitOrder()
		leader, other, _ := run.pairOf(0)
		story(run, leader, other)
	})
}

func TestAPairMayPartWhileOrderIsAwaitedOnlyForALateHangUp(t *testing.T) {
	for _, hangsUp := range []bool{false, true} {
		v := pairInOrder(func(run *trial, leader, other *world.Machine) {
			shipsAt, partsAt, pairsAt := run.Now()+4*time.Second, run.Now()+2*time.Second, run.Now()+8*time.Second
			run.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
				_, ships := m.(*wire.Ship)
				_, follows := m.(*wire.Mirrored)
				return ships && from == leader.ID && run.Now() < shipsAt || follows && run.Now() >= partsAt && run.Now() < pairsAt
			}
			run.reserveLeast(leader, "r")
			run.Run(time.Second)
			if hangsUp {
				run.After(partsAt-run.Now(), other.HangUp)
			}
			run.awaitOrder()
		})
		if (v == nil) != hangsUp || v != nil && v.Name != check.Stuck {
			t.Errorf("with a hang-up: %v; it gives %v", hangsUp, v)
		}
	}
}
