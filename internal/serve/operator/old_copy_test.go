package operator

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
)

// If the copy is old, nobody can truthfully attest it, and only a refounding is left. A dark member may yet make that needless.
func TestStatusSaysWhatToDoIfAWaitingMemberIsAnOldCopy(t *testing.T) {
	for allAnswer, s := range map[bool]*v1.Steward{
		true:  {Id: "core-s1", Voters: []string{"a", "b"}, Waiting: []string{"b"}},
		false: {Id: "core-s1", Voters: []string{"a", "b", "c"}, Waiting: []string{"b"}, Dark: []string{"c"}},
	} {
		remedy := adviseOn(s, &v1.GetClusterResponse{Stewards: []*v1.Steward{s}}).Remedy
		before, _, refounds := strings.Cut(remedy, "headroom refound")
		if !refounds || !strings.Contains(before, "headroom attest") || !strings.Contains(before, "start its original") ||
			strings.HasPrefix(before, "Power up c") == allAnswer || strings.Contains(before, "gone for good too (c)") == allAnswer {
			t.Errorf("with the members %v, the advice is: %s", s.Voters, remedy)
		}
	}
}

func TestStatusNamesTheDeadEdgeThatWaitingMembersAsk(t *testing.T) {
	s := &v1.Steward{Id: "core-s1", Voters: []string{"a", "b", "c"}, Waiting: []string{"a"}, Lost: []string{"b"}}
	nodes := []*v1.EdgeSummary{{Id: "a", StewardMachine: true, Answers: true}, {Id: "dead-edge"}}
	if remedy := adviseOn(s, &v1.GetClusterResponse{Stewards: []*v1.Steward{s}, Edges: nodes}).Remedy; !strings.Contains(remedy, "reconnect dead-edge") {
		t.Errorf("the advice is: %s", remedy)
	}
}

func TestADeadEdgeHidesNoAdviceForAPlannedMove(t *testing.T) {
	s := &v1.Steward{Id: "core-s1", Voters: []string{"a", "b", "c"}, Waiting: []string{"a", "b"}, Lost: []string{"c"}}
	remedy := adviseOn(s, &v1.GetClusterResponse{Stewards: []*v1.Steward{s}, Edges: []*v1.EdgeSummary{{Id: "dead-edge"}}}).Remedy
	if !strings.Contains(remedy, "After a planned move") || !strings.Contains(remedy, "Never attest an old copy") {
		t.Errorf("the advice is: %s", remedy)
	}
}

func TestStatusNamesTheDeadEdgeThatALoneMemberAsks(t *testing.T) {
	s := &v1.Steward{Id: "core-s1", Voters: []string{"a"}, Waiting: []string{"a"}}
	nodes := []*v1.EdgeSummary{{Id: "a", StewardMachine: true, Answers: true}, {Id: "dead-edge"}}
	if remedy := adviseOn(s, &v1.GetClusterResponse{Stewards: []*v1.Steward{s}, Edges: nodes}).Remedy; !strings.Contains(remedy, "reconnect dead-edge") {
		t.Errorf("the advice is: %s", remedy)
	}
}

// The list of members may be old, and their successors may lead the steward beyond a cut.
func TestStatusNamesEveryPossibleSuccessorBeforeItAdvisesRefounding(t *testing.T) {
	nodes := []*v1.EdgeSummary{{Id: "successor"}}
	for states := range 4 * 4 * 4 * 2 {
		s := &v1.Steward{Id: "core-s1", Voters: []string{"a", "b", "c"}, Forgetful: states >= 4*4*4}
		for i, member := range s.Voters {
			list := []*[]string{&s.Dark, &s.Lost, &s.Waiting, new([]string)}[states>>(2*i)&3]
			*list = append(*list, member)
		}
		remedy := adviseOn(s, &v1.GetClusterResponse{Stewards: []*v1.Steward{s}, Edges: nodes}).Remedy
		if before, _, refounds := strings.Cut(remedy, "headroom refound"); refounds && !strings.Contains(before, "successor") {
			t.Errorf("for %v, the advice is: %s", s, remedy)
		}
	}
}

// Edges host a steward until new steward machines have taken it over, and again once those are draining.
func TestStatusNamesSilentEdgesBesideStewardMachinesWhenItAdvisesRefounding(t *testing.T) {
	nodes := []*v1.EdgeSummary{{Id: "m", StewardMachine: true, Answers: true}, {Id: "cut-off-edge"}}
	for _, s := range []*v1.Steward{{Id: "core-s1"}, {Id: "core-s1", Voters: []string{"m"}, Lost: []string{"m"}}} {
		remedy := adviseOn(s, &v1.GetClusterResponse{Stewards: []*v1.Steward{s}, Edges: nodes}).Remedy
		if before, _, refounds := strings.Cut(remedy, "headroom refound"); !refounds || !strings.Contains(before, "cut-off-edge") || strings.Contains(before, "No replica is left") {
			t.Errorf("for %v, the advice is: %s", s, remedy)
		}
	}
}

func adviseOn(s *v1.Steward, c *v1.GetClusterResponse) *v1.Problem {
	return leaderless(s, c, silent(c.Edges))
}
