package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const thinTopology = `max_ttl: 1h
links: [{id: wide, capacity: 10Gbps}, {id: narrow, capacity: 1Gbps}]
edges: [{id: a, paths: {p: [wide, narrow]}}, {id: b, paths: {p: [wide, narrow]}}]
`

func runCheck(t *testing.T, topology string, flags ...string) (stdout, stderr string, code int) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "net.yaml")
	if err := os.WriteFile(file, []byte(topology), 0o600); err != nil {
		t.Fatal(err)
	}
	var out, errs strings.Builder
	code = Run(t.Context(), append([]string{"check", file}, flags...), nil, &out, &errs)
	return out.String(), errs.String(), code
}

func TestCheckListsThinLinks(t *testing.T) {
	out, _, code := runCheck(t, thinTopology)
	if code != 0 || !strings.HasSuffix(out, "narrow  1Gbps     2        90.0%\n") || strings.Contains(out, "wide") {
		t.Errorf("exit %d:\n%s", code, out)
	}
	if out, _, code = runCheck(t, thinTopology, "--largest", "8Mbps"); code != 0 || !strings.Contains(out, "No link is thin") {
		t.Errorf("exit %d:\n%s", code, out)
	}
	if _, errs, code := runCheck(t, thinTopology, "--largest", "8"); code != exitUsage || !strings.Contains(errs, "no unit") {
		t.Errorf("exit %d:\n%s", code, errs)
	}
}

func TestCheckNamesAThinClassLimit(t *testing.T) {
	const classes = "classes: [{id: call}, {id: tv, up_to: 10%}, {id: games}, {id: none, up_to: 0%}]\n"
	net := strings.ReplaceAll(thinTopology, "[wide, narrow]", "[wide]") + classes
	out, errs, _ := runCheck(t, net)
	if !strings.Contains(out, "25Mbps: 1.\n") || !strings.HasSuffix(out, "wide (class tv)  1Gbps     2        90.0%\n") {
		t.Errorf("%s%s", out, errs)
	}
	if out, _, _ = runCheck(t, net, "--json"); !strings.Contains(out, `"class": "tv"`) {
		t.Error(out)
	}
}

func TestCheckGivesABadFilesProblemsAsJSON(t *testing.T) {
	out, errs, code := runCheck(t, strings.Replace(thinTopology, "1Gbps", "1GB", 1), "--json")
	var result struct {
		Valid    bool
		Problems []struct{ Line int }
	}
	if err := json.Unmarshal([]byte(out), &result); err != nil {
		t.Fatal(err)
	}
	if code != exitFailed || result.Valid || len(result.Problems) != 1 || result.Problems[0].Line != 2 || !strings.Contains(errs, "line 2") {
		t.Errorf("exit %d:\n%s%s", code, out, errs)
	}
}

func TestScenarioWritesAFolderThatCheckAccepts(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "w")
	var out, errs strings.Builder
	if code := Run(t.Context(), []string{"scenario", "shift", "--rate", "20", "--out", dir}, nil, &out, &errs); code != 0 {
		t.Fatal(errs.String())
	}
	out.Reset()
	if code := Run(t.Context(), []string{"check", dir, "--json"}, nil, &out, &errs); code != 0 {
		t.Fatal(errs.String())
	}
	var result struct {
		Edges, Links int
		Workload     struct{ Events int }
	}
	if err := json.Unmarshal([]byte(out.String()), &result); err != nil || result.Edges != 12 || result.Links != 60 || result.Workload.Events != 2 {
		t.Errorf("got %s, %v", &out, err)
	}
}

func TestCheckSinglesOutTheThinLinksThatMatter(t *testing.T) {
	for largest, severe := range map[string]bool{"50Mbps": false, "51Mbps": true} { // Each of narrow's sharers has 500 Mbps.
		out, _, _ := runCheck(t, thinTopology, "--largest", largest)
		asJSON, _, _ := runCheck(t, thinTopology, "--largest", largest, "--json")
		if strings.Contains(out, "Widen them first") != severe || strings.Contains(asJSON, `"severe": true`) != severe || !strings.Contains(out, "narrow") {
			t.Errorf("for %s:\n%s%s", largest, out, asJSON)
		}
	}
}
