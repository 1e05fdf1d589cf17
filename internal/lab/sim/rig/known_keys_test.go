package rig_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// These stories show what a stolen key can still do beside steward machines. All are expected to fail.

const believedLie check.Name = "believed-lie"

func TestKnownIssueAnEdgesKeyDeclaresItsLinkDownAtARefounding(t *testing.T) {
	knownBreach(t, withMachines(1, 2, 3), believedLie, func(s *stage, refounds bool) {
		steward, before := s.Plan().Links[core].Steward, s.Time()
		s.Run(time.Second)
		s.tamper(func(_ unit.NodeID, m wire.Message) bool {
			report, ok := m.(*wire.Report)
			if ok = ok && report.Group.Steward == steward; ok {
				report.States = []wire.LinkState{{Link: core, Down: true, At: before}}
			}
			return ok
		})
		if refounds {
			s.refound(steward)
		}
		s.Ask(stolen, s.request("out", unit.Mbps, time.Second), nil)
		down := s.Await(5*time.Second, tick, func() bool {
			_, v, _ := s.Leader(steward)
			return slices.ContainsFunc(v.Links, func(l view.Link) bool { return l.Down })
		})
		s.promise(!down, believedLie, "the link is down on the edge's word")
	})
}

func machinesForAnEvening() *topology.Topology {
	net := withMachines(1, 2, 3)()
	net.MaxTTL = eveningTTL
	return net
}

// offerAlteredCopy takes the disk of an edge whose first backup is stolen. The thief changes the ids in its copy, and is heard first.
func (s *stage) offerAlteredCopy(meanwhile func(victim unit.NodeID, home unit.StewardID)) {
	victim := unit.NodeID(slices.IndexFunc(s.Plan().Nodes, func(n plan.Node) bool { return len(n.Backups) > 0 && n.Backups[0] == stolen }))
	r := s.request("out", unit.Mbps, s.Plan().MaxTTL)
	s.obtain(time.Second, "a reservation", victim, r)
	s.Run(2 * time.Second)
	s.wipe(victim)
	home, _ := s.Plan().Home(victim)
	meanwhile(victim, home)
	s.tamper(func(_ unit.NodeID, m wire.Message) bool {
		chunk, ok := m.(*wire.Chunk)
		for i := 0; ok && i < len(chunk.Frames); i++ {
			chunk.Frames[i].Data = bytes.ReplaceAll(chunk.Frames[i].Data, []byte("id"), []byte("xx"))
		}
		return ok
	})
	sound := s.Machines[s.Plan().Nodes[victim].Backups[1]]
	sound.Shuns = []unit.NodeID{victim}
	s.Start(victim)
	s.Run(3 * time.Second)
	sound.Shuns = nil
	s.within(5*time.Second, "the edge is ready", s.ready(victim))
	s.Ask(victim, call.Request{Op: call.Get, ID: strings.Replace(r.ID, "id", "xx", 1)}, nil)
	s.Run(time.Second)
}

// The edge's key was on its machine and in its home's books, and all have gone.
func TestKnownIssueABackupsKeyForgesACopyIfNoBooksOutliveItsHome(t *testing.T) {
	knownBreach(t, machinesForAnEvening, check.Altered, func(s *stage, refounds bool) {
		s.offerAlteredCopy(func(victim unit.NodeID, home unit.StewardID) {
			if refounds {
				s.refound(home, victim)
			}
		})
	})
}
