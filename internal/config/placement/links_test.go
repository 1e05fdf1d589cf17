package placement_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// twoFibres is a network whose one edge has the path tv over one link, and alt over another. Each
// argument is what follows "id: " in a link's entry, and the paths go over the first two.
func twoFibres(t *testing.T, links ...string) *topology.Topology {
	t.Helper()
	text := "max_ttl: 1h\nlinks:\n"
	var ids []any
	for _, l := range links {
		id, _, _ := strings.Cut(l, ",")
		ids, text = append(ids, id), text+fmt.Sprintf("  - {id: %s, capacity: 1Gbps}\n", l)
	}
	text += fmt.Sprintf("edges:\n  - {id: e, paths: {tv: [%s], alt: [%s]}}\n", ids[:2]...)
	return must(topology.Parse("test", []byte(text)))(t)
}

func change(t *testing.T, old *plan.Plan, topo *topology.Topology, drained ...unit.LinkID) *plan.Plan {
	t.Helper()
	next, _, err := placement.Change(old, topo, 2, drained...)
	if err != nil {
		t.Fatal(err)
	}
	if err := next.Follows(old); err != nil {
		t.Fatal(err)
	}
	return next
}

func TestAFibreKeepsItsNumberThroughRenames(t *testing.T) {
	for name, files := range map[string][][]string{
		"a rename":                  {{"x, was: a", "b"}},
		"a swap":                    {{"b, was: a", "a, was: b"}},
		"a swap back in two steps":  {{"b, was: a", "a, was: b"}, {"x, was: b", "b, was: a"}, {"a, was: x", "b, was: a"}},
		"a rollback of two renames": {{"x, was: a", "b"}, {"y, was: x", "b"}, {"a", "b"}},
		"a chain renamed back":      {{"b, was: a", "c, was: b"}, {"a", "b, was: c"}},
		"a chain":                   {{"b, was: a", "c, was: b"}},
		"two renames":               {{"x, was: a", "b"}, {"y, was: x", "b"}},
		"a rename that was changed": {{"x, was: a", "b"}, {"y, was: a", "b"}},
		"was left out afterwards":   {{"x, was: a", "b"}, {"x", "b"}},
		"a rollback":                {{"x, was: a", "b"}, {"a", "b"}},
		"a rename back":             {{"x, was: a", "b"}, {"a, was: x", "b"}},
		"the old name used again":   {{"x, was: a", "b"}, {"x, was: a", "b", "a"}},
	} {
		p := placement.Found(twoFibres(t, "a", "b"), "c")
		for _, links := range files {
			topo := twoFibres(t, links...)
			next := change(t, p, topo)
			if hazards := placement.Hazards(p, next, topo); hazards != nil {
				t.Errorf("%s: %q", name, hazards)
			}
			paths := next.Nodes[0].Paths
			if alt, tv := paths[0].Links[0], paths[1].Links[0]; tv != 0 || alt != 1 || next.Links[0].Name != topo.Links[0].ID || next.Links[1].Name != topo.Links[1].ID {
				t.Errorf("%s: %v gave the links %+v and the paths %v", name, links, next.Links, paths)
			}
			if change(t, next, topo) != next || change(t, next, placement.Topology(next)) != next {
				t.Errorf("%s: applying %v again changed the plan", name, links)
			}
			p = next
		}
	}
}

func TestAClusterFoundedWithWasRenamesNothing(t *testing.T) {
	topo := twoFibres(t, "b, was: a", "a, was: b")
	if p := placement.Found(topo, "c"); change(t, p, topo) != p {
		t.Error("the founding file swapped its own links")
	}
}

func TestRenamesThatCannotKeepTheBooksAreRefused(t *testing.T) {
	first := placement.Found(twoFibres(t, "a", "b"), "c")
	unstated := change(t, first, twoFibres(t, "x", "b"))
	for _, c := range []struct {
		old   *plan.Plan
		links []string
		cause string
	}{
		{first, []string{"x, was: typo", "b"}, "no such link"},
		{first, []string{"b, was: a", "y"}, "cannot be merged"},
		{unstated, []string{"x, was: a", "b"}, "cannot be merged"},
	} {
		if _, _, err := placement.Change(c.old, twoFibres(t, c.links...), 2); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%v gave %v, want %q", c.links, err, c.cause)
		}
	}
}

func TestALinkMayTakeTheNameOfARemovedOne(t *testing.T) {
	p := change(t, placement.Found(twoFibres(t, "a", "b"), "c"), twoFibres(t, "a", "c"))
	p = change(t, p, twoFibres(t, "b, was: a", "c"))
	if id, _ := placement.LinkNamed(p, "b"); id != 0 || p.Links[1].Name == "b" || p.Links[1].Forgotten() {
		t.Errorf("got %+v", p.Links)
	}
}

