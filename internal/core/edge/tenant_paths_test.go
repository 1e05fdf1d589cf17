package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

func overLinks(names ...string) func(*call.Request) {
	return func(r *call.Request) { r.Path, r.Links = "", names }
}

func TestAListedTenantBooksOnlyTheWholeOfAPathThatItIsGiven(t *testing.T) {
	net := letting{}.parse(t)
	net.Tenants[1].Paths = []string{"tv"}
	c := foundCluster(t, net, 0, 1)
	held := c.must(0, c.reserve("tv", mbps, ofTenant(ispB), inGroup("news")))
	for _, route := range []call.Option{
		{Links: []string{"up"}}, {Links: []string{"up", "main", "spare"}}, {Links: []string{"main", "spare"}}, // These are no path.
		{Links: []string{"main"}}, {Path: "bare"}, // These are not its path.
	} {
		named := func(r *call.Request) { r.Path, r.Links = route.Path, route.Links }
		asOption := func(r *call.Request) { r.Path, r.Options = "", []call.Option{{Path: "tv"}, route} }
		for _, way := range []func(*call.Request){named, asOption} {
			for _, r := range []call.Request{
				c.reserve("", mbps, ofTenant(ispB), way),
				c.reserve("", mbps, ofTenant(ispB), way, inGroup("news")),
				about(held, call.Modify, way),
			} {
				c.expect(call.Denied, r)
				c.expect(call.Denied, call.Request{Op: call.Atomic, Tenant: ispB, Parts: []call.Request{c.reserve("tv", mbps, ofTenant(ispB)), r}})
			}
		}
	}
	c.uses(0, mbps, mbps, 0)
	c.expect(call.Denied, c.reserve("", mbps, ofTenant(ispA), overLinks("up")))

	for _, r := range []call.Request{
		c.reserve("", mbps, ofTenant(ispB), overLinks("main", "up")), c.reserve("", mbps, ofTenant(ispB), overLinks("up", "spare")),
		c.reserve("bare", mbps, ofTenant(ispA)), c.reserve("", mbps, ofTenant(ispA), overLinks("main")), c.reserve("", mbps, overLinks("up")),
	} {
		c.expect(call.OK, about(c.must(0, r), call.Extend, lasting(hour+time.Minute)))
	}
}

// An older release's reservation on a part of a path is in the same state as these.
func TestWhatIsNoLongerAWholePathOfATenantsMayBeEndedLoweredOrMovedButNotRenewed(t *testing.T) {
	shorter, longer := letting{network: network{tv: "[up]"}}, letting{network: network{tv: "[up, main]"}}
	barred := shorter.parse(t)
	barred.Tenants[0].Paths = []string{"alt"}
	for name, change := range map[string]func(*cluster){
		"the path has grown": func(c *cluster) { c.applyTopology(longer.parse(t)) },
		"it is taken away":   func(c *cluster) { c.applyTopology(barred) },
	} {
		t.Run(name, func(t *testing.T) {
			c := shorter.start(t)
			first := c.reserve("", 8*mbps, ofTenant(ispA), overLinks("up"), lasting(time.Minute))
			held, other := c.must(0, first), c.must(0, c.reserve("", mbps, ofTenant(ispA), overLinks("up")))
			change(c)
			c.expect(call.Denied, about(held, call.Extend, lasting(hour)))
			c.reboot()
			c.expect(call.Denied, about(held, call.Extend, lasting(hour)))
			c.expect(call.Denied, about(held, call.Modify, toRate(9*mbps)))
			c.expect(call.OK, first)
			c.expect(call.OK, about(held, call.Modify, toRate(4*mbps), overLinks("up")))
			c.expect(call.OK, about(other, call.Release))
			c.uses(0, 4*mbps, 0, 0)
			c.must(0, about(held, call.Modify, func(r *call.Request) { r.Path = "alt" }))
			c.expect(call.OK, about(held, call.Extend, lasting(hour)))
			c.uses(0, 0, 0, 4*mbps)
		})
	}
}
