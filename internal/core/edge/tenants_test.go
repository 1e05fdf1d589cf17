package edge_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

const (
	ispA unit.Tenant = "isp-a"
	ispB unit.Tenant = "isp-b"
)

var everyTenant = []unit.Tenant{unit.DefaultTenant, ispA, ispB}

// letting is a network with two tenants. Only the second has classes and a limit.
type letting struct {
	network
	ownerLimit, edgeLimit unit.Kbps
	allowed               []string
	copySize              int
}

func (l letting) parse(t testing.TB) *topology.Topology {
	parsed := l.network.parse(t)
	parsed.OwnerLimit, parsed.CopySize = l.ownerLimit, l.copySize
	parsed.Tenants = []plan.Tenant{{ID: ispA}, {ID: ispB, Classes: l.allowed, EdgeLimit: l.edgeLimit}}
	return parsed
}

func (l letting) start(t testing.TB) *cluster { return foundCluster(t, l.parse(t), 0, 1) }

func ofTenant(t unit.Tenant) func(*call.Request) { return func(r *call.Request) { r.Tenant = t } }
func withID(id string) func(*call.Request)       { return func(r *call.Request) { r.ID = id } }

// about is a request about a reservation.
func about(r call.Reservation, op call.Op, edits ...func(*call.Request)) call.Request {
	request := call.Request{Op: op, ID: r.ID, Tenant: r.Tenant}
	for _, edit := range edits {
		edit(&request)
	}
	return request
}

func toRate(rate unit.Kbps) func(*call.Request) { return func(r *call.Request) { r.Rate = rate } }

func (c *cluster) expect(want call.Outcome, r call.Request) call.Answer {
	c.t.Helper()
	a := c.ask(0, r)
	if a.Outcome != want {
		c.t.Fatalf("%+v is answered %+v; want outcome %d", r, a, want)
	}
	return a
}

func (c *cluster) expectLimited(whose call.Limit, link string, r call.Request) call.Answer {
	c.t.Helper()
	waiting(&r)
	a := c.ask(0, r)
	if rejected(c.t, a, call.OverLimit, link, ""); a.Limit != whose {
		c.t.Fatalf("%+v is over limit %d; want %d", r, a.Limit, whose)
	}
	return a
}

// pages gathers what a List or a ListEvents shows.
func (c *cluster) pages(edge unit.NodeID, r call.Request) (live []call.Reservation, events []call.Event) {
	c.t.Helper()
	for {
		a := c.ask(edge, r)
		if a.Outcome != call.OK {
			c.t.Fatalf("%+v is answered %+v", r, a)
		}
		live, events = append(live, a.Page.Reservations...), append(events, a.Page.Events...)
		if a.Page.Next == 0 && (r.Op == call.List || a.Page.After == r.After) {
			return live, events
		}
		r.Cursor, r.After = a.Page.Next, a.Page.After
	}
}

func TestEachTenantHasIDsGroupsAndOwnersOfItsOwn(t *testing.T) {
	c := letting{}.start(t)
	for i, tenant := range everyTenant {
		c.must(0, c.reserve("bare", unit.Kbps(i+1)*mbps, ofTenant(tenant), withID("same"), inGroup("news"), ownedBy("home")))
	}
	c.atOnce(0, call.Request{Op: call.Release, ID: "ended", Tenant: ispA})
	compact := func() {
		for round := range 40 {
			batch := make([]call.Request, 1000)
			for i := range batch {
				batch[i] = call.Request{Op: call.Extend, ID: "same", TTL: hour + time.Duration(round*1000+i)}
			}
			c.askAll(0, batch...)
		}
		c.reboot()
	}
	for round, upset := range []func(){func() {}, c.reboot, compact, func() { c.wipe(0); c.endFences() }} {
		upset()
		c.uses(0, 0, 6*mbps)
		for i, tenant := range everyTenant {
			mine := func(r call.Reservation) bool {
				return r.Tenant == tenant && r.ID == "same" && r.Group == "news" && r.Owner == "home" && r.Rate == unit.Kbps(i+1)*mbps
			}
			if got := c.atOnce(0, call.Request{Op: call.Get, ID: "same", Tenant: tenant}); !mine(got) {
				t.Fatalf("round %d: %s gets %+v", round, tenant.Name(), got)
			}
			for _, owner := range []string{"", "home"} {
				if live, _ := c.pages(0, call.Request{Op: call.List, Tenant: tenant, Owner: owner}); len(live) != 1 || !mine(live[0]) {
					t.Fatalf("round %d: %s lists %+v", round, tenant.Name(), live)
				}
			}
			_, events := c.pages(0, call.Request{Op: call.ListEvents, Tenant: tenant})
			if len(events) == 0 || !mine(events[0].Reservation) || slices.ContainsFunc(events, func(v call.Event) bool { return v.Reservation.Tenant != tenant }) {
				t.Fatalf("round %d: %s reads %+v", round, tenant.Name(), events[:min(len(events), 5)])
			}
		}
		if live, _ := c.pages(0, call.Request{Op: call.List, AllTenants: true, Owner: "home"}); len(live) != len(everyTenant) {
			t.Fatalf("round %d: an operator lists %+v", round, live)
		}
		c.expect(call.Ended, c.reserve("alt", 1, ofTenant(ispA), withID("ended")))
	}
	c.must(0, c.reserve("alt", 1, ofTenant(ispB), withID("ended")))
}

