package operator

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestAProblemHasAllOfEachListThatItCutsShort(t *testing.T) {
	const many = 11
	c, p, books := new(v1.GetClusterResponse), new(plan.Plan), new(view.Steward)
	for i := range many {
		dark, steward := fmt.Sprint("dark", i), fmt.Sprint("s", i)
		c.Edges = append(c.Edges, &v1.EdgeSummary{Id: dark, Health: v1.Health_HEALTH_SILENT},
			&v1.EdgeSummary{Id: fmt.Sprint("waits", i), Health: v1.Health_HEALTH_WAITING, Answers: true, AwaitedHome: steward, AwaitedBackups: []string{dark}})
		voters, one := []string{"a", "b", "c"}, []string{"a"}
		s := []*v1.Steward{
			{}, {Voters: voters, Forgetful: true}, {Voters: voters, Lost: voters}, {Voters: voters, Dark: voters}, {Voters: voters, Waiting: one},
			{Voters: voters, Waiting: one, Dark: one}, {Voters: one, Waiting: one}, {Voters: voters, Dark: one}, {Voters: voters},
		}[i%9]
		s.Id, c.Stewards = steward, append(c.Stewards, s)
		p.Nodes, books.Missed = append(p.Nodes, plan.Node{Name: dark}), append(books.Missed, unit.NodeID(i))
		p.Outages = append(p.Outages, plan.Outage{Name: fmt.Sprint("duct:d", i)})
	}
	var missing heard
	missing.Books = books
	cutOff := overview{GetClusterResponse: c, reach: reach{asked: 1, unreached: []*v1.Address{{Id: "dark0"}}}}
	problems := slices.Concat(findProblems(c), outageProblems(p), missedProblems(p, []heard{missing}, nil), []*v1.Problem{cutOff.cutOffProblem()})
	for _, problem := range problems {
		cuts := len(regexp.MustCompile(` and \d+ more`).FindAllString(problem.Text+problem.Remedy, -1))
		if strings.Contains(problem.Remedy, "they ask every node") {
			cuts-- // Its two lists are the same.
		}
		if len(problem.AllNamed) != cuts*many {
			t.Errorf("%d lists are cut short in %v", cuts, problem)
		}
	}
}

func TestAStrandedBandwidthThatIsPartlyUnknownIsNotGiven(t *testing.T) {
	c := &v1.GetClusterResponse{Edges: []*v1.EdgeSummary{{Stranded: 1, StrandedKbps: 1000}}}
	known := strandedProblem(c).text
	c.Edges = append(c.Edges, &v1.EdgeSummary{Stranded: 2})
	if mixed := strandedProblem(c).text; !strings.Contains(known, "with 1Mbps") || mixed != "3 reservations are stranded at these edges" {
		t.Errorf("it says %q, and beside an edge of 0.8.0 %q", known, mixed)
	}
}

func TestAProblemOfAnUnheardRerouteHasAllOfItsLinks(t *testing.T) {
	p, path := new(plan.Plan), plan.Path{Name: "tv"}
	for i := range 11 {
		p.Links, path.Links = append(p.Links, plan.Link{Name: fmt.Sprint("l", i)}), append(path.Links, unit.LinkID(i))
	}
	p.Nodes = []plan.Node{{Name: "dark", Paths: []plan.Path{path}}}
	p.Detours = []plan.Detour{{Since: plan.Rank{Version: 2}, Paths: []plan.FormerPath{{Name: "tv", Kbps: 1}}}}
	if problems := detourProblems(p, make([]standing, 1)); len(problems) != 1 || len(problems[0].AllNamed) != len(p.Links) {
		t.Errorf("the problems are %v", problems)
	}
}
