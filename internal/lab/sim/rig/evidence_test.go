package rig_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// In each of these stories just one piece of evidence speaks against a start.

func TestASecondProcessOnOneMachineDoesNotResumeTheRun(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		s.stock(edge, 40)
		first := s.Machines[edge]
		second := s.Replace(edge)
		second.Disk.RollBack(first.Disk.Image())
		second.ShareBoot(first)
		s.Start(edge)
		if s.Run(time.Second); !s.inStage(edge, view.Restoring)() {
			s.fatalf("the second process is %s", s.Check.Edge(edge).Stage)
		}
	})
}

func TestEitherKindOfWitnessRefutesATrustedDisk(t *testing.T) {
	for name, lost := range map[string]func(wire.Message) bool{"a steward": ships, "a backup": is[*wire.Report]} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustAlways, func(s *stage) {
				edge := s.outsider()
				m, heal := s.Machines[edge], s.stock(edge, 40)
				s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && lost(m) }
				heal()
				snapshot := m.Disk.Image()
				ids := s.viewers(edge, 40)
				s.Run(2 * time.Second)
				m.PowerOff()
				m.Disk.RollBack(snapshot)
				s.Check.Excuse(edge)
				s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && m.Class() == wire.ClassBackup }
				s.Start(edge)
				s.Run(time.Second) // The backups are slower to answer than the stewards.
				s.Net.Blocked = nil
				s.expectHeld(edge, ids)
			})
		})
	}
}

// The first start sees that the log's end is missing, but can write nothing. The second has lost that evidence too.
func TestTheBootMarkRemembersThatALogWasFoundShort(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		m, heal := s.Machines[edge], s.stock(edge, 40)
		snapshot, frames := m.Disk.Image(), len(m.Disk.Synced(rig.EdgeLog))
		ids := s.viewers(edge, 10)
		s.Run(2 * time.Second)
		m.PowerOff()
		m.Disk.ZeroTail(rig.EdgeLog, len(m.Disk.Synced(rig.EdgeLog))-frames)
		s.Check.Excuse(edge)
		m.Disk.SetHealth(world.Full)
		s.Start(edge)
		s.Run(100 * time.Millisecond)
		m.Kill()
		m.Disk.SetHealth(world.Healthy)
		m.Disk.RollBack(snapshot)
		s.Start(edge)
		heal()
		s.expectHeld(edge, ids)
	})
}

func TestAnOrderToEndAFenceLapsesWithTheStartThatWasShown(t *testing.T) {
	t.Skip("not ported yet")
}

// The original is left with the leader and one more member, and the clone with the other two.
func TestAClonedMemberCannotJoinTwoMajorities(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		leader, v, _ := s.Leader(s.Plan().Links[core].Steward)
		rest := slices.DeleteFunc(slices.Clone(v.Voters), func(id unit.NodeID) bool { return id == leader })
		member, near, far := rest[0], []unit.NodeID{leader, rest[1]}, rest[2:]
		original := s.Machines[member]
		original.Unplugged = true
		clone := s.Replace(member)
		clone.Disk.RollBack(original.Disk.Image())
		cut := s.Net.Blocked
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { // No witness stops the original's edge.
			return to == member && (is[*wire.Standing](m) || m.Class() == wire.ClassBackup) || cut(from, to, m)
		}
		s.Start(member)
		s.Run(100 * time.Millisecond)

		original.Unplugged, original.Shuns, clone.Shuns = false, far, near
		s.Cut(near, far)
		s.Cut(far, near)
		s.demand("out", s.Others(v.Voters...)[:4]...)
		s.Run(5 * time.Second)
		if now, _, _ := s.Leader(v.Steward); slices.Contains(near, now) {
			s.fatalf("the clone's side has no leader")
		}
	})
}

// The release was lost with the disk, and its bandwidth has gone to another edge.
func TestRestoredReservationsThatExceedTheFenceAreNotKept(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.outsider(), s.request("out", most, time.Hour)
		s.obtain(2*time.Second, "an admit", edge, r)
		s.AwaitBackups(backupLimit)
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && ships(m) }
		s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
		s.obtain(5*time.Second, "another edge's admit", s.bystander(), s.request("out", most, time.Hour))
		s.wipe(edge)
		s.Net.Blocked = nil
		s.Start(edge)
		s.within(time.Second, "it is ready", s.ready(edge))
		var refusal error
		s.EndFences(edge, func(err error) { refusal = err })
		if s.Run(time.Second); refusal == nil || !strings.Contains(refusal.Error(), "exceed the fence") {
			s.failf(check.UnbackedQuota, "an order to keep more than the fence holds is answered: %v", refusal)
		}
	})
}

// The return arrives once the next run has been told that the quota is its own, and has spent it.
func TestAReturnThatOutlivesItsRunTakesNothingBack(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge, r := s.outsider(), s.request("out", most, time.Hour)
		m := s.Machines[edge]
		s.obtain(2*time.Second, "an admit", edge, r)
		s.Run(time.Second)
		m.Lag = 20 * time.Second
		s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
		if s.covet(3 * time.Second); s.Share(edge, core).Quota >= most {
			s.fatalf("it returned nothing")
		}
		m.PowerOff()
		m.Lag = 0
		s.Run(10 * time.Second)
		s.Start(edge)
		s.obtain(2*time.Second, "an admit", edge, s.request("out", most, time.Hour))
		s.Run(15 * time.Second)
	})
}
