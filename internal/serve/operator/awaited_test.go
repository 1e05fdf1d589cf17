package operator

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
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
