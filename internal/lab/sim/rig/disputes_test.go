package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestAnEdgeThatHasJustDisputedTheTimeStillShowsAFreeze(t *testing.T) {
	for name, frozenBefore := range map[string]bool{"it was behind": false, "it showed another": true} {
		t.Run(name, func(t *testing.T) {
			onUntrustedMachines(t, 3, func(s *stage) {
				m, nodes := s.Machines[holder], s.Plan().Nodes
				peers := nodes[holder].Peers
				peer := peers[slices.IndexFunc(peers, func(id unit.NodeID) bool { return !nodes[id].StewardMachine })]
				trustsAfterHearing := func(time unit.Time) (trusts bool) {
					m.Do(func() {
						s.Node(holder).Receive(peer, &wire.Pong{Time: time, Wall: time, Trusted: true})
						trusts = s.Node(holder).Edge().Clock.Trusted
					})
					s.Run(100 * tick)
					return trusts
				}
				if frozenBefore {
					s.freezeBothClocks(time.Second, m)
					trustsAfterHearing(s.Time())
					m.Clock.Step = 0
					s.Run(100 * tick)
				} else {
					trustsAfterHearing(s.Time().Add(-time.Second))
				}
				if !s.Node(holder).Edge().Clock.Trusted {
					s.fatalf("the clock has not recovered")
				}
				if s.freezeBothClocks(time.Second, m); trustsAfterHearing(s.Time()) {
					s.fatalf("the peer's answer is ignored")
				}
			})
		})
	}
}

func TestAPeerThatWasJustAheadStillShowsAFreeze(t *testing.T) {
	for _, freeze := range []time.Duration{350 * time.Millisecond, time.Second} {
		t.Run(freeze.String(), func(t *testing.T) {
			scriptOn(t, withOneMachine, 2, func(s *stage) {
				if !s.stopsAdmits(s.Time().Add(300 * time.Millisecond)) {
					s.fatalf("the first answer disputes nothing")
				}
				s.Run(100 * tick)
				s.freezeBothClocks(freeze, s.Machines[holder])
				if !s.stopsAdmits(s.Time()) {
					s.fatalf("the peer's answer is ignored")
				}
			})
		})
	}
}

func TestAnEdgeThatKeepsGainingDisputesTheTimeAboutOnceASecond(t *testing.T) {
	scriptOn(t, withOneMachine, 1, func(s *stage) {
		const seconds, perSecond, spare = 30, 20, 10
		stops := 0
		for i := range seconds * perSecond {
			if s.stopsAdmits(s.Time().Add(time.Duration(260+10*(i%perSecond)) * time.Millisecond)) {
				stops++
			}
			s.Run(time.Second / perSecond)
		}
		if stops < seconds || stops > seconds+spare+1 {
			s.fatalf("it has stopped admits %d times in %d s", stops, seconds)
		}
	})
}

// stopsAdmits has an edge tell the holder the time, and reports whether that takes the holder's trust in its clock.
func (s *stage) stopsAdmits(told unit.Time) (stops bool) {
	nodes := s.Plan().Nodes
	peers := nodes[holder].Peers
	peer := peers[slices.IndexFunc(peers, func(id unit.NodeID) bool { return !nodes[id].StewardMachine })]
	s.Machines[holder].Do(func() {
		trusted := s.Node(holder).Edge().Clock.Trusted
		s.Node(holder).Receive(peer, &wire.Pong{Time: told, Wall: told, Trusted: true})
		stops = trusted && !s.Node(holder).Edge().Clock.Trusted
	})
	return stops
}
