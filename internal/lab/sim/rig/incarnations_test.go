package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// hermit is an edge whose messages a script lets through to one backup or the other.
type hermit struct {
	*stage
	id      unit.NodeID
	backups []unit.NodeID
	deaf    []unit.NodeID // backups that do not hear it
	unknown bool          // no steward hears it
}

func newHermit(s *stage) *hermit {
	h := &hermit{stage: s, id: s.bystander()}
	h.backups = s.Plan().Nodes[h.id].Backups
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		_, checkIn := m.(*wire.CheckIn)
		return from == h.id && (checkIn && h.unknown || m.Class() == wire.ClassBackup && slices.Contains(h.deaf, to))
	}
	return h
}

func (h *hermit) incarnation() unit.IncarnationID { return h.Check.Edge(h.id).Saved.Incarnation }

// liveUnseen wipes the disk for an incarnation that only the first backup hears of, and ends that incarnation at once.
func (h *hermit) liveUnseen() {
	old := h.incarnation()
	h.deaf, h.unknown = h.backups[1:], true
	h.wipe(h.id)
	h.Start(h.id)
	h.within(time.Second, "a backup has the new incarnation", func() bool {
		backups := h.Check.Edge(h.id).Backups
		return len(backups) > 0 && backups[0].Has.Incarnation != old && backups[0].Has.Incarnation == h.incarnation() && h.incarnation() != 0
	})
	h.Machines[h.id].Crash(powerLoss)
	h.deaf, h.unknown = h.backups[:1], false
}

func (s *stage) wipe(edge unit.NodeID) {
	s.Machines[edge].Crash(powerLoss)
	s.Machines[edge].Disk.Wipe()
	s.Check.Excuse(edge)
}

func TestLateWordOfAnEarlierLifeFencesNothing(t *testing.T) {
	script(t, func(s *stage) {
		h := newHermit(s)
		s.Machines[h.id].Clock.Skew = 150 * time.Millisecond
		h.liveUnseen()
		s.Machines[h.id].Clock.Skew = -150 * time.Millisecond // so its own clock has the two incarnations the wrong way round
		s.wipe(h.id)
		s.Start(h.id)
		kept := s.request("out", 5*unit.Mbps, maxTTL)
		s.obtain(time.Second, "an admit", h.id, kept)
		incarnation := h.incarnation()

		s.Machines[h.id].Crash(powerLoss)
		h.deaf = nil
		s.Start(h.id)
		s.Run(time.Second)
		if a := s.ask(h.id, call.Request{Op: call.Extend, ID: kept.ID, TTL: maxTTL}); a.Outcome != call.OK || h.incarnation() != incarnation {
			s.fatalf("incarnation %d became %d, and an Extend is answered %+v", incarnation, h.incarnation(), a)
		}
		s.Machines[h.id].Clock.Skew = 0
		s.conclude()
	})
}

// The same incarnations in the other order. Only their dates tell this story from the last.
func TestWordOfALaterLifeShowsARollback(t *testing.T) {
	script(t, func(s *stage) {
		h := newHermit(s)
		m := s.Machines[h.id]
		h.deaf, m.Clock.Skew = h.backups[:1], 150*time.Millisecond
		s.wipe(h.id)
		s.Start(h.id)
		s.obtain(time.Second, "an admit", h.id, s.request("out", 5*unit.Mbps, maxTTL))
		incarnation, image := h.incarnation(), m.Disk.Image()

		m.Clock.Skew = -150 * time.Millisecond
		h.liveUnseen()
		m.Disk.RollBack(image)
		for _, log := range m.Disk.Logs() {
			if log.Kind == disk.Replica { // rolled-back replicas are another story
				m.Disk.Corrupt(log)
			}
		}
		h.deaf, m.Clock.Skew = nil, 0
		s.Start(h.id)
		s.within(time.Second, "it is ready", func() bool { return s.Check.Edge(h.id).Ready })
		if h.incarnation() == incarnation {
			s.fatalf("it took an old disk for current")
		}
		s.conclude()
	})
}

func TestASlowClockDoesNotLetANewDiskFoundAStewardAgain(t *testing.T) {
	script(t, func(s *stage) {
		id := s.Plan().Links[north].Steward
		founder := s.Machines[s.bystander()]
		second := s.Machines[s.bystander(founder.ID)]
		next, err := placement.Refound(s.Plan(), id, s.Others(founder.ID, second.ID), s.Time().Add(50*time.Millisecond))
		if err != nil {
			s.fatalf("%v", err)
		}
		arbiter := s.leaderOf(core)
		s.OrderFounders(next)
		s.Machines[arbiter].Do(func() { _ = s.Node(arbiter).ProposePlan(next) })
		s.within(100*time.Millisecond, "it founds the steward", func() bool {
			v, hosted := s.Node(founder.ID).Steward(id, false)
			return hosted && v.Generation > 0
		})

		second.PowerOff() // Nobody is left to invite it.
		founder.Clock.Skew = -150 * time.Millisecond
		s.wipe(founder.ID)
		s.Start(founder.ID)
		s.within(time.Second, "it has the plan again", func() bool { return s.Node(founder.ID).Plan().Rank() == next.Rank() })
		s.Run(time.Second)
		if v, hosted := s.Node(founder.ID).Steward(id, false); hosted {
			s.fatalf("it founded the steward a second time: %+v", v)
		}
	})
}

func TestAnOlderLifesTombstoneDoesNotDenyALaterAdmit(t *testing.T) {
	script(t, func(s *stage) {
		h := newHermit(s)
		r := s.request("out", 5*unit.Mbps, maxTTL)
		h.deaf = h.backups[1:]
		s.ask(h.id, call.Request{Op: call.Release, ID: r.ID})
		s.Run(100 * time.Millisecond)

		h.deaf = h.backups[:1] // the one that knows of the release
		s.wipe(h.id)
		s.Start(h.id)
		r = s.regaining(r)
		s.obtain(time.Second, "an admit", h.id, r)
		s.Run(100 * time.Millisecond)

		h.deaf = nil
		s.wipe(h.id)
		s.Start(h.id)
		s.within(time.Second, "it is ready", func() bool { return s.Check.Edge(h.id).Ready })
		for _, again := range []call.Request{{Op: call.Get, ID: r.ID}, r} {
			if a := s.ask(h.id, again); a.Outcome != call.OK && a.Outcome != call.MaybeLost {
				s.fatalf("%+v is answered %+v", again, a)
			}
		}
	})
}
