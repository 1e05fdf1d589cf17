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
		got := Rehearse(next, map[unit.NodeID]view.Uses{0: story.uses, 1: story.uses}, nil, func(l unit.LinkID) bool { return slices.Contains(story.down, l) })
		if fmt.Sprint(got) != story.want {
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
	got := Rehearse(next, uses, map[unit.LinkID]unit.Kbps{b: 450}, func(unit.LinkID) bool { return false })
	if want := "{[] [{tv 250 25}]}"; fmt.Sprint(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
}
