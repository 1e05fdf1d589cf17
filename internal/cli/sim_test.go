package cli

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
)

func runSim(t *testing.T, args string) (stdout, stderr string, code int) {
	t.Helper()
	var out, errs strings.Builder
	code = Run(t.Context(), strings.Fields("sim "+args), nil, &out, &errs)
	return out.String(), errs.String(), code
}

func TestSimReplaysAScenarioAndItsFolderAlike(t *testing.T) {
	t.Chdir(t.TempDir())
	const size = " --rate 200 --duration 3s --hold 5s"
	if code := Run(t.Context(), strings.Fields("scenario steady --out folder"+size), nil, &strings.Builder{}, os.Stderr); code != 0 {
		t.Fatalf("writing the folder: exit %d", code)
	}
	var requests []int
	for _, source := range []string{"--scenario steady" + size, "--workload folder"} {
		out, errs, code := runSim(t, source+" --json --report report.html")
		var result struct {
			Pass    bool
			Answers struct{ Requests int }
		}
		if err := json.Unmarshal([]byte(out), &result); err != nil || code != 0 || !result.Pass {
			t.Fatalf("%s: exit %d, %v\n%s", source, code, err, errs)
		}
		requests = append(requests, result.Answers.Requests)
	}
	if requests[0] == 0 || requests[0] != requests[1] {
		t.Errorf("the two runs sent %v requests", requests)
	}
	if page, err := os.ReadFile("report.html"); err != nil || !strings.Contains(string(page), "<svg") {
		t.Errorf("the report has no plot: %v", err)
	}
}

func TestSimRunsChaosSeeds(t *testing.T) {
	out, errs, code := runSim(t, "--chaos --seed 5 --seeds 3 --json")
	var summary struct {
		Seeds  int
		Counts map[string]int
	}
	if err := json.Unmarshal([]byte(out), &summary); err != nil || code != 0 || summary.Seeds != 3 || summary.Counts["admits"] == 0 {
		t.Errorf("exit %d, %v\n%s%s", code, err, out, errs)
	}
	if out, _, code = runSim(t, "--chaos --seed 5 --trace"); code != 0 || !strings.Contains(out, "n0 starts") || !strings.Contains(out, "PASS") {
		t.Errorf("exit %d, with a trace of %d bytes", code, len(out))
	}
}

func TestSimNamesMistakes(t *testing.T) {
	for args, want := range map[string]string{
		"":                                 "--scenario stadium",
		"--scenario steady --refill 0":     "a refill must take from",
		"--scenario steady --policy magic": "the policies are stewards, static",
		"--scenario steady --seeds 5":      "go with --chaos",
		"--chaos --scenario steady":        "none of the others",
		"--chaos --seeds 0":                "at least 1",
		"--chaos --seeds 2 --trace":        "one seed",
	} {
		if _, errs, code := runSim(t, args); code != exitUsage || !strings.Contains(errs, want) {
			t.Errorf("sim %s: exit %d, want %q in:\n%s", args, code, want, errs)
		}
	}
}
