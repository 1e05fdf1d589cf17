package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"headroom/internal/host/loopback"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/scenario"
	"headroom/verify/doors/rig"
)

func rejudge(t *testing.T, record string) (res judge.Result) {
	t.Helper()
	out, failure := exec.CommandContext(t.Context(), binary, "judge", record, "--json").Output()
	check(t, unless(json.Unmarshal(out, &res) == nil && res.Pass == (failure == nil), "judge ended with %v after:\n%s", failure, out))
	return res
}

// benchPasses runs a small scenario, and judges its record again.
func benchPasses(t *testing.T, name string, args ...string) judge.Result {
	dir := t.TempDir()
	t.Cleanup(func() { rig.ShowLogs(t, filepath.Join(dir, "cluster/nodes/*/edge.log")) })
	record, page := filepath.Join(dir, "record"), filepath.Join(dir, "report.html")
	out, err := headroom(append([]string{
		"bench", "--scenario", name, "--edges=6", "--rate=300", "--hold=10s", "--dir", filepath.Join(dir, "cluster"), "--record", record, "--report", page,
	}, args...)...)
	if err != nil {
		t.Log(err) // It may have left no record to judge.
	}
	res := rejudge(t, record)
	// A backup's 100 ms is a time limit, which a busy machine may miss. The simulator's tests hold it.
	if len(res.Violations) != 1 || !res.Has(judge.LateBackup) {
		check(t, err)
		check(t, unless(strings.Contains(out, "PASS: nothing overbooked, lost or revived"), "no verdict in:\n%s", out))
	}
	check(t, logHas(page, "<svg"))
	return res
}

func TestBenchPassesThroughEveryFault(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"faults", "outages"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			res := benchPasses(t, name, "--duration=20s")
			check(t, unless(res.Answers.EdgeDown > 0 && res.Safety.LiveReads > 0 && res.Safety.EndedReads > 0, "the faults did not land: %+v", res.Answers))
		})
	}
}

// Each transport carries every feature, and a caller that waits.
func TestBenchRunsAnEveningWithEveryFeature(t *testing.T) {
	t.Parallel()
	for _, transport := range []string{"stream", "grpc", "json"} {
		t.Run(transport, func(t *testing.T) {
			t.Parallel()
			res := benchPasses(t, "primetime", "--duration=8s", "--wait=200ms", "--transport", transport)
			check(t, unless(len(res.Cuts) == 2 && res.Cuts[0].Moved > 0 && res.Cuts[0].Stranded > 0, "the cuts: %+v", res.Cuts))
			check(t, unless(res.Renewals.Granted > 0 && res.Fallbacks.Taken.N > 0 && res.Safety.EventsOf > 0 && res.Retries.All.N > 0,
				"a feature went unused: %+v, %+v, %+v, %+v", res.Renewals, res.Fallbacks, res.Safety, res.Retries))
		})
	}
}

// startJudge starts one that waits for three parts, and returns its URL too.
func startJudge(t *testing.T, record string) (*background, string) {
	gatherer := spawn(t, "judge", "--listen=127.0.0.1:0", "--parts=3", "--lead=2s", "--record", record)
	var address []byte
	eventually(t, func() error {
		log, _ := os.ReadFile(gatherer.log)
		address = regexp.MustCompile(`127\.0\.0\.1:\d+`).Find(log)
		return unless(address != nil, "the judge is not listening")
	})
	return gatherer, "http://" + string(address)
}

func TestBenchInParts(t *testing.T) {
	t.Parallel()
	w, err := scenario.New("steady", scenario.Options{Edges: 3, Rate: 300, Hold: 2 * time.Second, Duration: 2 * time.Second})
	check(t, err)
	dir := t.TempDir()
	folder, record := filepath.Join(dir, "workload"), filepath.Join(dir, "record")
	check(t, w.Write(t.Context(), folder))
	c := startCluster(t, w.Topology)

	gatherer, address := startJudge(t, record)
	var parts errgroup.Group
	for i, transport := range []string{"stream", "grpc", "json"} {
		parts.Go(func() error {
			_, err := headroom("bench", "--workload", folder, "--cluster", filepath.Join(c.dir, loopback.EdgesFile),
				"--only", c.names[i], "--transport", transport, "--upload", address)
			return err
		})
	}
	check(t, parts.Wait())
	check(t, gatherer.Wait())

	res := rejudge(t, record)
	check(t, unless(res.Pass, "violations: %+v", res.Violations))
	check(t, unless(res.Clock.Parts == 3 && res.Clock.Error > 0 && !res.Clock.Assumed, "clocks: %+v", res.Clock))
	check(t, unless(res.Answers.Failed == 0, "answers: %+v", res.Answers))
	for i, e := range res.PerEdge {
		check(t, unless(e.Odds.N > 0 && e.Load != nil && e.Load.MemoryMiB > 0, "%s: %+v", e.Name, e))
		state, err := c.state(c.names[i])
		check(t, err)
		check(t, unless(state.Reservations == 0, "%s still holds %d reservations", e.Name, state.Reservations))
	}
}
