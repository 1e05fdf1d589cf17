package rig_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestRestoredReservationsAreNotKeptWhileAFormerBackupIsUnread(t *testing.T) {
	for name, hasCopy := range map[string]bool{"it has the log": true, "it has nothing": false} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				edge := s.outsider()
				ids, former := s.viewers(edge, 3), s.Plan().Nodes[edge].Backups
				s.AwaitBackups(backupLimit)
				s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
					return m.Class() == wire.ClassBackup && (from == edge || to == edge)
				}
				s.change(func(net *topology.Topology) {
					net.Edges = slices.DeleteFunc(net.Edges, func(e topology.Edge) bool {
						return e.ID == s.Plan().Nodes[former[0]].Name || e.ID == s.Plan().Nodes[former[1]].Name
					})
				})
				s.wipe(edge)
				if !hasCopy {
					for _, id := range former {
						s.Machines[id].Kill()
						s.Machines[id].Disk.Corrupt(copyOf(edge))
						s.Start(id)
					}
				}
				s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
					return m.Class() == wire.ClassBackup && to == edge && slices.Contains(former, from)
				}
				s.Start(edge)
				s.within(10*time.Second, "it is in doubt", s.inStage(edge, recovery.InDoubt))
				keep := func() (err error) {
					n := s.Node(edge)
					s.Machines[edge].Do(func() { err = n.EndDoubt(recovery.FenceEnd{Start: n.Edge().Saved.Incarnation, KeepRestored: true}) })
					return err
				}
				if err := keep(); err == nil || !strings.Contains(err.Error(), "may hold the rest") {
					s.fatalf("the order is answered: %v", err)
				}

				s.Net.Blocked = nil
				s.Run(3 * time.Second)
				s.EndFences(edge, true, func(err error) {
					if err != nil {
						s.fatalf("once the former backups have answered, the order is refused: %v", err)
					}
				})
				s.within(10*time.Second, "the order is carried out", func() bool {
					return s.inStage(edge, recovery.Serving)() && !s.Node(edge).Edge().EndingFences
				})
				if hasCopy {
					s.expectOrdinary(edge, ids)
				}
			})
		})
	}
}
