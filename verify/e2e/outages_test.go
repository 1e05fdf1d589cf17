package e2e

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// These tests want each outage to cost nothing that lasts. The horizons are an hour away, so a
// test that had to wait for one would fail. benchmarks/recovery has the times.

func TestAPlannedMoveCostsNothing(t *testing.T) {
	t.Parallel()
	for name, move := range map[string][]workload.Action{
		"to an empty disk":       {workload.Stop, workload.Wipe},
		"with a copy of the old": {workload.Stop, workload.Copy, workload.Restore},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, 3, untrusted)
			s.admit(victim, 40)
			for _, action := range move {
				s.do(action, victim)
			}
			s.restart(victim)
			s.nothingLost()
			s.fillsUp(victim)
		})
	}
}

func (s *site) extend(v viewer) error {
	answer, err := s.clients[v.edge].Admission.Extend(s.t.Context(), &v1.ExtendRequest{
		Id: v.id, Until: &v1.ExtendRequest_Ttl{Ttl: durationpb.New(50 * time.Minute)},
	})
	return errors.Join(err, unless(answer.GetAdmitted() != nil && !answer.GetAdmitted().Unconfirmed, "extending %v: %v", v, answer))
}

func TestOneCommandEndsTheDoubtOfADestroyedMachine(t *testing.T) {
	s := startSite(t, 3, untrusted)
	s.admit(rival, 30)
	s.admit(victim, 20)
	s.awaitBackups(victim)
	s.do(workload.PowerOff, victim)
	s.do(workload.Wipe, victim)
	s.restart(victim)
	last := s.viewers[len(s.viewers)-1]
	if found, _ := s.read(last); !s.fenced(victim) || found == nil {
		t.Fatalf("the edge has no fence, or has restored %v", found)
	}
	eventually(t, func() error { return s.extend(last) })
	s.admit(victim, 1)
	succeeds(t, s.args("fence end "+victim+" --keep-restored --yes")...)
	s.nothingLost()
	s.fillsUp(victim)
}

func TestMostOfARegionReturnsFromABlackout(t *testing.T) {
	s := startSite(t, 8, trusted)
	region := slices.Clone(s.names[:8])
	for _, edge := range region {
		s.admit(edge, 4)
	}
	s.do(workload.PowerOff, north)
	// The two that stay dark are members of the link's steward.
	member := func(edge string) int {
		return slices.IndexFunc(s.plan.Stewards[s.plan.Links[0].Steward].Founders, func(id unit.NodeID) bool { return s.names[id] == edge })
	}
	slices.SortStableFunc(region, func(a, b string) int { return member(b) - member(a) })
	check(t, unless(member(region[0]) >= 0, "no northern edge is a member of the steward"))
	s.doAll(workload.Restart, region[2:]...)
	for _, edge := range region[2:] {
		s.admit(edge, 5)
	}
	eventually(t, func() error { return s.extend(s.viewers[len(s.viewers)-1]) })
	s.nothingLost()
}

// firstAnswerAdmits wants an edge that has just been restarted to reject nothing.
func (s *site) firstAnswerAdmits(edge string) {
	s.t.Helper()
	var answer *v1.ReserveResponse
	eventually(s.t, func() (err error) {
		answer, err = s.ask(edge)
		return unless(answer != nil, "%v", err)
	})
	if answer.GetAdmitted() == nil {
		s.t.Errorf("the first answer of %s was %v", edge, answer)
	}
}

// awaitSlack returns once the victim could admit a few viewers with no help.
func (s *site) awaitSlack() {
	s.t.Helper()
	eventually(s.t, func() error {
		state, err := s.state(victim)
		enough := slices.ContainsFunc(state.GetShares(), func(h *v1.Share) bool { return h.QuotaKbps-h.ReservedKbps >= 3*viewerKbps })
		return errors.Join(err, unless(enough, "%s has %v", victim, state.GetShares()))
	})
}

func TestACrashCostsNothingWhoeverIsOutOfReach(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*site){
		"the edge is cut off":     func(s *site) { s.do(workload.Cut, victim) },
		"its backups are down":    func(s *site) { s.doAll(workload.Kill, s.backupsOf(victim)...) },
		"every process is killed": func(s *site) { s.do(workload.Kill, workload.All) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, 3, untrusted)
			s.admit(victim, 10)
			s.awaitSlack()
			before(s)
			s.do(workload.Restart, victim)
			s.firstAnswerAdmits(victim)
			check(t, s.extend(s.viewers[0]))
			s.nothingLost()
			s.do(workload.Heal, victim)
			s.restart(workload.All)
			s.fillsUp(rival)
			s.nothingLost()
		})
	}
}

func TestALossOfPowerCostsATrustedDiskNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		target string
		cut    bool
	}{"one edge": {target: victim}, "after a cut": {victim, true}, "the whole fleet": {target: workload.All}} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, 3, trusted)
			s.admit(rival, 10)
			s.admit(victim, 10)
			if s.awaitSlack(); c.cut {
				s.do(workload.Cut, victim)
			}
			s.admit(victim, 2)
			s.do(workload.PowerOff, c.target)
			s.do(workload.Heal, victim)
			s.restart(c.target)
			s.nothingLost()
			s.fillsUp(victim)
		})
	}
}

func TestAnEdgeThatStopsForGoodGivesItsSlackBack(t *testing.T) {
	s := startSite(t, 3, untrusted)
	s.admit(victim, 10)
	s.awaitSlack()
	s.do(workload.Stop, victim)
	eventually(t, func() error {
		link, err := s.link(rival, "shared")
		bare := slices.ContainsFunc(link.GetHolders(), func(h *v1.Holder) bool { return h.Edge == victim && h.QuotaKbps == 10*viewerKbps })
		return errors.Join(err, unless(bare, "the holders are %v", link.GetHolders()))
	})
	s.fillsUp(rival)
	s.restart(victim)
	s.press(victim)
	s.nothingLost()
}

func TestAnEdgeThatIsCutOffGoesOnAdmittingAndRenewing(t *testing.T) {
	s := startSite(t, 3, untrusted)
	s.admit(victim, 10)
	s.awaitSlack()
	s.do(workload.Cut, victim)
	eventually(t, func() error {
		state, err := s.state(victim)
		return errors.Join(err, unless(slices.ContainsFunc(state.GetShares(), (*v1.Share).GetCutOff), "it has not noticed the cut"))
	})
	s.firstAnswerAdmits(victim)
	check(t, s.extend(s.viewers[0]))
	s.press(victim, rival)
	s.nothingLost()
}
