package operator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

func TestNobodyIsToldToPowerUpABackupThatRuns(t *testing.T) {
	for health, want := range map[v1.Health]string{
		v1.Health_HEALTH_OK:     "See that these backups run",
		v1.Health_HEALTH_SILENT: "Power up or reconnect c.",
	} {
		c := &v1.GetClusterResponse{Edges: []*v1.EdgeSummary{
			{Id: "a", AwaitedBackups: []string{"b", "c"}}, {Id: "b", Health: v1.Health_HEALTH_OK}, {Id: "c", Health: health},
		}}
		if remedy := findProblems(c)[0].Remedy; !strings.HasPrefix(remedy, want) {
			t.Errorf("with c %v, the advice is %q", health, remedy)
		}
	}
}

func TestTheAdviceToAttestAnEdgeNamesItsCost(t *testing.T) {
	c := &v1.GetClusterResponse{Edges: []*v1.EdgeSummary{{Id: "a", AwaitedBackups: []string{"b", "c"}}}}
	if remedy := findProblems(c)[0].Remedy; !strings.Contains(remedy, "headroom attest a") || !strings.Contains(remedy, "is fenced") {
		t.Errorf("the advice is %q", remedy)
	}
}

func TestAnEdgeThatHasLostNothingIsToldHowToEndARefoundingsFence(t *testing.T) {
	p := &plan.Plan{Nodes: []plan.Node{{Name: "a"}}}
	for _, fences := range [][]view.Fence{nil, {{Name: wire.BeforeRefounding}}} {
		edges := []standing{{accounts: 1, awaited: true}}
		addOwnWords(&search{canvass: &canvass{p: p}, words: map[unit.NodeID]heard{0: {reply: reply{Edge: &view.Edge{Fences: fences}}}}}, edges)
		c := &v1.GetClusterResponse{Edges: []*v1.EdgeSummary{edges[0].describe(p, 0, time.Now())}}
		advice := fmt.Sprint(findProblems(c, fenceProblems(p, edges, c.Edges)...))
		if strings.Contains(advice, "headroom fence end a") != (fences != nil) || strings.Contains(advice, "without proof") {
			t.Errorf("with the fences %v, the advice is %s", fences, advice)
		}
	}
}
