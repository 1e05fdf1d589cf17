package rig_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// compacting reports whether an edge's log has a base that no trim has completed.
func (s *stage) compacting(edge unit.NodeID) bool {
	for _, f := range slices.Backward(s.frames(edge)) {
		if f.Trim || f.Base {
			return !f.Trim
		}
	}
	return false
}

// crowdedLog admits some reservations, and modifies one until the edge's log is being compacted.
func (s *stage) crowdedLog(edge unit.NodeID, nearly func()) (ids []string) {
	for range 300 {
		r := s.request("home", 1000, maxTTL)
		r.ID += strings.Repeat("-", 100)
		if !s.Await(time.Second, tick, func() bool { return s.ask(edge, r).Outcome == call.OK }) {
			s.fatalf("%s is not admitted", r.ID)
		}
		ids = append(ids, r.ID)
	}
	for n := 0; !s.compacting(edge); n++ {
		if n == 6000 {
			nearly()
		}
		s.Ask(edge, call.Request{Op: call.Modify, ID: ids[0], Rate: unit.Kbps(1 + n%2)}, nil)
		if n%10 == 0 {
			s.Run(tick)
		}
		if n > 20_000 {
			s.fatalf("the log is never compacted")
		}
	}
	return ids
}

func TestCompactionCausesNoSyncsAndEndsWithTraffic(t *testing.T) {
	scriptWithFewEvents(t, func(s *stage) {
		edge := s.bystander()
		ids := s.crowdedLog(edge, func() {})
		s.Run(10 * tick)
		frames := len(s.frames(edge))
		if s.Run(100 * tick); len(s.frames(edge)) != frames || !s.compacting(edge) {
			s.fatalf("with no requests, the log went from %d to %d frames", frames, len(s.frames(edge)))
		}
		for i := 0; s.compacting(edge); i++ {
			if i == len(ids) {
				s.fatalf("as many changes as there are reservations did not end the compaction")
			}
			s.ask(edge, call.Request{Op: call.Modify, ID: ids[i], Rate: 3})
		}
		s.Machines[edge].Crash(powerLoss)
		s.Start(edge)
		s.expectLive(edge, ids)
	})
}

func TestABackupThatJoinsDuringACompactionGetsAWholeCopy(t *testing.T) {
	for name, restarts := range map[string]bool{"in that run": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			scriptWithFewEvents(t, func(s *stage) {
				edge := s.bystander()
				backups := s.Plan().Nodes[edge].Backups
				wiped := s.Machines[backups[0]]
				// While a backup is away, the edge keeps the frames from the base on for it.
				ids := s.crowdedLog(edge, func() { wiped.Crash(powerLoss) })
				wiped.Disk.Wipe()
				s.Check.Excuse(wiped.ID)
				if restarts {
					s.Machines[edge].Crash(powerLoss)
					s.Start(edge)
				}
				s.Start(wiped.ID)
				s.Run(800 * time.Millisecond)

				s.Machines[backups[1]].Crash(powerLoss)
				s.Machines[edge].Crash(powerLoss)
				s.Machines[edge].Disk.Wipe()
				s.Check.Excuse(edge)
				s.Start(edge)
				s.giveUp(time.Second, edge, backups[1])
				s.expectLive(edge, ids)
			})
		})
	}
}

func TestARestartFinishesACompaction(t *testing.T) {
	scriptWithFewEvents(t, func(s *stage) {
		edge := s.bystander()
		ids := s.crowdedLog(edge, func() {})
		s.Machines[edge].Crash(powerLoss)
		s.Start(edge)
		s.within(100*tick, "the log is compacted", func() bool { return !s.compacting(edge) })
		s.expectLive(edge, ids)
	})
}

// scriptWithFewEvents gives the nodes so little memory that they keep few events. A log is not
// compacted while most of it is events that must be kept.
func scriptWithFewEvents(t *testing.T, story func(s *stage)) {
	scriptOn(t, network, 5, story, func(s *stage) { s.Memory = 2 << 20 })
}