func TestATenantCannotTouchAnothersReservationEvenByItsRevision(t *testing.T) {
	c := letting{}.start(t)
	emergency := c.must(0, c.reserve("bare", mbps))
	forged := func(r *call.Request) { r.Tenant, r.Revision = ispB, emergency.Revision }
	c.expect(call.NotFound, about(emergency, call.Get, forged))
	c.expect(call.NotFound, about(emergency, call.Extend, forged, lasting(hour)))
	c.expect(call.NotFound, about(emergency, call.Modify, forged, toRate(1)))
	c.expect(call.OK, about(emergency, call.Release, forged))
	if got := c.get(0, emergency.ID); got.Revision != emergency.Revision || got.Expires != emergency.Expires {
		t.Fatalf("it has become %+v", got)
	}
}

func TestWhatATenantMayNoLongerUseRunsToItsExpiry(t *testing.T) {
	before := letting{network: network{classes: threeClasses}, allowed: []string{"call"}}
	for name, edit := range map[string]func(*topology.Topology){
		"its class is taken away": func(next *topology.Topology) { next.Tenants[1].Classes = []string{"tv"} },
		"it is removed":           func(next *topology.Topology) { next.Tenants = nil },
		"it is renamed":           func(next *topology.Topology) { next.Tenants[1].ID = "isp-c" },
	} {
		t.Run(name, func(t *testing.T) {
			c := before.start(t)
			for _, class := range []string{"emergency", "tv", ""} {
				c.expect(call.Denied, c.reserve("tv", mbps, ofTenant(ispB), inClass(class)))
			}
			first := c.reserve("tv", 8*mbps, ofTenant(ispB), inClass("call"), lasting(time.Minute))
			held, other := c.must(0, first), c.must(0, c.reserve("tv", mbps, ofTenant(ispB), inClass("call")))
			next := before.parse(t)
			edit(next)
			c.applyTopology(next)
			c.reboot()

			c.expect(call.Denied, c.reserve("tv", mbps, ofTenant(ispB), inClass("call")))
			c.expect(call.Denied, about(held, call.Extend, lasting(hour)))
			c.expect(call.Denied, about(held, call.Modify, toRate(9*mbps)))
			c.expect(call.Denied, about(held, call.Modify, func(r *call.Request) { r.Path = "alt" }))
			c.expect(call.OK, first)
			c.expect(call.OK, about(held, call.Modify, toRate(4*mbps)))
			c.expect(call.OK, about(other, call.Release))
			c.setDown(mainLink, true)
			c.within(5*time.Second, "it moves", func() bool { return c.share(0, spare).Used == 4*mbps })
			if got := c.atOnce(0, about(held, call.Get)); got.Expires != held.Expires {
				t.Fatalf("it has become %+v", got)
			}
			c.Run(held.Expires.Sub(c.Time()))
			c.uses(0, 4*mbps, 0, 4*mbps)
			c.Run(100 * time.Millisecond)
			if c.uses(0, 0, 0, 0); c.node(0).Edge().Lapsed != 1 {
				t.Fatalf("%d have lapsed", c.node(0).Edge().Lapsed)
			}
		})
	}
}

