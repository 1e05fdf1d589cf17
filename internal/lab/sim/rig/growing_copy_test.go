package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// growDuringFetch has a replacement's chunks wait on the line while its backups take more of the log.
func (s *stage) growDuringFetch(edge unit.NodeID, end func()) (ids []string, released string) {
	s.t.Helper()
	ids = s.viewers(edge, 3)
	s.AwaitBackups(backupLimit)
	var ships, chunks []func()
	hold := func(held *[]func(), from, to unit.NodeID, m wire.Message) bool {
		*held = append(*held, func() { s.Machines[to].Do(func() { s.Node(to).Receive(from, m) }) })
		return true
	}
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return from == edge && is[*wire.Ship](m) && hold(&ships, from, to, m)
	}
	released, ids = ids[0], append(ids[1:], s.viewers(edge, 2)...)
	s.ask(edge, call.Request{Op: call.Release, ID: released})
	s.Run(200 * time.Millisecond)
	end()

	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return to == edge && is[*wire.Chunk](m) && hold(&chunks, from, to, m)
	}
	s.Replace(edge)
	s.Start(edge)
	for _, held := range []*[]func(){&ships, &chunks} {
		s.Run(700 * time.Millisecond)
		for _, deliver := range *held {
			deliver()
		}
	}
	s.Net.Blocked = nil
	s.within(5*time.Second, "it is ready", s.ready(edge))
	s.AwaitBackups(backupLimit)
	return ids, released
}

func (s *stage) expectExactly(edge unit.NodeID, live []string, released string) {
	s.t.Helper()
	for _, id := range live {
		if a := s.ask(edge, call.Request{Op: call.Get, ID: id}); a.Outcome != call.OK {
			s.failf(check.Lost, "an admit that both backups had reads as %+v", a)
		}
	}
	if a := s.ask(edge, call.Request{Op: call.Get, ID: released}); a.Outcome == call.OK {
		s.failf(check.Revived, "a release that both backups had is undone")
	}
}

func TestWhatReachesABackupDuringAFetchIsRestored(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, released := s.growDuringFetch(edge, func() { s.wipe(edge) })
		s.expectExactly(edge, ids, released)
	})
}

func TestACloseThatReachesABackupDuringAFetchIsInherited(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, released := s.growDuringFetch(edge, func() { s.stop(edge) })
		s.expectExactly(edge, ids, released)
		s.expectOrdinary(edge, ids)
		s.expectNoFence()
	})
}
