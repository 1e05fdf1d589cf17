package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

const rivalOfTwice, runsTwice unit.NodeID = 0, 1

// replaceAndLoseTheBooks has a new machine book most of the link and fall silent. The steward then loses its disk,
// and the old machine, which this returns, reaches it again.
func (s *stage) replaceAndLoseTheBooks() (original *world.Machine) {
	original, host := s.Machines[runsTwice], s.Plan().Hosts()[0]
	original.Unplugged = true
	replacement := s.Replace(runsTwice)
	s.Start(runsTwice)
	s.within(10*time.Second, "the replacement is ready", s.ready(runsTwice))
	s.obtain(2*time.Second, "it books most of the link", runsTwice, s.request("out", most, time.Hour))
	s.Run(2 * time.Second)

	replacement.Unplugged = true
	s.Machines[host].PowerOff()
	s.Machines[host].Disk.Wipe()
	s.Check.Excuse(host)
	s.Start(host)
	original.Unplugged, original.Shuns = false, s.Others(runsTwice, host)
	return original
}

func TestAReplacedMachineThatReportsFirstLiftsNoFenceOfARefounding(t *testing.T) {
	for name, c := range map[string]struct{ slowBackups, crashes, emptyBackup bool }{
		"it reaches no backup":             {},
		"its process starts again":         {crashes: true},
		"its backups answer late":          {slowBackups: true},
		"the one that it reaches is empty": {emptyBackup: true},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, withOneMachine, 1, func(s *stage) {
				original := s.replaceAndLoseTheBooks()
				if c.slowBackups {
					original.Shuns = nil
					s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == runsTwice && m.Class() == wire.ClassBackup }
				}
				if backups := s.Plan().Nodes[runsTwice].Backups; c.emptyBackup {
					original.Shuns = backups[1:]
					s.Machines[backups[0]].PowerOff()
					s.Replace(backups[0])
					s.Start(backups[0])
				}
				s.Run(time.Second)
				if s.refound(plan.Arbiter); c.crashes {
					original.Kill()
					s.StartOn(original)
				}
				s.Net.Blocked = nil
				if s.admitsMost(rivalOfTwice) {
					s.t.Error("what the replacement has booked is granted again")
				}
			})
		})
	}
}

func TestASoundEdgeThatReachesNoBackupAtARefoundingRenewsAndItsFenceCanBeEnded(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.away = e.keepers
		e.refound(e.Plan().Links[core].Steward)
		e.Run(5 * time.Second)
		if len(e.Check.Edge(e.id).Fences) == 0 {
			e.fatalf("it has no fence")
		}
		if a := e.get(e.id, "unknown"); a.Outcome != call.NotFound {
			e.fatalf("it has lost nothing, but says %+v", a)
		}
		e.obtain(time.Second, "a renewal", e.id, call.Request{Op: call.Extend, ID: ids[0], TTL: time.Hour})
		e.endFences(operator.FenceChoice{})
		e.obtain(2*time.Second, "another edge's admit", e.keepers[0], e.request("out", most, time.Hour))
		e.expectLive(e.id, ids)
	})
}