func TestLimitsHoldOnEachLink(t *testing.T) {
	for whose, limited := range map[call.Limit]letting{call.OwnerLimit: {ownerLimit: 20 * mbps}, call.TenantLimit: {edgeLimit: 20 * mbps}} {
		t.Run(fmt.Sprint("limit ", whose), func(t *testing.T) {
			c := limited.start(t)
			holder := func(r *call.Request) { r.Tenant, r.Owner = ispB, "home" }
			c.must(0, c.reserve("bare", 20*mbps, ofTenant(ispA), ownedBy("home"), inGroup("news")))
			plain := c.must(0, c.reserve("tv", 8*mbps, holder))
			c.must(0, c.reserve("bare", 12*mbps, holder, inGroup("news")))
			second := c.must(0, c.reserve("bare", 12*mbps, holder, inGroup("news")))
			c.must(0, c.reserve("alt", 20*mbps, holder))
			for _, upset := range []func(){func() {}, c.reboot, func() { c.wipe(0); c.endFences() }} {
				upset()
				a := c.expectLimited(whose, "main", c.reserve("tv", 1, holder))
				if asked := a.Reservation; a.RetryAfter == 0 || asked.Tenant != ispB || asked.Owner != "home" || asked.Path != "tv" {
					t.Fatalf("the rejection is %+v", a)
				}
				if a := c.expectLimited(whose, "main", about(plain, call.Modify, toRate(8*mbps+1))); a.Reservation.Owner != "home" {
					t.Fatalf("the rejection is %+v", a)
				}
				c.expectLimited(whose, "spare", about(plain, call.Modify, func(r *call.Request) { r.Path = "alt" }))
				c.expectLimited(whose, "main", about(second, call.Modify, func(r *call.Request) { r.LeaveGroup = true }))
				c.expectLimited(whose, "main", about(second, call.Modify, toRate(13*mbps)))
			}
			if a := c.expectLimited(whose, "up", c.reserve("tv", 21*mbps, holder)); a.RetryAfter != 0 {
				t.Fatalf("what can never fit is answered %+v", a)
			}
			c.atOnce(0, about(plain, call.Release))
			if got := c.must(0, c.reserve("tv", 0, holder, withOptions(call.Option{Rate: 9 * mbps}, call.Option{Rate: 8 * mbps}))); got.Rate != 8*mbps {
				t.Fatalf("it got %+v", got)
			}
			want := []view.Tenant{{}, {ID: ispA, Live: 1, Held: 20 * mbps}, {ID: ispB, Live: 4, Held: 20 * mbps}}
			if got := c.node(0).Edge().Tenants; !slices.Equal(got, want) {
				t.Fatalf("the edge shows %+v", got)
			}
		})
	}
}

func TestAnOwnerIsChargedForAStreamThatFlowsForAnother(t *testing.T) {
	c := letting{ownerLimit: 10 * mbps}.start(t)
	c.must(0, c.reserve("bare", 50*mbps))
	c.must(0, c.reserve("bare", 8*mbps, ownedBy("next door"), inGroup("news")))
	c.must(0, c.reserve("bare", 8*mbps, ownedBy("home"), inGroup("sport")))
	c.expectLimited(call.OwnerLimit, "main", c.reserve("bare", 8*mbps, ownedBy("home"), inGroup("news")))
}

func TestRequestsThatWaitTogetherStayWithinALimit(t *testing.T) {
	c := letting{edgeLimit: 500 * mbps}.start(t)
	a := c.askAll(0, c.reserve("bare", 400*mbps, ofTenant(ispB), waiting), c.reserve("bare", 400*mbps, ofTenant(ispB), waiting))
	if rejected(t, a[1], call.OverLimit, "main", ""); a[0].Outcome != call.OK || !a[1].Waited {
		t.Fatalf("they are answered %+v", a)
	}
}

func TestAMoveWaitsForRoomUnderTheLimit(t *testing.T) {
	c := letting{ownerLimit: 10 * mbps}.start(t)
	moving, blocking := c.must(0, c.reserve("tv", 8*mbps, ownedBy("home"))), c.must(0, c.reserve("alt", 8*mbps, ownedBy("home")))
	free := c.must(0, c.reserve("tv", 8*mbps, ownedBy("next door")))
	c.setDown(mainLink, true)
	c.Run(3 * time.Second)
	if !c.get(0, moving.ID).Stranded || c.get(0, free.ID).Stranded {
		t.Fatalf("the edge lists %+v", c.list(0, ""))
	}
	c.release(0, blocking)
	c.within(3*time.Second, "it moves", func() bool { return c.node(0).Edge().Stranded == 0 })
}

