package edge_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
)

// It is expected to fail. The reservation would have outlived its class, had it not been lost.
func TestKnownIssueARemovedClassIsNotRegained(t *testing.T) {
	c := newCluster(t, network{classes: threeClasses})
	c.must(0, c.reserve("bare", 10*mbps, inClass("call")))
	lost := c.loseDiskAfter(func() call.Reservation { return c.atOnce(0, c.reserve("bare", mbps, inClass("call"))) })
	c.apply(network{classes: "[{id: emergency}, {id: tv}]"})
	regain := regaining(lost)
	regain.Class = lost.Class
	if a := c.ask(0, regain); a.Outcome != call.Invalid {
		t.Fatalf("this is no longer a known issue: %+v", a)
	}
}

// loseAndRemovePath loses a Reserve on the path bare and a move to it, removes that path, and returns the requests that ask for both again.
func loseAndRemovePath(c *cluster, links string) (regain, putBack call.Request) {
	moved := c.must(0, c.reserve("alt", mbps))
	c.must(0, c.reserve("bare", 10*mbps))
	c.Run(time.Second)
	putBack = naming(call.Modify, moved)
	putBack.Path = "bare"
	lost := c.loseDiskAfter(func() call.Reservation {
		c.atOnce(0, putBack)
		return c.atOnce(0, c.reserve("bare", mbps))
	})
	text := "max_ttl: 2h\ntrust_disk: true\nlinks: " + strings.ReplaceAll(links, "}", ", capacity: 1Gbps}") + "\nedges:\n"
	for _, m := range c.node(0).Plan().Nodes {
		text += "  - {id: " + m.Name + ", paths: {all: [up, main, spare]}}\n"
	}
	parsed, err := topology.Parse("test", []byte(text))
	if err != nil {
		c.t.Fatal(err)
	}
	c.applyTopology(parsed)
	regain = regaining(lost)
	regain.PathLinks, putBack.PathLinks = lost.Links, lost.Links
	return regain, putBack
}

func TestARemovedPathIsRegainedAndPutBackByItsLinks(t *testing.T) {
	c := newCluster(t, network{})
	regain, putBack := loseAndRemovePath(c, "[{id: up}, {id: main}, {id: spare}]")
	for _, r := range []call.Request{regain, putBack} {
		if got := c.must(0, r); !slices.Equal(got.Links, []string{"main"}) {
			t.Errorf("%+v gives %+v", r, got)
		}
	}
}

func TestARemovedPathIsNotRegainedOnTheFibreThatTookItsName(t *testing.T) {
	c := newCluster(t, network{})
	regain, putBack := loseAndRemovePath(c, "[{id: up}, {id: spare, was: main}, {id: main, was: spare}]")
	c.expectOutcome(regain, call.Invalid)
	c.expectOutcome(putBack, call.Invalid)
}

// It is expected to fail. The fibre is still there, and has room.
func TestKnownIssueARemovedPathIsNotRegainedOnALinkThatHasBeenRenamed(t *testing.T) {
	c := newCluster(t, network{})
	regain, _ := loseAndRemovePath(c, "[{id: up}, {id: spare, was: main}, {id: main, was: spare}]")
	if a := c.ask(0, regain); a.Outcome != call.Invalid {
		t.Fatalf("this is no longer a known issue: %+v", a)
	}
}

// A plan keeps no former paths. See journal/bugs/regain-names-what-is-removed.md.
func TestKnownIssueARegainTakesANewPathThatItsEdgeHasYetToHearOfForARemovedOne(t *testing.T) {
	c := foundCluster(t, solePaths(t, "tv: [main], alt: [spare], side: [up]"), 0, 1)
	c.must(0, c.reserve("tv", 10*mbps))
	regain := regaining(c.loseDiskAfter(func() call.Reservation { return c.atOnce(0, c.reserve("tv", mbps)) }))
	regain.Path, regain.PathLinks = "new", []string{"main"}
	regained := c.must(0, regain)
	c.applyTopology(solePaths(t, "tv: [main], alt: [spare], side: [up], new: {links: [main], protect: [spare]}"))
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	if got := c.must(0, naming(call.Get, regained)); got.Path != "" || !slices.Equal(got.Links, regain.PathLinks) {
		t.Fatalf("it reads as %+v, so this is no longer a known issue", got)
	}
	t.Log("expected to fail: it has lost its path, and so stays on a cut link")
}

func TestARegainWithNoPathLinksKeepsAPathThatItsEdgeHasYetToHearOf(t *testing.T) {
	c := foundCluster(t, solePaths(t, "tv: [main], alt: [spare], side: [up]"), 0, 1)
	c.must(0, c.reserve("tv", 10*mbps))
	regain := regaining(c.loseDiskAfter(func() call.Reservation { return c.atOnce(0, c.reserve("tv", mbps)) }))
	regain.Path = "new"
	c.expectOutcome(regain, call.Invalid)
	c.applyTopology(solePaths(t, "tv: [main], alt: [spare], side: [up], new: {links: [main], protect: [spare]}"))
	regained := c.must(0, regain)
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	if got := c.must(0, naming(call.Get, regained)); got.Path != "new" || !slices.Equal(got.Links, []string{"spare"}) {
		t.Fatalf("it has not followed its path, and reads as %+v", got)
	}
}

func TestARegainKeepsAClassThatItsEdgeHasYetToHearOf(t *testing.T) {
	c := newCluster(t, network{classes: "[{id: emergency}, {id: tv}]"})
	c.must(0, c.reserve("bare", 10*mbps))
	lost := c.loseDiskAfter(func() call.Reservation { return c.atOnce(0, c.reserve("bare", mbps)) })
	regain := regaining(lost)
	regain.Class = "call"
	if a := c.ask(0, regain); a.Outcome == call.OK {
		t.Fatalf("it is regained as %+v", a.Reservation)
	}
	c.apply(network{classes: threeClasses})
	if got := c.must(0, regain); got.Class != "call" {
		t.Errorf("it is regained as %+v", got)
	}
}

func solePaths(t *testing.T, paths string) *topology.Topology {
	return soleTopology(t, "", paths)
}

func soleTopology(t *testing.T, settings, paths string) *topology.Topology {
	text := settings + "\nmax_ttl: 2h\nlinks:\n"
	for _, name := range append(linkNames, "other") {
		text += fmt.Sprintf("  - {id: %s, capacity: 1Gbps}\n", name)
	}
	var edges strings.Builder
	for i := 1; i < usualEdges; i++ {
		fmt.Fprintf(&edges, "  - {id: e%d, paths: {tv: [other]}}\n", i)
	}
	text += "edges:\n  - {id: e0, paths: {" + paths + "}}\n" + edges.String()
	parsed, err := topology.Parse("test", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}
