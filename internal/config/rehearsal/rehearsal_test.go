package rehearsal

import (
	"fmt"
	"slices"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

const (
	a unit.LinkID = iota
	b
	c
)

func links(ids ...unit.LinkID) []unit.LinkID { return ids }

func plain(path, class string, kbps unit.Kbps, on ...unit.LinkID) view.Use {
	return view.Use{Path: path, Class: class, Links: on, Count: int(kbps / 10), Plain: kbps}
}

func unfitting(o Outcome) string { return fmt.Sprintf("{%v %v}", o.Overfilled, o.Stranded) }

func TestRehearsal(t *testing.T) {
	onB := []plan.Path{{Name: "p", Links: links(b)}}
	for _, story := range []struct {
		name  string
		paths []plan.Path
		uses  view.Uses // Of each of two edges.
		down  []unit.LinkID
		want  string
	}{
		{name: "what fits moves", paths: onB, uses: view.Uses{Routes: []view.Use{plain("p", "call", 500, a)}}, want: "{[] []}"},
		{
			name: "the first class takes the room", paths: onB,
			uses: view.Uses{Routes: []view.Use{plain("p", "tv", 300, a), plain("p", "call", 400, a)}},
			want: "{[{b  1400 1000}] [{tv 400 40}]}",
		},
		{
			name: "a limit binds a class that has gone, as the last", paths: onB,
			uses: view.Uses{Routes: []view.Use{plain("p", "old", 450, a)}},
			want: "{[{b tv 900 800}] [{tv 100 10}]}",
		},
		{
			name: "a lowered link strands nothing", paths: onB, uses: view.Uses{Routes: []view.Use{plain("p", "call", 900, b)}},
			want: "{[{b  1800 1000}] []}",
		},
		{
			name: "what moves away makes room", paths: []plan.Path{{Name: "p", Links: links(b)}, {Name: "q", Links: links(c)}},
			uses: view.Uses{Routes: []view.Use{plain("p", "call", 500, a), plain("q", "tv", 400, b)}}, want: "{[] []}",
		},
		{
			name: "a lost path strands all", paths: onB, uses: view.Uses{Routes: []view.Use{plain("q", "call", 100, a), plain("", "call", 50, b)}},
			want: "{[] [{call 200 20}]}",
		},
		{
			name: "a link that is down sends a path to its protection", paths: []plan.Path{{Name: "p", Links: links(c), Protect: links(b)}}, down: links(c),
			uses: view.Uses{Routes: []view.Use{plain("p", "call", 600, a)}}, want: "{[{b  1200 1000}] [{call 200 20}]}",
		},
		{
			name: "a channel on two routes counts once", paths: []plan.Path{{Name: "p", Links: links(b)}, {Name: "q", Links: links(b)}},
			uses: view.Uses{Streams: 400, Routes: []view.Use{{Path: "p", Links: links(a), Count: 9, Streams: 400}, {Path: "q", Links: links(c), Count: 9, Streams: 400}}},
			want: "{[] []}",
		},
	} {
		next := &plan.Plan{
			Classes: []plan.Class{{Name: "call", UpTo: plan.Whole}, {Name: "tv", UpTo: 80 * plan.Percent}},
			Links:   []plan.Link{{Name: "a", Capacity: 5000}, {Name: "b", Capacity: 1000}, {Name: "c", Capacity: 1000}},
			Nodes:   []plan.Node{{Paths: story.paths}, {Paths: story.paths}},
		}
		next.DeriveLimits(&plan.Plan{})
		got := Rehearse(next, next, map[unit.NodeID]view.Uses{0: story.uses, 1: story.uses}, nil, func(l unit.LinkID) bool { return slices.Contains(story.down, l) })
		if unfitting(got) != story.want {
			t.Errorf("%s: got %v, want %s", story.name, got, story.want)
		}
	}
}

func TestFrozenQuotaTakesRoomUnderAClassLimit(t *testing.T) {
	next := &plan.Plan{
		Classes: []plan.Class{{Name: "call", UpTo: plan.Whole}, {Name: "tv", UpTo: 50 * plan.Percent}},
		Links:   []plan.Link{{Name: "a", Capacity: 1000}, {Name: "b", Capacity: 1000}},
		Nodes:   []plan.Node{{Paths: []plan.Path{{Name: "p", Links: links(b)}}}},
	}
	next.DeriveLimits(&plan.Plan{})
	uses := map[unit.NodeID]view.Uses{0: {Routes: []view.Use{plain("p", "tv", 300, a), plain("p", "call", 100, a)}}}
	got := Rehearse(next, next, uses, map[unit.LinkID]unit.Kbps{b: 450}, func(unit.LinkID) bool { return false })
	if want := "{[] [{tv 250 25}]}"; unfitting(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestAnEdgeIsNamedIfALimitMayBarAMove(t *testing.T) {
	apart := []view.Use{plain("p", "", 300, a), plain("q", "", 300, b)}
	together := []view.Use{plain("p", "", 300, a), plain("q", "", 300, a, c)}
	for name, story := range map[string]struct {
		uses    []view.Use
		was, is unit.Kbps
		named   bool
	}{
		"two routes merge":            {apart, 500, 500, true},
		"they merge within the limit": {apart, 600, 600, false},
		"the limit is lifted":         {apart, 500, 0, false},
		"they share a link already":   {together, 500, 500, false},
		"but the limit is lowered":    {together, 600, 500, true},
		"or is new":                   {together, 0, 500, true},
		"nothing moves":               {apart[1:], 0, 100, false},
	} {
		for holder, limited := range map[string]func(unit.Kbps) *plan.Plan{
			"an owner": func(to unit.Kbps) *plan.Plan { return &plan.Plan{OwnerLimit: to} },
			"a tenant": func(to unit.Kbps) *plan.Plan { return &plan.Plan{Tenants: []plan.Tenant{{ID: "isp", EdgeLimit: to}}} },
		} {
			next := limited(story.is)
			next.Links = slices.Repeat([]plan.Link{{Capacity: 1000}}, 3)
			next.Nodes = []plan.Node{{Name: "e", Paths: []plan.Path{{Name: "p", Links: links(b)}, {Name: "q", Links: links(b)}}}}
			got := Rehearse(limited(story.was), next, map[unit.NodeID]view.Uses{0: {Routes: story.uses, WithinLimits: true}}, nil, func(unit.LinkID) bool { return false })
			if slices.Contains(got.Limited, "e") != story.named {
				t.Errorf("%s, for %s: got %v", name, holder, got)
			}
		}
	}
}

// All 300 may be one owner's, from before the limit was lowered. Only the edge can tell.
func TestAnEdgeIsNamedIfAHolderMayBeAboveItsLimitAlready(t *testing.T) {
	p := &plan.Plan{OwnerLimit: 200, Links: slices.Repeat([]plan.Link{{Capacity: 1000}}, 2), Nodes: []plan.Node{{Paths: []plan.Path{{Name: "p", Links: links(b)}}}}}
	for _, within := range []bool{false, true} {
		uses := map[unit.NodeID]view.Uses{0: {Routes: []view.Use{plain("p", "", 300, a)}, WithinLimits: within}}
		if got := Rehearse(p, p, uses, nil, func(unit.LinkID) bool { return false }); len(got.Limited) == 0 != within {
			t.Errorf("with all within their limits %t, it gives %v", within, got)
		}
	}
}
