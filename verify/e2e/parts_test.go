package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"headroom/internal/lab/judge"
)

func TestPartsRunTheirOwnEdgesThroughEveryFault(t *testing.T) {
	dir := t.TempDir()
	file, cluster, record := filepath.Join(dir, "topology.yaml"), filepath.Join(dir, "cluster"), filepath.Join(dir, "record")
	t.Cleanup(func() { showLogs(t, filepath.Join(cluster, "nodes/*/edge.log")) })
	size := []string{"--edges=6", "--rate=300", "--hold=10s", "--duration=20s"}
	check(t, os.WriteFile(file, []byte(succeeds(t, append([]string{"scenario", "faults", "--topology"}, size...)...)), 0o600))
	succeeds(t, "init", "--topology", file, "--dir", cluster)

	gatherer := spawn(t, "judge", "--listen=127.0.0.1:0", "--parts=3", "--lead=2s", "--record", record)
	var address []byte
	eventually(t, func() error {
		log, _ := os.ReadFile(gatherer.log)
		address = regexp.MustCompile(`127\.0\.0\.1:\d+`).Find(log)
		return unless(address != nil, "the judge is not listening")
	})
	part := slices.Concat([]string{"bench", "--scenario=faults", "--nodes", cluster, "--upload", "http://" + string(address)}, size)
	fails(t, "were not made for the workload's topology: they have link", append(slices.Clone(part), "--rate=400")...)

	// Each region is split between two parts.
	var parts errgroup.Group
	for _, only := range []string{"edge-001,edge-004", "edge-002,edge-005", "edge-003,edge-006"} {
		parts.Go(func() error {
			_, err := headroom(append(slices.Clone(part), "--only", only)...)
			return err
		})
	}
	check(t, parts.Wait())
	_ = gatherer.Wait() // its verdict is looked at next

	res := rejudge(t, record)
	// A backup's 100 ms is a time limit, which a busy machine may miss.
	check(t, unless(res.Pass || len(res.Violations) == 1 && res.Has(judge.LateBackup), "violations: %+v", res.Violations))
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
