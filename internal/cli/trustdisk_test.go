package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
)

// runOn runs a command whose last argument is a file with the given text.
func runOn(t *testing.T, text string, args ...string) (said string, code int) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "net.yaml")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	code = Run(t.Context(), append(args, file), nil, &out, &out)
	return out.String(), code
}

// remoteEdges is a network with some settings, and an edge for each list of further keys.
func remoteEdges(settings string, keys ...string) string {
	text := settings + "\nmax_ttl: 4h\nlinks: [{id: l, capacity: 1Gbps}]\nedges:\n"
	for i, more := range keys {
		n := string(rune('1' + i))
		text += "  - {id: e" + n + ", peer: '192.0.2." + n + ":7100', api: '192.0.2." + n + ":7101', paths: {p: [l]}, " + more + "}\n"
	}
	return text
}

func TestInitFoundsNoClusterOffLoopbackUntilTrustIsStated(t *testing.T) {
	const steward = "stewards: [{id: s, peer: '192.0.2.9:7100', api: '192.0.2.9:7101'}]"
	for name, c := range map[string]struct{ network, unstated string }{
		"unstated":              {remoteEdges("", ""), "e1"},
		"left empty":            {remoteEdges("trust_disk:", ""), "e1"},
		"stated for one of two": {remoteEdges("", "trust_disk: true", ""), "e2"},
		"not for a steward":     {remoteEdges(steward, "trust_disk: true"), "s"},
		"true":                  {remoteEdges("trust_disk: true", ""), ""},
		"false":                 {remoteEdges("trust_disk: false", ""), ""},
		"stated for each":       {remoteEdges("", "trust_disk: true", "trust_disk: false"), ""},
		"on loopback":           {strings.ReplaceAll(remoteEdges("", ""), "192.0.2.", "127.0.0."), ""},
	} {
		dir := filepath.Join(t.TempDir(), "prod")
		said, code := runOn(t, c.network, "init", "--dir", dir, "--topology")
		_, missing := os.Stat(dir)
		refused := code != 0 && missing != nil && strings.Contains(said, "trust_disk for "+c.unstated+".\n"+howToChooseTrust)
		if c.unstated == "" && code != 0 || c.unstated != "" && !refused {
			t.Errorf("%s: init exits with %d, and says: %s", name, code, said)
		}
	}
}

func TestApplyAsksBeforeAnOmissionEndsTrust(t *testing.T) {
	const trusted = "trust_disk: true"
	for name, c := range map[string]struct{ old, next, asks string }{
		"left out":                  {remoteEdges(trusted, "", ""), remoteEdges("", trusted, ""), "stops trusting the disks of e2"},
		"forgotten for a new edge":  {remoteEdges("", trusted), remoteEdges("", trusted, ""), "for the new e2"},
		"ended in so many words":    {remoteEdges(trusted, ""), remoteEdges("trust_disk: false", ""), ""},
		"false, and then left out":  {remoteEdges("trust_disk: false", ""), remoteEdges("", ""), ""},
		"never stated for any edge": {remoteEdges("", ""), remoteEdges("", "", ""), ""},
	} {
		old := placement.Found(parseTopology(t, c.old), "test")
		next, _, err := placement.Survey{}.Change(old, parseTopology(t, c.next), 0)
		if err != nil {
			t.Fatal(err)
		}
		if asked := strings.Join(trustHazards(old, next), ""); (asked == "") != (c.asks == "") || !strings.Contains(asked, c.asks) {
			t.Errorf("%s: it asks about %q", name, asked)
		}
	}
}

func TestApplyEndsNoTrustWithoutAnAnswer(t *testing.T) {
	e, a := newScriptedEdge(t)
	serve(e, v1.AdminService_SuggestAddresses_FullMethodName, func(*v1.SuggestAddressesRequest) (*v1.SuggestAddressesResponse, error) {
		return &v1.SuggestAddressesResponse{}, nil
	})
	e.plan = placement.Found(parseTopology(t, remoteEdges("trust_disk: true", "")), "test")
	a.cmd.SetIn(strings.NewReader(""))
	if err := a.apply(parseTopology(t, remoteEdges("", "")), false, false); err == nil || e.plan.Version != 1 || len(a.result.Hazards) != 1 {
		t.Errorf("it gives %v, asks about %q, and the plan is at version %d", err, a.result.Hazards, e.plan.Version)
	}
}

func TestRouteCarriesTrustFromAnInventory(t *testing.T) {
	said, _ := runOn(t, `
max_ttl: 4h
trust_disk: true
nodes: [{id: a, edge: true}, {id: b, edge: true, trust_disk: false}, {id: hub}]
circuits: [{id: A, ends: [a, hub], capacity: 1Gbps}, {id: B, ends: [b, hub], capacity: 1Gbps}]
services: [{id: tv, from: hub}]`, "route")
	want := placement.Found(parseTopology(t, remoteEdges("trust_disk: true", "", "trust_disk: false")), "test")
	for i, n := range placement.Found(parseTopology(t, said), "test").Nodes {
		if n.TrustDisk != want.Nodes[i].TrustDisk {
			t.Errorf("the trust in %s is lost:\n%s", n.Name, said)
		}
	}
}
