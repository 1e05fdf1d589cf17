package edge_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestARegainKeepsALaterModifyThatItsCallerHasNotSeen(t *testing.T) {
	changes := map[string]call.Request{
		"a path": {Op: call.Modify, Path: "alt", Group: "news"},
		"links":  {Op: call.Modify, Links: []string{"spare"}},
	}
	for when, then := range map[string]func(*cluster){
		"at once":            func(*cluster) {},
		"after its minute":   func(c *cluster) { c.Run(2 * call.DeadTime) },
		"after a crash":      func(c *cluster) { c.Machines[0].Kill(); c.start(0); c.ready(0); c.Run(3 * time.Second) },
		"after a power loss": (*cluster).reboot,
		"after a lost disk":  func(c *cluster) { c.wipe(0) },
	} {
		for what, change := range changes {
			t.Run(what+" "+when, func(t *testing.T) {
				c := newCluster(t, network{untrusted: true})
				held, _ := c.modifyAfterALostExtension()
				change.ID = held.ID
				want := c.must(0, change)
				c.Run(30 * time.Second)
				then(c)
				for range 2 {
					got := c.must(0, regaining(held))
					if got.Rate != want.Rate || got.Path != want.Path || got.Group != want.Group || !slices.Equal(got.Links, want.Links) || !want.Revision.Before(got.Revision) {
						t.Fatalf("%+v is regained as %+v", want, got)
					}
				}
			})
		}
	}
}

func TestARegainFromTheLastRevisionSetsItsOwnTerms(t *testing.T) {
	c := newCluster(t, network{})
	_, modified := c.modifyAfterALostExtension()
	c.Run(30 * time.Second)
	modified.Rate = mbps
	if got := c.must(0, regaining(modified)); got.Rate != mbps {
		t.Fatalf("it is regained as %+v", got)
	}
}

// The terms are only in the lost disk's events, which a merge reads and does not log again.
func TestKnownIssueARegainAfterASecondLostDiskAndARestartUndoesAModify(t *testing.T) {
	c := newCluster(t, network{})
	held, _ := c.modifyAfterALostExtension()
	c.Run(30 * time.Second)
	c.wipe(0)
	c.Run(time.Second)
	c.reboot()
	if got := c.must(0, regaining(held)); got.Rate != held.Rate {
		t.Fatalf("it is regained as %+v, so this is no longer a known issue", got)
	}
	t.Log("expected to fail: it is regained at the rate from before the Modify")
}

func TestARegainKeepsASavedModifyOfAReservationThatLapsedDuringAnOutage(t *testing.T) {
	for name, then := range map[string]func(*cluster){
		"at once":            func(*cluster) {},
		"after a power loss": (*cluster).reboot,
		"after a lost disk":  func(c *cluster) { c.wipe(0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{untrusted: true})
			held := c.must(0, c.reserve("tv", 8*mbps, lasting(20*time.Second)))
			want := c.must(0, call.Request{Op: call.Modify, ID: held.ID, Path: "alt", Rate: 2 * mbps, Wait: time.Second})
			c.Run(time.Second)
			c.Machines[0].PowerOff()
			c.Run(30 * time.Second)
			c.start(0)
			c.ready(0)
			c.Run(time.Second)
			then(c)
			if got := c.must(0, regaining(held)); got.Rate != want.Rate || got.Path != want.Path {
				t.Fatalf("%+v is regained as %+v", want, got)
			}
		})
	}
}

func TestARegainTakesTheLastModifysLinkOnlyWhileThatIsThere(t *testing.T) {
	for name, story := range map[string]struct {
		thirds []string // In turn, these take the place of the link spare.
		want   string
	}{
		"it is renamed":              {[]string{"new, was: spare"}, "new"},
		"it is removed":              {[]string{""}, "main"},
		"its number goes to another": {[]string{"", "new"}, "main"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			held, _ := c.modifyAfterALostExtension()
			moved := c.must(0, call.Request{Op: call.Modify, ID: held.ID, Links: []string{"spare"}})
			c.Run(30 * time.Second)
			for _, third := range story.thirds {
				c.applyTopology(c.withThirdLink(third), moved.LinkIDs...)
			}
			held.Path = "bare"
			if got := c.must(0, regaining(held)); got.Rate != moved.Rate || !slices.Equal(got.Links, []string{story.want}) {
				t.Fatalf("%+v is regained as %+v", moved, got)
			}
		})
	}
}