func TestNobodyGivesWayForAMoveThatALimitBars(t *testing.T) {
	c := letting{network: network{classes: "[{id: call}, {id: tv}]"}, edgeLimit: 400 * mbps}.start(t)
	c.must(0, c.reserve("alt", 400*mbps, inClass("call"), ofTenant(ispB)))
	barred := c.must(0, c.reserve("tv", 400*mbps, inClass("call"), ofTenant(ispB), lasting(time.Minute)))
	heir := c.must(0, c.reserve("tv", 100*mbps, inClass("call"), ofTenant(ispA), lasting(time.Minute)))
	var lesser []call.Reservation
	for range 6 {
		lesser = append(lesser, c.must(0, c.reserve("alt", 90*mbps, ofTenant(ispA), lasting(time.Minute))))
	}
	c.setDown(mainLink, true)
	c.Run(5 * time.Second)
	refused := slices.DeleteFunc(lesser, func(r call.Reservation) bool {
		return c.ask(0, about(r, call.Extend, lasting(hour))).Outcome == call.OK
	})
	if len(refused) != 1 {
		t.Fatalf("%d give way, where one makes the room", len(refused))
	}
	c.expect(call.OK, about(heir, call.Extend, lasting(hour)))
	c.expect(call.Rejected, about(barred, call.Extend, lasting(hour)))
	c.expect(call.OK, about(refused[0], call.Release))
	c.within(3*time.Second, "the heir moves", func() bool { return c.node(0).Edge().Stranded == 1 })
}

// cutBesideTV fills the spare link with so many sessions of 10 Mbps, cuts the main one, and returns those that give way.
func (c *cluster) cutBesideTV(sessions int) []call.Reservation {
	var lesser []call.Reservation
	for range sessions {
		lesser = append(lesser, c.must(1, c.reserve("alt", 10*mbps, lasting(time.Minute))))
	}
	c.setDown(mainLink, true)
	refused := map[string]bool{}
	var renewals []call.Request
	for _, r := range lesser {
		renewals = append(renewals, about(r, call.Extend, lasting(time.Minute)))
	}
	for range 60 {
		for i, a := range c.askAll(1, renewals...) {
			refused[lesser[i].ID] = refused[lesser[i].ID] || a.Outcome != call.OK
		}
		c.Run(50 * time.Millisecond)
	}
	return slices.DeleteFunc(lesser, func(r call.Reservation) bool { return !refused[r.ID] })
}

func TestSessionsGiveWayOnlyForWhatWillMove(t *testing.T) {
	type stranded struct {
		count               int
		rate                unit.Kbps
		tenant              unit.Tenant
		class, group, owner string
	}
	for name, story := range map[string]struct {
		stranded     []stranded
		ownerLimit   unit.Kbps
		giveWay, get int
	}{
		"a feed above the capacity":     {[]stranded{{1, 2000 * mbps, ispA, "call", "", ""}, {1, 10 * mbps, ispA, "call", "", ""}}, 0, 1, 1},
		"a feed above the room":         {[]stranded{{1, 700 * mbps, ispA, "call", "", ""}, {1, 10 * mbps, ispA, "call", "", ""}}, 0, 1, 1},
		"room for one of two":           {[]stranded{{2, 350 * mbps, ispA, "call", "", ""}}, 0, 35, 1},
		"a tenant's limit":              {[]stranded{{8, 50 * mbps, ispB, "call", "", ""}}, 0, 5, 1},
		"a limit over two classes":      {[]stranded{{1, 50 * mbps, ispB, "call", "", ""}, {1, 40 * mbps, ispB, "urgent", "", ""}}, 0, 4, 1},
		"a stream within a limit":       {[]stranded{{3, 50 * mbps, ispB, "call", "news", ""}, {3, 50 * mbps, ispB, "call", "sport", ""}}, 0, 5, 3},
		"an owner's limit":              {[]stranded{{4, 20 * mbps, ispB, "call", "", "home"}}, 420 * mbps, 2, 1},
		"a barred and a popular stream": {[]stranded{{1, 400 * mbps, ispB, "call", "barred", ""}, {5, 70 * mbps, ispA, "call", "popular", ""}}, 0, 7, 5},
	} {
		t.Run(name, func(t *testing.T) {
			net := network{up: "10Gbps", main: "10Gbps", classes: "[{id: urgent}, {id: call}, {id: tv}]"}
			c := letting{network: net, edgeLimit: 450 * mbps, ownerLimit: story.ownerLimit}.start(t)
			c.must(0, c.reserve("alt", 400*mbps, inClass("urgent"), ofTenant(ispB), ownedBy("home")))
			var all []call.Reservation
			for _, s := range story.stranded {
				for range s.count {
					all = append(all, c.must(0, c.reserve("tv", s.rate, inClass(s.class), ofTenant(s.tenant), inGroup(s.group), ownedBy(s.owner), lasting(time.Minute))))
				}
			}
			refused := c.cutBesideTV(60)
			heirs := slices.DeleteFunc(all, func(r call.Reservation) bool {
				return c.ask(0, about(r, call.Extend, lasting(hour))).Outcome != call.OK
			})
			if len(refused) != story.giveWay || len(heirs) != story.get {
				t.Fatalf("%d give way for %d, want %d for %d", len(refused), len(heirs), story.giveWay, story.get)
			}
			c.release(1, refused...)
			c.within(3*time.Second, "the heirs move", func() bool {
				return !slices.ContainsFunc(heirs, func(r call.Reservation) bool { return c.ask(0, about(r, call.Get)).Reservation.Stranded })
			})
		})
	}
}

