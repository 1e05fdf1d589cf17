package placement

import (
	"reflect"
	"strings"
	"testing"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// withEnforce is a topology that has these values of enforce for the whole, for edge b and for class tv.
func withEnforce(t *testing.T, whole, edge, class string) *topology.Topology {
	t.Helper()
	text := strings.NewReplacer("WHOLE", whole, "EDGE", edge, "CLASS", class).Replace(`
max_ttl: 1h
enforce: WHOLE
classes: [{id: call}, {id: tv, enforce: CLASS}]
links: [{id: metro, capacity: 1Gbps}]
edges:
  - {id: b, enforce: EDGE, paths: {up: [metro]}}
  - {id: a, paths: {up: [metro]}}
`)
	parsed, err := topology.Parse("network.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestAFalseEnforceOnEitherWins(t *testing.T) {
	for _, c := range []struct{ whole, edge, class, want string }{
		{"true", "true", "true", ""},
		{"false", "true", "true", "a/call a/tv b/call b/tv"},
		{"true", "false", "true", "b/call b/tv"},
		{"true", "true", "false", "a/tv b/tv"},
		{"true", "false", "false", "a/tv b/call b/tv"},
	} {
		p := Found(withEnforce(t, c.whole, c.edge, c.class), "cluster")
		var covered []string
		for _, edge := range []string{"a", "b"} {
			for _, class := range []string{"call", "tv"} {
				if p.Trial.Covers(edge, class) {
					covered = append(covered, edge+"/"+class)
				}
			}
		}
		if got := strings.Join(covered, " "); got != c.want {
			t.Errorf("%+v: on trial are %q", c, got)
		}
		var written strings.Builder
		if err := Topology(p).Write(&written); err != nil {
			t.Fatal(err)
		}
		if again, err := topology.Parse("written.yaml", []byte(written.String())); err != nil || !reflect.DeepEqual(again.Trial, p.Trial) {
			t.Errorf("%+v is written as\n%s%v", c, &written, err)
		}
	}
}

func TestATrialThatSpreadsOrEndsMustBeConfirmed(t *testing.T) {
	enforced, ofClass, ofAll := withEnforce(t, "true", "true", "true"), withEnforce(t, "true", "true", "false"), withEnforce(t, "false", "true", "true")
	for _, c := range []struct {
		from, to     *topology.Topology
		step, hazard string
	}{
		{enforced, ofClass, "enforce: of class tv true -> false", "only advice for class tv. That traffic flows without being booked, so the real links that it crosses are not protected, for any class."},
		{ofAll, ofClass, "enforce: false -> true", "It enforces rejections that were only advice."},
		{ofAll, withEnforce(t, "false", "false", "true"), "edge b: enforce true -> false", ""},
	} {
		old := Found(c.from, "cluster")
		next, diff, err := Change(old, c.to, 5)
		if err != nil {
			t.Fatal(err)
		}
		hazards := Hazards(old, next, c.to)
		if !strings.Contains(diff.String(), c.step) || len(hazards) != min(len(c.hazard), 1) || !strings.Contains(strings.Join(hazards, ""), c.hazard) {
			t.Errorf("want %q and %q, and got %q and %q", c.step, c.hazard, diff, hazards)
		}
	}
}

func TestATrialWaitsForTheUpgrade(t *testing.T) {
	old := Found(withEnforce(t, "true", "true", "true"), "cluster")
	old.Features = plan.BaseFeatures
	if _, _, err := Change(old, withEnforce(t, "true", "false", "true"), 5); err == nil || !strings.Contains(err.Error(), "finish-upgrade") {
		t.Errorf("at feature version 7, enforce: false gives %v", err)
	}
}
