package rig_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// delay loses the messages of some kind for a while.
func (s *stage) delay(d time.Duration, which func(from, to unit.NodeID, m wire.Message) bool) {
	until := s.Now() + d
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { return s.Now() < until && which(from, to, m) }
}

// lag keeps a member from the others for a while.
func (s *stage) lag(member unit.NodeID) {
	s.delay(time.Hour, func(from, to unit.NodeID, m wire.Message) bool {
		return (from == member || to == member) && m.Class() == wire.ClassRaft
	})
	s.Run(2 * time.Second)
}

// grantsTwiceBesideLateCopies puts the holder back with the members, but for one that lags if there are several.
// Only the holder's backups then remember its grant, and their copies are made late.
func (s *stage) grantsTwiceBesideLateCopies(makeLate func(*stage)) bool {
	back := append(s.Plan().Hosts(), holder)
	if keeper := s.Plan().Nodes[holder].Backups[1]; len(s.Plan().Hosts()) > 1 {
		back = slices.DeleteFunc(back, func(id unit.NodeID) bool { return id == keeper || !s.Machines[id].Up() })
		s.lag(keeper)
	}
	putBack := s.snapshot(back...)
	s.bookMost()
	s.padLog(holder)
	s.Run(200 * time.Millisecond)
	putBack()
	makeLate(s)
	s.startAll(back...)
	return s.admitsMost(rival)
}

// padLog adds some 80 kB to an edge's log.
func (s *stage) padLog(edge unit.NodeID) {
	for range 500 {
		r := s.request("out", 1, time.Hour)
		r.ID += strings.Repeat("-", 100)
		s.obtain(time.Second, "a small admit", edge, r)
	}
}

func darkBackups(d time.Duration) func(*stage) {
	return func(s *stage) {
		s.delay(d, func(_, to unit.NodeID, m wire.Message) bool { return to == holder && m.Class() == wire.ClassBackup })
	}
}

func slowLine(bytesPerSecond int) func(*stage) {
	return func(s *stage) { s.Net.Blocked, s.Machines[holder].In.BytesPerSecond = nil, bytesPerSecond }
}

func expectBackupsBearWitness(t *testing.T, makeLate func(*stage)) {
	t.Parallel()
	for name, machines := range map[string]int{"one member": 1, "a member lags": 3} {
		t.Run(name, func(t *testing.T) {
			onEitherDisk(t, machines, func(s *stage) {
				if s.grantsTwiceBesideLateCopies(makeLate) {
					s.failf(check.Overbooked, "the link is granted twice")
				}
			})
		})
	}
}

func TestTheBackupsOfAnEdgeThatIsPutBackBearWitnessForIt(t *testing.T) {
	expectBackupsBearWitness(t, darkBackups(3*time.Second))
}

func TestBackupsBearWitnessHoweverSlowlyTheirEdgeReadsItsCopy(t *testing.T) {
	expectBackupsBearWitness(t, slowLine(12_000))
}

func TestOneBackupBearsWitnessAlthoughTheOtherIsASilentMember(t *testing.T) {
	onEitherDisk(t, 5, func(s *stage) {
		s.cutPower(s.Plan().Nodes[holder].Backups[:1])
		if s.grantsTwiceBesideLateCopies(darkBackups(500 * time.Millisecond)) {
			s.failf(check.Overbooked, "the link is granted twice")
		}
	})
}