func TestAnEdgeSaysWhetherAllHoldersAreWithinTheirLimits(t *testing.T) {
	for _, lowered := range []letting{{ownerLimit: 10 * mbps}, {edgeLimit: 10 * mbps}} {
		c := letting{ownerLimit: 50 * mbps, edgeLimit: 50 * mbps}.start(t)
		expect := func(when string, want bool) {
			if c.Run(2 * time.Second); c.node(0).Uses(0).WithinLimits != want {
				t.Fatalf("%s, it says %t", when, !want)
			}
		}
		var held []call.Reservation
		for _, path := range []string{"bare", "bare", "alt", "alt"} {
			held = append(held, c.must(0, c.reserve(path, 8*mbps, ofTenant(ispB), ownedBy("home"))))
			c.mustAll(20, func(int) call.Request { return c.reserve(path, 1, waiting) })
		}
		expect("at first", true)
		c.applyTopology(lowered.parse(t))
		expect("once the limit is lowered", false)
		c.reboot()
		expect("after a reboot", false)
		c.atOnce(0, about(held[3], call.Release))
		expect("while one link has too much", false)
		c.atOnce(0, about(held[0], call.Release))
		expect("once both fit", true)
	}
}

func TestANewLimitEndsNothingAndCountsWhatIsThere(t *testing.T) {
	const owners, each = 50, 400
	c := letting{}.start(t)
	home := func(n int) func(*call.Request) { return ownedBy(fmt.Sprint("home-", n%owners)) }
	c.admitMany(owners*each, func(r *call.Request, n int) { r.ID = fmt.Sprint("old-", n); home(n)(r) })
	turned := 0
	turnOver := func() {
		n := turned * 7919 % (owners * each) // The changes fall on both sides of the scan.
		c.send(0, call.Request{Op: call.Release, ID: fmt.Sprint("old-", n)}, c.reserve("tv", 8, home(n), waiting))
		turned++
	}
	for at := range 500 {
		c.After(time.Duration(at)*tick/2, turnOver)
	}
	c.applyTopology(letting{ownerLimit: 8 * (each - 1)}.parse(t))
	c.Run(time.Second)
	for n := range owners {
		held := c.list(0, fmt.Sprint("home-", n))
		c.atOnce(0, about(held[0], call.Extend, lasting(2*hour)))
		c.release(0, held[each-1:]...)
		c.expectLimited(call.OwnerLimit, "up", c.reserve("tv", 1, home(n)))
		c.release(0, held[1])
		c.must(0, c.reserve("tv", 8, home(n)))
	}
}

// floodAs sends a tenant's requests until one is refused for its share, and returns how many were not.
func (c *cluster) floodAs(tenant unit.Tenant, next func(n int) call.Request) (taken int) {
	c.t.Helper()
	for range 2000 {
		batch := make([]call.Request, 500)
		for i := range batch {
			batch[i] = next(taken + i)
			batch[i].Tenant = tenant
		}
		for _, a := range c.askAll(0, batch...) {
			switch {
			case a.Outcome == call.Overloaded && strings.Contains(a.Cause, "share"):
				return taken
			case a.Outcome != call.OK:
				c.t.Fatalf("after %d, %s is answered %+v", taken, tenant.Name(), a)
			}
			taken++
		}
	}
	c.t.Fatal("nothing was refused")
	return 0
}