// See journal/bug-a-regain-took-a-reused-link.md.
func TestKnownIssueARegainTakesANewLinkWithTheNameAndNumberOfARemovedOne(t *testing.T) {
	c := newCluster(t, network{})
	held, _ := c.modifyAfterALostExtension()
	moved := c.must(0, call.Request{Op: call.Modify, ID: held.ID, Links: []string{"spare"}})
	c.Run(30 * time.Second)
	for _, third := range []string{"", "new", "spare, was: new"} {
		c.applyTopology(c.withThirdLink(third), moved.LinkIDs...)
	}
	held.Path = "bare"
	if got := c.must(0, regaining(held)); !slices.Equal(got.Links, moved.Links) || c.node(0).Plan().Links[spare].Reuses == 0 {
		t.Fatalf("it is regained as %+v, so this is no longer a known issue", got)
	}
	t.Log("expected to fail: it is regained on another link than the one that it was moved to")
}

// See journal/bug-a-regain-undid-a-saved-modify.md.
func TestKnownIssueRegainsUndoSavedModifiesOnceTooManyHaveLapsed(t *testing.T) {
	c := startCluster(t, network{untrusted: true}, 8<<20, 1)
	held := make([]call.Reservation, 1500)
	for i := range held {
		held[i] = c.must(0, c.reserve("tv", 8, lasting(call.DeadTime)))
		c.must(0, rated(held[i], 2))
	}
	c.Run(time.Second)
	c.Machines[0].PowerOff()
	c.Run(2 * call.DeadTime)
	c.start(0)
	c.ready(0)
	c.Run(time.Second)
	undone := 0
	for _, r := range held {
		if c.must(0, regaining(r)).Rate == r.Rate {
			undone++
		}
	}
	if undone == 0 {
		t.Fatal("every Modify stands, so this is no longer a known issue")
	}
	t.Logf("expected to fail: %d of %d are regained at the rate from before their Modify", undone, len(held))
}

// withThirdLink is a topology with the links up and main, and a third if its id and further fields are given.
func (c *cluster) withThirdLink(third string) *topology.Topology {
	text, paths := "max_ttl: 2h\ntrust_disk: true\nlinks:\n  - {id: up, capacity: 1Gbps}\n  - {id: main, capacity: 1Gbps}\n", "tv: [up, main], bare: [main]"
	if third != "" {
		id, _, _ := strings.Cut(third, ",")
		text, paths = text+"  - {id: "+third+", capacity: 1Gbps}\n", paths+", alt: ["+id+"]"
	}
	text += "edges:\n"
	for _, m := range c.node(0).Plan().Nodes {
		text += "  - {id: " + m.Name + ", paths: {" + paths + "}}\n"
	}
	parsed, err := topology.Parse("test", []byte(text))
	if err != nil {
		c.t.Fatal(err)
	}
	return parsed
}

// An Extend keeps its revision, so the edge has the same copy and gets the same regain whether or not the holder renewed after the Modify was lost.
// See journal/bug-a-regain-takes-a-superseded-modify.md.
func TestKnownIssueARegainTakesALostModifyThatAnUnreadRenewalSuperseded(t *testing.T) {
	regained := func(renews bool) (call.Request, unit.Kbps) {
		c := newCluster(t, network{edges: 12})
		held := c.must(0, c.reserve("tv", 8*mbps, lasting(2*call.DeadTime)))
		arrive := c.loseDiskWithALateCopy(func() { c.must(0, rated(held, 2*mbps)) })
		if renews {
			held = c.must(0, extending(held))
		}
		c.loseDiskAgain(1)
		c.Run(2 * call.DeadTime)
		c.must(0, regaining(held))
		arrive()
		return regaining(held), c.get(0, held.ID).Rate
	}
	unrenewed, right := regained(false)
	renewed, wrong := regained(true)
	if right != 2*mbps || !reflect.DeepEqual(renewed, unrenewed) {
		t.Fatalf("with no renewal, %+v is regained at %d; with one, the regain is %+v", unrenewed, right, renewed)
	}
	if wrong != right {
		t.Fatalf("it is regained at %d, so this is no longer a known issue", wrong)
	}
	t.Log("expected to fail: it is regained at the lost Modify's rate, and not at that of its last renewal")
}
