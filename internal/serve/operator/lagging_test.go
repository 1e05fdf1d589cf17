package operator

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestStatusNamesTheCopiesThatAreNotUpToDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		f.seatAll(p)
		const edge = unit.NodeID(1)
		backup := p.Nodes[edge].Backups[:1]
		says := func(said view.Condition, text, name string) bool {
			said.Release = "v1"
			for _, n := range f.nodes {
				for id, books := range n.stewards {
					books.Edges = []view.Standing{{Node: edge, Condition: said}, {Node: backup[0]}}
					n.stewards[id] = books
				}
			}
			c := must(f.nodes[0].GetCluster(t.Context(), &v1.GetClusterRequest{Fresh: true}))
			return slices.ContainsFunc(c.Problems, func(p *v1.Problem) bool { return strings.Contains(p.Text, text+": "+name+".") })
		}
		for _, c := range []struct {
			said              view.Condition
			exposed, unsaving bool
		}{
			{view.Condition{}, false, false},
			{view.Condition{BackupsBehind: backup}, true, false},
			{view.Condition{BackupsUnsaving: backup}, true, true},
		} {
			exposed, unsaving := says(c.said, "not caught up", p.Nodes[edge].Name), says(c.said, "other edges' logs", p.Nodes[backup[0]].Name)
			if exposed != c.exposed || unsaving != c.unsaving {
				t.Errorf("for %+v, the edge is named (%t), and so is its backup (%t)", c.said, exposed, unsaving)
			}
		}
	})
}

func TestStatusNamesAnEdgeWithNoBackupThatRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, p := newFleet(t)
		edges := make([]standing, len(p.Nodes))
		edges[0].BackupsBehind = p.Nodes[0].Backups
		if !slices.ContainsFunc(backupProblems(p, edges), func(e edgeProblem) bool { return e.has(&v1.EdgeSummary{Id: p.Nodes[0].Name}) }) {
			t.Error("no problem names the edge")
		}
	})
}
