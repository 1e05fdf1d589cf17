package e2e

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"headroom/internal/lab/judge"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// inParts runs a workload of six edges in three parts, and returns the verdict and the cluster's folder.
// Nothing claims the ports of such a cluster, so its tests do not run beside others.
func inParts(t *testing.T, w *workload.Workload) (judge.Result, string) {
	dir := t.TempDir()
	folder, cluster, record := filepath.Join(dir, "workload"), filepath.Join(dir, "cluster"), filepath.Join(dir, "record")
	t.Cleanup(func() { rig.ShowLogs(t, filepath.Join(cluster, "nodes/*/edge.log")) })
	check(t, w.Write(t.Context(), folder))
	succeeds(t, "init", "--topology", filepath.Join(folder, "topology.yaml"), "--dir", cluster)

	gatherer, address := startJudge(t, record)
	part := []string{"bench", "--nodes", cluster, "--upload", address}
	fails(t, "were not made for the workload's topology: they have", append(slices.Clone(part), "--scenario=steady", "--edges=6", "--rate=400")...)

	// Each region is split between two parts.
	var parts errgroup.Group
	for _, only := range []string{"edge-001,edge-004", "edge-002,edge-005", "edge-003,edge-006"} {
		parts.Go(func() error {
			_, err := headroom(append(slices.Clone(part), "--workload", folder, "--only", only)...)
			return err
		})
	}
	check(t, parts.Wait())
	_ = gatherer.Wait() // its verdict is looked at next
	res := rejudge(t, record)
	// A backup's 100 ms is a time limit, which a busy machine may miss.
	check(t, unless(res.Pass || len(res.Violations) == 1 && res.Has(judge.LateBackup), "violations: %+v", res.Violations))
	return res, cluster
}

func small(t *testing.T, name string, duration time.Duration) *workload.Workload {
	w, err := scenario.New(name, scenario.Options{Edges: 6, Rate: 300, Hold: 10 * time.Second, Duration: duration})
	check(t, err)
	return w
}

func TestPartsCutFibresAndEndFences(t *testing.T) {
	tr := &trial{cluster: &cluster{t: t}, load: small(t, "primetime", 8*time.Second)}
	tr.at(0.5, "edge-005", workload.Stop, workload.Restart)
	tr.at(1, "edge-006", workload.PowerOff, workload.Wipe, workload.Restart, workload.Unfence)
	slices.SortStableFunc(tr.load.Events, func(a, b workload.Event) int { return cmp.Compare(a.At, b.At) })
	res, _ := inParts(t, tr.load)
	check(t, unless(len(res.Cuts) == 2 && res.Cuts[0].Moved > 0 && res.Cuts[1].Moved > 0, "the cuts: %+v", res.Cuts))
	check(t, unless(slices.ContainsFunc(res.Events, func(e judge.Event) bool { return e.Action == workload.Unfence }), "the events: %+v", res.Events))
}

func TestPartsRunTheirOwnEdgesThroughEveryFault(t *testing.T) {
	res, cluster := inParts(t, small(t, "faults", 20*time.Second))
	check(t, unless(res.Answers.EdgeDown > 0 && res.Latency.Tail.CutOff.Count > 0 && res.Latency.Tail.LeaderCount > 0,
		"the faults did not land: %+v, %+v", res.Answers, res.Latency.Tail))
	for _, action := range strings.Fields("copy kill restart pause resume cut heal wipe restore") {
		done := slices.ContainsFunc(res.Events, func(e judge.Event) bool { return string(e.Action) == action })
		check(t, unless(done, "no %s in %+v", action, res.Events))
	}
	for _, e := range res.PerEdge {
		log, err := os.ReadFile(filepath.Join(cluster, "nodes", e.Name, "edge.log"))
		check(t, err)
		check(t, unless(strings.Count(string(log), "msg=opened") >= 2 && strings.Contains(string(log), "msg=stopped"), "%s was not restarted, or not stopped", e.Name))
	}
}
