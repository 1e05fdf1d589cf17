package rig_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// These stories are about where the key is kept with which an edge checks its copies.

func (s *stage) demandProof() {
	s.propose(placement.Amend(s.Plan(), func(p *plan.Plan) { p.MachinesOnly = true }))
}

// outliveDisk takes an edge's disk, and demands that it gets its reservations back.
func (s *stage) outliveDisk(edge unit.NodeID, ids []string) {
	s.t.Helper()
	s.wipe(edge)
	s.Machines[edge].Shuns = nil
	s.Start(edge)
	s.within(10*time.Second, "the edge is ready", s.ready(edge))
	s.expectLive(edge, ids)
}

func TestNoCopyHoldsTheSecretThatItIsCheckedWith(t *testing.T) {
	robbed(t, func(s *stage, victim unit.NodeID, ids []string) {
		var key *wire.LogKey
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
			for _, part := range wire.Parts(m) {
				if r, ok := part.(*wire.Register); ok && to == victim {
					key = r.Key
				}
			}
			return false
		}
		for range 2 {
			s.Run(5 * time.Second)
			_, copied := s.copyOf(victim, stolen)
			s.outliveDisk(victim, ids)
			if key == nil || slices.ContainsFunc(copied, func(f disk.Frame) bool { return bytes.Contains(f.Data, key.Secret[:]) }) {
				s.fatalf("the start has no key, or one that its backup can read")
			}
		}
	})
}

// The edge is parted from its home after so many of its lists have got there.
func TestAResumedRunsCopiesAreGoodAtEachStepToAKey(t *testing.T) {
	t.Parallel()
	for lists := range uint32(4) {
		t.Run(fmt.Sprint(lists), func(t *testing.T) {
			besideAThief(t, func(s *stage, victim unit.NodeID, ids []string) {
				var first uint32
				s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
					return from == victim && slices.ContainsFunc(wire.Parts(m), func(part wire.Message) bool {
						told, ok := part.(*wire.ListBackups)
						if ok {
							first = cmp.Or(first, told.List.Change)
						}
						return ok && told.List.Change >= first+lists
					})
				}
				s.demandProof()
				s.Run(3 * time.Second)
				s.Machines[victim].Shuns = s.Plan().Hosts()
				s.Machines[victim].Kill()
				s.Start(victim)
				s.within(time.Second, "the edge resumes", func() bool { return s.Node(victim).Edge().Verdict == view.Resumed })
				r := s.request("out", unit.Kbps(1), eveningTTL)
				s.obtain(time.Second, "an admit without its home", victim, r)
				s.Run(2 * time.Second)
				s.Net.Blocked = nil
				s.outliveDisk(victim, append(ids, r.ID))
			})
		})
	}
}

func TestARefoundedHomeChecksCopiesWithTheKeysOfSurvivingBooks(t *testing.T) {
	scriptOn(t, machinesForAnEvening, 1, func(s *stage) {
		s.offerAlteredCopy(func(victim unit.NodeID, home unit.StewardID) {
			legacy := s.Node(s.Plan().Hosts()[0]).Legacy(home, nil)
			for _, id := range s.Plan().Hosts() {
				s.Node(id).Inherit(home, legacy)
			}
			s.refound(home, victim)
		})
	})
}

// A backup offers what it had before the key, which it could as well have made up. The other loses its disk with the edge.
func TestACopyFromBeforeTheKeyIsTakenOnlyWhileABackupMayHaveNoOther(t *testing.T) {
	t.Parallel()
	for _, missed := range []bool{false, true} {
		s := &stage{t: t, Cluster: rig.New(machinesForAnEvening(), world.Config{Seed: 1})}
		s.Plan().MachinesOnly = false
		v := s.Play(func() {
			s.begin()
			victim := unit.NodeID(slices.IndexFunc(s.Plan().Nodes, func(n plan.Node) bool { return len(n.Backups) > 0 && n.Backups[0] == stolen }))
			ids, thief, other := s.viewers(victim, 1), s.Machines[stolen], s.Plan().Nodes[victim].Backups[1]
			s.Run(3 * time.Second)
			before := thief.Disk.Image()
			if missed {
				thief.Shuns = []unit.NodeID{victim}
			}
			s.demandProof()
			s.Run(5 * time.Second)
			s.wipe(victim)
			s.wipe(other)
			s.wipe(stolen)
			thief.Disk.RollBack(before)
			thief.Shuns = nil
			s.startAll(stolen, other, victim)
			s.within(10*time.Second, "the edge is ready", s.ready(victim))
			if taken := s.get(victim, ids[0]).Outcome == call.OK; taken != missed {
				s.fatalf("the backup has missed the key: %t, and its copy is taken: %t", missed, taken)
			}
		})
		if v != nil {
			t.Error(v)
		}
	}
}
