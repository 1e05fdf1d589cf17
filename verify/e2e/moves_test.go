package e2e

import (
	"fmt"
	"strings"
	"testing"

	"headroom/internal/lab/workload"
)

func startSmallSite(t *testing.T, edges int) *site {
	t.Helper()
	t.Parallel()
	text := untrusted + "\nmax_ttl: 1h\nlinks: [{id: shared, capacity: 1Gbps}]\nedges:\n"
	for i := 1; i <= edges; i++ {
		text += fmt.Sprintf("  - {id: n%d, region: r%d, paths: {p: [shared]}}\n", i, i%3)
	}
	s := startSiteOf(t, binary, text)
	s.admit(victim, 10)
	return s
}

// move starts an edge from a copy of its closed folder, and does not wait for it.
func (s *site) move(edge string) {
	s.t.Helper()
	for _, action := range []workload.Action{workload.Stop, workload.Copy, workload.Restore, workload.Restart} {
		s.do(action, edge)
	}
}

func TestEdgesMovedInQuickSuccessionNeedNoCommand(t *testing.T) {
	t.Parallel()
	for _, edges := range []int{3, 5} {
		t.Run(fmt.Sprint(edges), func(t *testing.T) {
			s := startSmallSite(t, edges)
			for _, edge := range s.names {
				s.move(edge)
			}
			check(t, s.awaitReady())
			s.nothingLost()
			s.fillsUp(victim)
		})
	}
}

func TestOneCommandFinishesAMoveInAClusterOfOneOrTwo(t *testing.T) {
	t.Parallel()
	for _, edges := range []int{1, 2} {
		t.Run(fmt.Sprint(edges), func(t *testing.T) { moveWithOneCommand(t, startSmallSite(t, edges)) })
	}
}

func moveWithOneCommand(t *testing.T, s *site) {
	s.move(victim)
	check(t, logHas(s.logOf(victim), "must follow the next start"))
	eventually(t, func() error {
		state, err := s.state(victim)
		return unless(strings.Contains(state.GetWaiting(), "headroom attest all"), "it has %v, %v", state, err)
	})
	s.advises("attest all")
	succeeds(t, s.args("attest all --yes")...)
	check(t, s.awaitReady())
	s.nothingLost()
	s.fillsUp(victim)
}
