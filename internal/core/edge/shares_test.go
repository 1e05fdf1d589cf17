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

func plainReserve(n int) call.Request {
	return call.Request{Op: call.Reserve, ID: fmt.Sprint(n), Path: "tv", Rate: 1, TTL: hour, Wait: time.Second}
}

func TestAnothersFloodBarsNoReleaseOfALargeTenant(t *testing.T) {
	c := foundCluster(t, letting{}.parse(t), smallMachine, 1)
	for n := range c.floodAs(ispA, plainReserve) / 6 {
		c.expect(call.OK, call.Request{Op: call.Release, ID: fmt.Sprint(n), Tenant: ispA})
	}
	c.floodAs(ispB, plainReserve)
	for n := range 100 {
		c.expect(call.OK, call.Request{Op: call.Release, ID: fmt.Sprint("expired-", n), Tenant: ispA})
	}
}

func TestATenantIsChargedForThePagesThatItsTextsPin(t *testing.T) {
	c := foundCluster(t, letting{}.parse(t), smallMachine, 1)
	for owner := 128; owner > 0; owner -= 8 {
		id := func(n int) string { return fmt.Sprintf("%064d%064d", owner, n) }
		taken := c.floodAs(ispB, func(n int) call.Request {
			r := plainReserve(n)
			r.ID, r.Owner = id(n), strings.Repeat("o", owner)
			return r
		})
		var releases []call.Request
		for n := range taken {
			if n%60 != 0 {
				releases = append(releases, call.Request{Op: call.Release, ID: id(n), Tenant: ispB})
			}
		}
		for piece := range slices.Chunk(releases, 500) {
			c.askAll(0, piece...)
		}
	}
	c.Run(call.DeadTime + 30*time.Second)
	c.floodAs(ispB, plainReserve)
	got, alone := c.floodAs(ispA, plainReserve), foundCluster(t, letting{}.parse(t), smallMachine, 1).floodAs(ispA, plainReserve)
	if got < alone*3/10 {
		t.Errorf("another tenant gets %d reservations, and %d by itself", got, alone)
	}
}

func TestATenantsAtomicBatchIsLimitedByItsWork(t *testing.T) {
	var links []string
	for i := range call.MaxLinks {
		links = append(links, fmt.Sprint("l", i))
	}
	network, err := topology.Parse("long", []byte("max_ttl: 2h\ntenants: [{id: isp-b}]\nclasses: [{id: a}, {id: b, up_to: 90%}]\n"+
		"links: [{capacity: 1G, id: "+strings.Join(links, "}, {capacity: 1G, id: ")+"}]\n"+
		"edges: [{id: e, region: r, paths: {p: ["+strings.Join(links, ", ")+"]}}]"))
	if err != nil {
		t.Fatal(err)
	}
	c := foundCluster(t, network, 0, 1)
	var changes, releases []call.Request
	for n := range 128 {
		held := c.must(0, call.Request{Op: call.Reserve, ID: fmt.Sprint(n), Path: "p", Rate: 10, TTL: hour, Tenant: ispB})
		changes, releases = append(changes, about(held, call.Modify, toRate(5))), append(releases, about(held, call.Release))
	}
	for _, parts := range [][]call.Request{changes, releases} {
		c.expect(call.Invalid, call.Request{Op: call.Atomic, Tenant: ispB, Parts: parts})
		c.expect(call.OK, call.Request{Op: call.Get, ID: "0", Tenant: ispB})
		c.expect(call.OK, call.Request{Op: call.Atomic, Tenant: ispB, Parts: parts[:64]})
	}
}