func TestAFloodLeavesRoomForOtherTenants(t *testing.T) {
	reserve := func(n int) call.Request {
		return call.Request{Op: call.Reserve, ID: fmt.Sprint(n), Path: "tv", Rate: 1, TTL: hour, Wait: time.Second}
	}
	floods := map[string]func(int) call.Request{
		"reservations": reserve,
		"groups and owners": func(n int) call.Request {
			r := reserve(n)
			r.Group, r.Owner = fmt.Sprintf("%0128d", n), fmt.Sprintf("%0128d", n)
			return r
		},
		"unknown ids": func(n int) call.Request { return call.Request{Op: call.Release, ID: fmt.Sprint(n)} },
		"turnover": func(n int) call.Request {
			if n%2 == 1 {
				return call.Request{Op: call.Release, ID: fmt.Sprint(n - 1)}
			}
			return reserve(n)
		},
	}
	for name, flood := range floods {
		for _, scarce := range []struct {
			name     string
			flooder  unit.Tenant
			memory   int64
			copySize int
		}{{"memory", ispB, smallMachine, 0}, {"copy", unit.DefaultTenant, 0, 4 << 20}} {
			t.Run(name+" fill the "+scarce.name, func(t *testing.T) {
				c := foundCluster(t, letting{ownerLimit: call.MaxRate, copySize: scarce.copySize}.parse(t), scarce.memory, 1)
				flooded := c.floodAs(scarce.flooder, flood)
				if got := c.floodAs(ispA, flood); got < flooded/4 || flooded < 1000 {
					t.Fatalf("after a flood of %d, another tenant got %d", flooded, got)
				}
			})
		}
	}
}

func TestATenantGetsItsShareBackOnceItsIDsAreForgotten(t *testing.T) {
	c := foundCluster(t, letting{}.parse(t), smallMachine, 1)
	c.floodAs(ispB, func(n int) call.Request { return call.Request{Op: call.Release, ID: fmt.Sprint(n)} })
	c.Run(call.DeadTime - 5*time.Second)
	c.expect(call.Overloaded, c.reserve("tv", 1, ofTenant(ispB)))
	c.Run(25 * time.Second)
	c.must(0, c.reserve("tv", 1, ofTenant(ispB)))
}

