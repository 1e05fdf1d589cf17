package placement_test

import (
	"fmt"
	"strings"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// applyEach founds a cluster of one edge on the first file, and applies the others. A file is its links, a bar, and the edge's paths.
func applyEach(t *testing.T, files ...string) (p *plan.Plan, err error) {
	t.Helper()
	for i, file := range files {
		topo := parseLinks(t, file)
		switch i {
		case 0:
			p = placement.Found(topo, "c")
		case len(files) - 1:
			p, _, err = placement.Change(p, topo, 2)
		default:
			p = change(t, p, topo)
		}
	}
	return p, err
}

func parseLinks(t *testing.T, file string) *topology.Topology {
	t.Helper()
	links, paths, _ := strings.Cut(strings.ReplaceAll(file, "G}", "Gbps}"), "|")
	return must(topology.Parse("test", fmt.Appendf(nil, "max_ttl: 1h\nlinks: [%s]\nedges: [{id: e, paths: {%s}}]", links, paths)))(t)
}

const (
	unequal        = "{id: a, capacity: 1G}, {id: b, capacity: 2G} | p: {links: [a], protect: [b]}"
	unequalSwapped = "{id: b, was: a, capacity: 1G}, {id: a, was: b, capacity: 2G} | p: {links: [b], protect: [a]}"
	renamed        = "{id: x, was: a, capacity: 1G} | p: [x]"
	reused         = "{id: x, was: a, capacity: 1G}, {id: a, capacity: 1G} | p: [x], q: [a]"
	equal          = "{id: a, capacity: 1G}, {id: b, capacity: 1G} | p: [a], q: [b]"
	equalSwapped   = "{id: b, was: a, capacity: 1G}, {id: a, was: b, capacity: 1G} | p: [b], q: [a]"
)

func TestARenameIsMadeAlthoughOneLikeItWasMadeBefore(t *testing.T) {
	replace := []string{"{id: core, capacity: 1G}, {id: next, capacity: 1G} | p: [next]", "{id: next, capacity: 1G} | p: [next]", "{id: core, was: next, capacity: 1G} | p: [core]"}
	for name, c := range map[string]struct {
		files []string
		want  string // The links' names, in the order in which their fibres came.
	}{
		"a circuit is replaced twice": {append(append([]string{"{id: core, capacity: 1G} | p: [core]"}, replace...), replace...), "(removed core) (removed core) 2 core"},
		"a swap follows two others": {[]string{
			"{id: a, capacity: 1G}, {id: b, capacity: 1G}, {id: c, capacity: 1G} | p: [a], q: [b], r: [c]",
			"{id: b, was: a, capacity: 1G}, {id: a, was: b, capacity: 1G}, {id: c, capacity: 1G} | p: [b], q: [a], r: [c]",
			"{id: b, capacity: 1G}, {id: c, was: a, capacity: 1G}, {id: a, was: c, capacity: 1G} | p: [b], q: [c], r: [a]",
			"{id: a, was: b, capacity: 1G}, {id: c, capacity: 1G}, {id: b, was: a, capacity: 1G} | p: [a], q: [c], r: [b]",
		}, "a c b"},
	} {
		p, err := applyEach(t, c.files...)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		var names []string
		for _, l := range p.Links {
			names = append(names, l.Name)
		}
		if got := strings.Join(names, " "); got != c.want {
			t.Errorf("%s: the links are %s, want %s", name, got, c.want)
		}
	}
}

func TestAFileWithTwoReadingsIsRefused(t *testing.T) {
	for name, files := range map[string][]string{
		"a swap back, or an exchange of paths":             {equal, equalSwapped, "{id: a, was: b, capacity: 1G}, {id: b, was: a, capacity: 1G} | p: [a], q: [b]"},
		"the paths swap, but no capacity does":             {unequal, unequalSwapped, "{id: b, was: a, capacity: 1G}, {id: a, was: b, capacity: 2G} | p: {links: [a], protect: [b]}"},
		"a swap back, or a line-up that follows its route": {unequal, unequalSwapped, "{id: a, was: b, capacity: 1G}, {id: b, was: a, capacity: 2G} | p: {links: [a], protect: [b]}"},
		"no path is left to compare":                       {equal, equalSwapped, "{id: a, was: b, capacity: 1G}, {id: b, was: a, capacity: 1G} | x: [a], y: [b]"},
		"the file from before a chain":                     {equal, "{id: b, was: a, capacity: 1G}, {id: c, was: b, capacity: 1G} | p: [b], q: [c]", equal},
		"a renamed link's paths stay with its name":        {equal, "{id: a, capacity: 1G}, {id: b, capacity: 1G}, {id: x, was: a, capacity: 1G} | p: [a], q: [b]"},
		"a was from an earlier link of that name": {
			"{id: a, capacity: 1G} | p: [a], q: [a]", "{id: x, was: a, capacity: 1G}, {id: a, capacity: 1G} | p: [x], q: [a]",
		},
		"a link comes back beside its protection": {
			"{id: a, capacity: 1G} | p: [a]", "{id: x, was: a, capacity: 1G}, {id: a, capacity: 1G} | p: {links: [x], protect: [a]}",
		},
		"the file from before a second rename": {
			"{id: a, capacity: 1G} | p: [a]", renamed, reused, "{id: y, was: x, capacity: 1G}, {id: a, capacity: 1G} | p: [y], q: [a]", reused,
		},
		"a swapped link returns from repair": {equal, equalSwapped, "{id: b, capacity: 1G}, {id: a, capacity: 1G} | p: [a], q: [a]", "{id: a, capacity: 1G} | p: [a], q: [a]", equalSwapped},
		"the file from before a name was used again": {
			"{id: a, capacity: 1G} | p: [a]", renamed, reused, "{id: a, capacity: 1G} | p: [a]",
		},
	} {
		if _, err := applyEach(t, files...); err == nil || !strings.Contains(err.Error(), "may mean either") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAFileFromBetweenTwoRenamesMeansTheSameFibre(t *testing.T) {
	named := func(id, was string) string { return fmt.Sprintf("{id: %s, %s capacity: 1G} | p: [%[1]s]", id, was) }
	files := []string{named("a", ""), named("b", "was: a,"), named("c", "was: b,"), named("d", "was: c,"), named("e", "was: d,")}
	for name, earlier := range map[string]string{"b": named("b", ""), "c": files[2]} {
		if p, err := applyEach(t, append(files, earlier)...); err != nil || len(p.Links) != 1 || p.Links[0].Name != name {
			t.Errorf("going back to %s gives %+v, %v", name, p, err)
		}
	}
}

func TestApplyAsksAboutAFormerNameUnlessTheFileKnowsOfTheRename(t *testing.T) {
	const renamedB = "{id: a, was: b, capacity: 1G} | p: [a], q: [a]"
	old := must(applyEach(t, equal, "{id: b, capacity: 1G} | p: [b], q: [b]", renamedB))(t)
	for file, asks := range map[string]bool{equal: true, "{id: a, was: b, capacity: 1G}, {id: b, capacity: 1G} | p: [a], q: [b]": false} {
		topo := parseLinks(t, file)
		if said := strings.Join(placement.Hazards(old, change(t, old, topo), topo), " "); strings.Contains(said, "was once called") != asks {
			t.Errorf("of %s it says %q", file, said)
		}
	}
}

func TestApplyAsksAboutAnOldFileWhoseNamesHaveAllGoneToOtherLinks(t *testing.T) {
	old := must(applyEach(t, equal, "{id: a, capacity: 1G} | p: [a], q: [a]", "{id: b, was: a, capacity: 1G} | p: [b], q: [b]",
		"{id: b, was: a, capacity: 1G}, {id: a, capacity: 1G} | p: [b, a], q: [b]"))(t)
	topo := parseLinks(t, equal)
	if said := strings.Join(placement.Hazards(old, change(t, old, topo), topo), " "); !strings.Contains(said, "b was once called a") {
		t.Errorf("it says %q", said)
	}
}

// The file has no `was`, and each of its names is a link in service that stays on its path, in the other's place.
func TestApplyAsksAboutAFileFromBeforeASwapOfTwoLinksOnOnePath(t *testing.T) {
	const first = "{id: a, capacity: 1G}, {id: b, capacity: 1G}, {id: d, capacity: 1G} | p: [a, d], q: [b]"
	old := must(applyEach(t, first, "{id: a, capacity: 1G}, {id: d, capacity: 1G} | p: [a, d], q: [a]",
		"{id: d, was: a, capacity: 1G}, {id: a, was: d, capacity: 1G} | p: [d, a], q: [d]"))(t)
	topo := parseLinks(t, first)
	if said := strings.Join(placement.Hazards(old, change(t, old, topo), topo), " "); !strings.Contains(said, "d was once called a") {
		t.Errorf("it says %q", said)
	}
}

func TestApplyAsksAboutASwappedNameUnlessTheFileShowsThatItIsCurrent(t *testing.T) {
	file := func(a, b int, paths string) string {
		return fmt.Sprintf("{id: a, capacity: %dG}, {id: b, capacity: %dG} | %s", a, b, paths)
	}
	for name, c := range map[string]struct {
		since, applied string // The first follows the swap.
		asks           bool
	}{
		"the paths were renamed since":      {file(1, 1, "x: [b], y: [a]"), equal, true},
		"one was renamed, and one removed":  {file(1, 1, "x: [b]"), equal, true},
		"one agrees by chance":              {file(1, 1, "p: [a], x: [b]"), file(1, 1, "p: [a], r: [a]"), true},
		"a path became the protection":      {file(1, 1, "p: {links: [b], protect: [a]}"), equal, true},
		"only the capacities differ":        {file(2, 1, "p: [a], q: [b]"), file(1, 2, "p: [a], q: [b]"), true},
		"no path crosses either any longer": {"{id: c, capacity: 1G}, " + file(1, 1, "x: [c]"), equal, true},
		"the current file":                  {file(1, 1, "p: [b], q: [a]"), file(1, 1, "p: [b], q: [a]"), false},
		"new paths":                         {file(1, 1, "p: [b], q: [a]"), file(1, 1, "p: [b], q: [a], r: [a], s: [b]"), false},
		"a new path beside a spare":         {file(1, 1, "p: [b]"), file(1, 1, "p: [b], r: [b]"), false},
		"a removed path":                    {file(1, 1, "p: [b], q: [a]"), file(1, 1, "p: [b]"), false},
		"one renamed path":                  {file(1, 1, "p: [b], q: [a]"), file(1, 1, "x: [b], q: [a]"), false},
		"one new capacity":                  {file(1, 1, "p: [b], q: [a]"), file(2, 1, "p: [b], q: [a]"), false},
		"a new hop":                         {file(1, 1, "p: [b], q: [a]"), "{id: c, capacity: 1G}, " + file(1, 1, "p: [c, b], q: [c, a]"), false},
	} {
		old, topo := must(applyEach(t, equal, equalSwapped, c.since))(t), parseLinks(t, c.applied)
		if said := strings.Join(placement.Hazards(old, change(t, old, topo), topo), " "); strings.Contains(said, "was once called") != c.asks {
			t.Errorf("%s: it says %q", name, said)
		}
	}
}

func TestOneCapacityThatAgreesByChanceDoesNotShowThatASwapIsMade(t *testing.T) {
	const swap = "{id: a, capacity: 2G, was: b}, {id: b, capacity: 1G, was: a} | p: [b], q: [a]"
	_, err := applyEach(t, "{id: a, capacity: 1G}, {id: b, capacity: 2G} | p: [a], q: [b]", swap,
		"{id: c, capacity: 1G, was: b}, {id: b, capacity: 2G, was: a} | p: [c], q: [b]",
		"{id: a, capacity: 1G, was: c}, {id: b, capacity: 2G, was: a} | p: [a], q: [b]", swap,
		"{id: a, capacity: 2G}, {id: b, capacity: 4G} | x: [a], y: [b]", swap)
	if err == nil || !strings.Contains(err.Error(), "swapped names already") {
		t.Errorf("the file of the first swap gives %v", err)
	}
}
