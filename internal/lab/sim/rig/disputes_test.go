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

// A turn for each new lead would let a lying edge stop another's admits more often.
func TestKnownIssueAPeerThatWasJustAheadCannotShowAFreeze(t *testing.T) {
	knownBreach(t, withOneMachine, refused, func(s *stage, wasAhead bool) {
		m, nodes := s.Machines[holder], s.Plan().Nodes
		peers := nodes[holder].Peers
		peer := peers[slices.IndexFunc(peers, func(id unit.NodeID) bool { return !nodes[id].StewardMachine })]
		hear := func(time unit.Time) { s.Node(holder).Receive(peer, &wire.Pong{Time: time, Wall: time, Trusted: true}) }
		if wasAhead {
			m.Do(func() { hear(s.Time().Add(300 * time.Millisecond)) })
		}
		s.Run(100 * tick)
		s.freezeBothClocks(time.Second, m)
		m.Do(func() {
			hear(s.Time())
			s.promise(!s.Node(holder).Edge().Clock.Trusted, refused, "the peer's answer is ignored")
		})
	})
}