// After a break, a caller can leave tombstones that last for hours, since it can make up what the tail has lost.
func TestATenantIsChargedForItsLastingTombstones(t *testing.T) {
	for name, flood := range map[string]func(lost call.Reservation) call.Request{
		"releases": func(lost call.Reservation) call.Request { return about(lost, call.Release) },
		"returns": func(lost call.Reservation) call.Request {
			again := regaining(lost)
			again.Tenant = lost.Tenant
			return patiently(atomically(again, about(lost, call.Release)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			leftAfter := func(rounds int) int {
				c := letting{copySize: 2 << 20}.start(t)
				c.must(0, c.reserve("tv", mbps))
				lost := c.loseDiskAfter(func() call.Reservation { return c.must(0, c.reserve("tv", 1, ofTenant(ispB))) })
				c.Run(time.Second)
				c.must(0, c.reserve("tv", mbps))
				for round := range rounds {
					c.floodAs(ispB, func(n int) call.Request {
						lost.ID = fmt.Sprint(round, "-", n)
						return flood(lost)
					})
					c.Run(call.DeadTime + 30*time.Second)
					c.reboot()
				}
				return c.floodAs(ispA, func(int) call.Request { return patiently(c.reserve("tv", 1)) })
			}
			if got, alone := leftAfter(6), leftAfter(0); got < alone/4 {
				t.Fatalf("another tenant gets %d reservations, and %d by itself", got, alone)
			}
		})
	}
}

func TestATenantIsChargedForTheTombstonesThatAStartFinds(t *testing.T) {
	for name, restart := range map[string]func(*cluster){"reboot": (*cluster).reboot, "lost disk": func(c *cluster) { c.wipe(0) }} {
		t.Run(name, func(t *testing.T) {
			c := letting{copySize: 2 << 20}.start(t)
			unknown := func(int) call.Request { return call.Request{Op: call.Release, ID: c.reserve("tv", 1).ID} }
			first := c.floodAs(ispB, unknown)
			for range 2 {
				c.Run(time.Second)
				restart(c)
				if again := c.floodAs(ispB, unknown); again > first/50 {
					t.Fatalf("the tenant got %d, and %d more after a restart", first, again)
				}
			}
			c.must(0, c.reserve("tv", 1, ofTenant(ispA)))
			c.Run(call.DeadTime + 20*time.Second)
			c.must(0, c.reserve("tv", 1, ofTenant(ispB)))
		})
	}
}

func TestOneTenantsWaitsLeaveAnothersAlone(t *testing.T) {
	c := letting{}.start(t)
	var requests []call.Request
	for range 5000 {
		requests = append(requests, c.reserve("alt", 900*mbps, ofTenant(ispB), waiting))
	}
	requests = append(requests, c.reserve("bare", 900*mbps, ofTenant(ispA), withID("same"), waiting), call.Request{Op: call.Release, ID: "same", Tenant: ispB})
	if a := c.askAll(0, requests...)[5000]; a.Outcome != call.OK || !a.Waited {
		t.Fatalf("it is answered %+v", a)
	}
}

func TestEachTenantsRequestsWithNoOwnerShareOneOwnersLimit(t *testing.T) {
	c := letting{}.start(t)
	for _, tenant := range everyTenant {
		c.must(0, c.reserve("bare", 4*mbps, ofTenant(tenant)))
	}
	c.applyTopology(letting{ownerLimit: 5 * mbps}.parse(t))
	for round := range 2 {
		c.must(0, c.reserve("bare", 4*mbps))
		for _, tenant := range []unit.Tenant{ispA, ispB} {
			if a := c.expect(call.Rejected, c.reserve("bare", 4*mbps, ofTenant(tenant))); a.Limit != call.OwnerLimit {
				t.Fatalf("%s gets %+v", tenant.Name(), a)
			}
			c.must(0, c.reserve("bare", 4*mbps, ofTenant(tenant), ownedBy(fmt.Sprint("home-", round))))
		}
		c.reboot()
	}
}

// These two names have one xxh3 of 128 bits. journal/bugs/chosen-ids-share-a-key.md says how they were made.
const (
	chosenName = "sessions/viewer/a \u1000a\u00a1\u0334(\u0374B2e"
	chosenTwin = "sessions/viewer/` \u1000a\u00a1\u0374(\u0374B2e"
)

func TestAnIDWithAnothersKeyDoesNotReachItsReservation(t *testing.T) {
	if book.KeyOf(chosenName) != book.KeyOf(chosenTwin) {
		t.Fatal("the two ids have different keys")
	}
	c := letting{}.start(t)
	first, twin := c.reserve("bare", mbps, withID(chosenName), ownedBy("home")), withID(chosenTwin)
	c.expect(call.Invalid, call.Request{Op: call.Atomic, Parts: []call.Request{first, {Op: call.Release, ID: chosenTwin}}})
	held := c.must(0, first)
	twin(&first)
	for _, r := range []call.Request{
		first, about(held, call.Get, twin), about(held, call.Extend, twin, lasting(hour)), about(held, call.Modify, twin, toRate(1)), about(held, call.Release, twin),
	} {
		if a := c.expect(call.Invalid, r); a.Reservation.Owner != r.Owner {
			t.Errorf("%+v is shown %+v", r, a.Reservation)
		}
	}
	if got := c.get(0, chosenName); got.Revision != held.Revision || got.Expires != held.Expires {
		t.Fatalf("it has become %+v", got)
	}
}

func TestGroupsWithChosenNamesCountApart(t *testing.T) {
	c := letting{}.start(t)
	c.must(0, c.reserve("bare", mbps, inGroup(chosenName)))
	c.must(0, c.reserve("bare", mbps, inGroup(chosenTwin)))
	c.uses(0, 0, 2*mbps)
}

func TestKnownIssueAChosenIDBarsAnotherWithItsKey(t *testing.T) {
	c := letting{}.start(t)
	c.atOnce(0, call.Request{Op: call.Release, ID: chosenTwin})
	c.expect(call.Ended, c.reserve("bare", mbps, withID(chosenName)))
}