func TestChangesThatNeedConfirming(t *testing.T) {
	old := placement.Found(twoFibres(t, "a", "b"), "c")
	for want, links := range map[string][]string{
		"give it `was: a`":      {"x", "b"},
		"removes 1 of 2 links":  {"a", "y"},
		"change places":         {"b", "a"},
		"give each a `was`":     {"b", "a", "z"},
		"x takes the place of ": {"x", "y"},
	} {
		topo := twoFibres(t, links...)
		if got := strings.Join(placement.Hazards(old, change(t, old, topo), topo), "\n"); !strings.Contains(got, want) {
			t.Errorf("%v gave %q, want %q", links, got, want)
		}
	}
	rerouted := twoFibres(t, "x", "b", "a")
	if got := placement.Hazards(old, change(t, old, rerouted), rerouted); got != nil {
		t.Errorf("moving a path to a new link gave %q", got)
	}
}

// A file that is cut at any line is invalid, or must be confirmed, or only lacks whole paths.
func TestNoTruncatedFileDrainsOrUncountsAnything(t *testing.T) {
	text := "max_ttl: 1h\nlinks:\n  - {id: up, capacity: 1Gbps}\n  - {id: core, capacity: 1Gbps}\nedges:\n"
	for i := range 3 {
		text += fmt.Sprintf("  - id: e%d\n    paths:\n      a:\n        - up\n        - core\n      b:\n        - up\n        - core\n", i)
	}
	classless := text
	text += "classes:\n  - id: call\n  - id: tv\n"
	old := placement.Found(must(topology.Parse("test", []byte(text)))(t), "c")
	withoutClasses := change(t, old, must(topology.Parse("test", []byte(classless)))(t))
	for _, old := range []*plan.Plan{old, withoutClasses} {
		for end := range len(text) {
			topo, err := topology.Parse("test", []byte(text[:end+1]))
			if err != nil || text[end] != '\n' {
				continue
			}
			next, diff, _ := placement.Change(old, topo, 2)
			harmless := !slices.ContainsFunc(diff, func(s placement.Step) bool {
				return (s.Verb != placement.Remove || s.Kind != "path") && !strings.HasPrefix(s.Detail, "none ->")
			})
			if !harmless && placement.Hazards(old, next, topo) == nil {
				t.Errorf("the first %d bytes would do this unasked:\n%s", end+1, diff)
			}
		}
	}
}

func TestRemovedLinksAreForgottenOnceDrained(t *testing.T) {
	p := change(t, placement.Found(twoFibres(t, "a", "b"), "c"), twoFibres(t, "a", "c"), 1)
	if p.Links[1].Name != "b" {
		t.Fatal("a link was forgotten on the word of a steward that had not heard of its removal")
	}
	if back := change(t, p, twoFibres(t, "a", "b"), 1); back.Links[1].Capacity == 0 || back.Links[1].Reuses != 0 {
		t.Errorf("putting the link back gave %+v", back.Links)
	}
	for round := range 50 {
		var drained []unit.LinkID
		for id, l := range p.Links {
			if l.Capacity == 0 {
				drained = append(drained, unit.LinkID(id))
			}
		}
		topo := twoFibres(t, "a", fmt.Sprint("used", round), fmt.Sprint("spare", round))
		p = change(t, p, topo, drained...)
		if alt := p.Nodes[0].Paths[0].Links[0]; p.Links[alt].Name != topo.Links[1].ID || !slices.Equal(p.Links[alt].Holders(), []unit.NodeID{0}) {
			t.Fatalf("round %d: the path goes over %+v", round, p.Links[alt])
		}
	}
	if len(p.Links) > 5 {
		t.Errorf("three links take %d places", len(p.Links))
	}
}

func TestTokens(t *testing.T) {
	roles := func(p *plan.Plan) (s string) {
		for _, token := range p.Keyring("founding", "founding") {
			s += fmt.Sprintf("%s:%s:%s ", token.Name, token.Role, token.Digest)
		}
		return s
	}
	p := placement.Found(regions(1), "c")
	if _, err := placement.RevokeToken(p, "admin"); err == nil {
		t.Error("the last admin token was revoked")
	}
	alice := plan.Token{Name: "alice", Role: plan.RoleAdmin, Digest: "a"}
	p = must(placement.AddToken(p, alice))(t)
	if _, err := placement.AddToken(p, plan.Token{Name: "client", Role: plan.RoleRead, Digest: "x"}); err == nil || must(placement.AddToken(p, alice))(t) != p {
		t.Error("a name was used twice, or repeating an addition changed the plan")
	}
	p = must(placement.RevokeToken(must(placement.RevokeToken(p, "admin"))(t), "client"))(t)
	if got := roles(change(t, p, regions(2))); got != "alice:admin:a " {
		t.Errorf("after revoking the founding tokens and a change of topology: %s", got)
	}
	p = must(placement.AddToken(p, plan.Token{Name: "client", Role: plan.RoleRead, Digest: "new"}))(t)
	if got := roles(must(placement.RevokeToken(p, "client"))(t)); got != "alice:admin:a " {
		t.Errorf("revoking a founding token's replacement left %s", got)
	}
}
