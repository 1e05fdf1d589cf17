package edge_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

func atomically(parts ...call.Request) call.Request {
	return call.Request{Op: call.Atomic, Parts: parts}
}

func patiently(r call.Request) call.Request {
	waiting(&r)
	return r
}

func (c *cluster) expectParts(r call.Request, want ...call.Outcome) call.Answer {
	c.t.Helper()
	a := c.ask(0, r)
	for i := range want {
		if got := a.Part(i); got.Outcome != want[i] {
			c.t.Fatalf("part %d is answered %+v; want outcome %d", i, got, want[i])
		}
	}
	return a
}

func TestAFailedBatchLeavesNoTrace(t *testing.T) {
	c := newCluster(t, network{})
	kept, changed := c.must(0, c.reserve("tv", 8*mbps, inGroup("news"))), c.must(0, c.reserve("tv", 8*mbps))
	fresh, unknown := c.reserve("bare", mbps), c.reserve("bare", mbps)
	c.Run(5 * time.Second)
	_, cursor := c.events(call.EventCursor{})
	before, logged := c.node(0).Edge(), c.logBytes()
	c.expectParts(
		atomically(about(kept, call.Release), about(changed, call.Modify, toRate(mbps)), fresh, call.Request{Op: call.Release, ID: unknown.ID}, c.reserve("alt", 2*unit.Gbps), about(changed, call.Get)),
		call.Aborted, call.Aborted, call.Aborted, call.Aborted, call.Rejected, call.Aborted)
	before.Rejects[call.LinkFull]++
	events, _ := c.events(cursor)
	if after := c.node(0).Edge(); len(events) > 0 || c.logBytes() != logged || after.Admits != before.Admits || after.Admitted != before.Admitted || after.Rejects != before.Rejects {
		t.Fatalf("it left the events %+v and %d bytes, and the edge went from %+v to %+v", events, c.logBytes()-logged, before, after)
	}
	c.uses(0, 16*mbps, 16*mbps, 0)
	c.expect(call.NotFound, call.Request{Op: call.Get, ID: fresh.ID})
	c.must(0, unknown)
}

func TestEachPartOfABatchSeesThoseBeforeIt(t *testing.T) {
	c := newCluster(t, network{main: "100Mbps"})
	old, next := c.must(0, c.reserve("bare", 90*mbps)), c.reserve("bare", 80*mbps, lasting(time.Minute))
	c.expectParts(patiently(atomically(next, about(old, call.Release))), call.Rejected, call.Aborted)
	swap := atomically(about(old, call.Release), next, call.Request{Op: call.Modify, ID: next.ID, Rate: 85 * mbps}, call.Request{Op: call.Extend, ID: next.ID, Until: c.Time().Add(hour)})
	_, cursor := c.events(call.EventCursor{})
	for range 2 { // A repeat succeeds, and changes nothing.
		a := c.expectParts(swap, call.OK, call.OK, call.OK, call.OK)
		if events, _ := c.events(cursor); len(events) != 4 || a.Part(3).Reservation.Rate != 85*mbps || a.Part(3).Left < hour/2 {
			t.Fatalf("the last part is answered %+v, and the events are %+v", a.Part(3), events)
		}
		c.uses(0, 0, 85*mbps)
	}
}

func TestOneRetryOfABatchFindsTheQuotaOfAllItsParts(t *testing.T) {
	c := newCluster(t, network{})
	batch := atomically(c.reserve("tv", 300*mbps), c.reserve("bare", 250*mbps), c.reserve("alt", 700*mbps), c.reserve("bare", 350*mbps))
	first := c.expect(call.Rejected, batch)
	if first.Reason != call.QuotaOnItsWay {
		t.Fatalf("it is answered %+v", first)
	}
	c.Run(first.RetryAfter)
	c.expect(call.OK, batch)
	c.uses(0, 300*mbps, 900*mbps, 700*mbps)
}

func TestThePartThatOverfillsALinkGetsTheRejection(t *testing.T) {
	c := newCluster(t, network{main: "100Mbps"})
	batch := atomically(c.reserve("bare", 60*mbps), c.reserve("alt", mbps), c.reserve("bare", 60*mbps), c.reserve("bare", mbps))
	a := c.expectParts(patiently(batch), call.Aborted, call.Aborted, call.Rejected, call.Aborted)
	rejected(t, *a.Part(2), call.LinkFull, "main", "")
	c.uses(0, 0, 0, 0)
}

func TestWhatABatchFreesOfAnOverdrawnLinkGoesToTheOverdraft(t *testing.T) {
	c := newCluster(t, network{})
	old := c.must(0, c.reserve("bare", 800*mbps))
	c.doubt()
	a := c.expectParts(patiently(atomically(about(old, call.Release), c.reserve("bare", 700*mbps))), call.Aborted, call.Rejected)
	rejected(t, *a.Part(1), call.CatchingUp, "main", "")
	c.uses(0, 0, 800*mbps, 0)
	c.expect(call.OK, patiently(atomically(about(old, call.Release), c.reserve("alt", 700*mbps))))
	c.uses(0, 0, 0, 700*mbps)
}

func TestABatchCannotKeepTheRoomOfOneThatIsGivingWay(t *testing.T) {
	c := newCluster(t, network{})
	old := c.must(0, c.reserve("bare", 400*mbps, lasting(time.Minute)))
	other := c.must(0, c.reserve("bare", 400*mbps))
	c.apply(network{main: "500Mbps"})
	c.Run(3 * time.Second)
	rejected(t, c.ask(0, extending(old)), call.LinkFull, "main", "")
	a := c.expectParts(atomically(about(old, call.Release), c.reserve("bare", 400*mbps)), call.Aborted, call.Rejected)
	rejected(t, *a.Part(1), call.LinkFull, "main", "")
	c.expect(call.OK, atomically(about(old, call.Modify, toRate(200*mbps)), about(other, call.Modify, toRate(200*mbps))))
}

func TestABatchWaitsAsAWhole(t *testing.T) {
	c := newCluster(t, network{})
	down, up := c.reserve("bare", 900*mbps), c.reserve("alt", 900*mbps)
	a := c.askAll(0, patiently(atomically(down, up)), call.Request{Op: call.Get, ID: down.ID}, call.Request{Op: call.Get, ID: up.ID, Follows: true})
	if a[0].Outcome != call.OK || !a[0].Part(1).Waited || a[1].Outcome != call.NotFound || a[2].Outcome != call.OK {
		t.Fatalf("they are answered %+v", a)
	}
}

func TestAReleaseOfAnyOfItsIDsEndsABatchThatWaits(t *testing.T) {
	c := newCluster(t, network{})
	down, up := c.reserve("bare", 900*mbps), c.reserve("alt", 900*mbps)
	a := c.askAll(0, patiently(atomically(down, up)), atomically(call.Request{Op: call.Release, ID: up.ID}))
	if a[0].Part(0).Outcome != call.Aborted || a[0].Part(1).Outcome != call.Ended {
		t.Fatalf("it is answered %+v", a[0].Page)
	}
	c.Run(time.Second)
	c.uses(0, 0, 0, 0)
}

func TestAPowerLossLeavesAllOfABatchOrNone(t *testing.T) {
	c, seen := newCluster(t, network{}), map[int]bool{}
	for round := range 16 {
		var parts []call.Request
		for range call.MaxParts {
			parts = append(parts, c.reserve("tv", 1, ownedBy(fmt.Sprint(round))))
		}
		c.release(0, c.must(0, c.reserve("tv", 10*mbps)))
		answer := c.send(0, atomically(parts...))
		c.Run(time.Duration(round) * tick / 8)
		c.Machines[0].Crash(func(disk.LogID, int) int { return 0 })
		c.reboot()
		live := len(c.list(0, fmt.Sprint(round)))
		if seen[live] = true; live != call.MaxParts && (live != 0 || answer[0].Outcome == call.OK) {
			t.Fatalf("%d are left of a batch with outcome %d", live, answer[0].Outcome)
		}
	}
	if len(seen) != 2 {
		t.Fatalf("the power was always lost on one side of the sync: %v", seen)
	}
}

// endMany leaves the book with far more tombstones than entries.
func (c *cluster) endMany() {
	for range 18 {
		ends := make([]call.Request, 500)
		for i := range ends {
			ends[i] = call.Request{Op: call.Release, ID: c.reserve("", 0).ID}
		}
		c.askAll(0, ends...)
	}
}

func TestABatchMayEnsureAndReleaseAnIDAmongManyThatHaveEnded(t *testing.T) {
	c := newCluster(t, network{})
	c.endMany()
	c.expect(call.OK, switchOff(1))
	c.expect(call.Invalid, call.Request{Op: call.Extend, ID: "box", TTL: 3 * hour})
	c.expectParts(patiently(atomically(wish(2, "bare", mbps), switchOff(2))), call.OK, call.OK)
}

func TestRestatingAFilmInABatchFreesNoLongAllowance(t *testing.T) {
	c := newCluster(t, network{shortTTL: "1m"})
	c.atOnce(0, wish(1, "bare", 80*mbps, lasting(20*time.Minute)))
	c.Run(20*time.Minute - 20*time.Second)
	c.expectParts(patiently(atomically(wish(2, "bare", 80*mbps, lasting(time.Second)), c.reserve("bare", 80*mbps))), call.OK, call.OK)
}

func (c *cluster) randomPart() call.Request {
	r := c.randomRequest()
	r.Tenant, r.Wait = everyTenant[int(r.ID[len(r.ID)-1])%len(everyTenant)], 0
	if r.Op == call.Extend { // Both edges must take it to mean the same time.
		r.TTL, r.Until = 0, c.Time().Add(hour+time.Minute+r.TTL)
	} else if r.TTL != 0 {
		r.TTL = hour
	}
	if r.Path == "alt" {
		r.Path, r.Links = "", pick(c, []string{"spare"}, []string{"spare", "up"}, []string{"up", "spare"})
	}
	return r
}

func termsOf(r call.Reservation) string {
	return fmt.Sprintln(r.Tenant, r.ID, r.Links, r.Rate, r.Class, r.Group, r.Owner)
}

// mostHeld is a plain sum of the most that the reservations of one holder take of any link.
func (c *cluster) mostHeld(live []call.Reservation, holds func(call.Reservation) bool) (most unit.Kbps) {
	live = slices.DeleteFunc(slices.Clone(live), func(r call.Reservation) bool { return !holds(r) })
	return max(c.listedUse(live, up, 0), c.listedUse(live, mainLink, 0), c.listedUse(live, spare, 0))
}

// One edge gets random batches. Another gets the parts of those that succeed, one by one, and must end up the same.
func TestABatchDoesWhatItsPartsWouldOrNothing(t *testing.T) {
	limited := letting{network: network{up: "1Tbps", main: "1Tbps", spare: "1Tbps", classes: threeClasses}, ownerLimit: 200 * mbps, edgeLimit: 300 * mbps, allowed: []string{"call", "tv"}}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, outcomes := foundCluster(t, limited.parse(t), 0, seed), map[call.Outcome]int{}
			for range 600 {
				before, parts := c.ids, make([]call.Request, 1+c.Rand.IntN(4))
				for i := range parts {
					parts[i] = c.randomPart()
				}
				a := c.ask(0, patiently(atomically(parts...)))
				if outcomes[a.Outcome]++; a.Outcome != call.OK {
					c.ids = before + c.Rand.IntN(2)
				}
				for i := 0; i < len(parts) && a.Part(i).Outcome != call.Aborted; i++ {
					if alone := c.ask(1, patiently(parts[i])); alone.Outcome != a.Part(i).Outcome || termsOf(alone.Reservation) != termsOf(a.Part(i).Reservation) {
						t.Fatalf("%+v is answered %+v in a batch, and %+v alone", parts[i], a.Part(i), alone)
					}
				}
				c.compareTwins(limited)
			}
			var histories [2][]string
			for edge := range histories {
				_, events := c.pages(unit.NodeID(edge), call.Request{Op: call.ListEvents, AllTenants: true})
				for _, v := range events {
					histories[edge] = append(histories[edge], fmt.Sprint(v.Kind, termsOf(v.Reservation)))
				}
			}
			if !slices.Equal(histories[0], histories[1]) || min(outcomes[call.OK], outcomes[call.Rejected], outcomes[call.Denied]) < 5 {
				t.Fatalf("the edges have %d and %d events, after the outcomes %v", len(histories[0]), len(histories[1]), outcomes)
			}
		})
	}
}

func (c *cluster) compareTwins(limited letting) {
	c.t.Helper()
	var lists [2][]call.Reservation
	for edge := range lists {
		lists[edge], _ = c.pages(unit.NodeID(edge), call.Request{Op: call.List, AllTenants: true})
		slices.SortFunc(lists[edge], func(a, b call.Reservation) int { return cmp.Compare(a.ID, b.ID) })
	}
	live := lists[0]
	if !slices.EqualFunc(live, lists[1], func(a, b call.Reservation) bool { return a.ID == b.ID && a.Rate == b.Rate && a.Group == b.Group }) {
		c.t.Fatalf("one edge lists %+v, and the other %+v", live, lists[1])
	}
	c.uses(0, c.share(1, up).Used, c.share(1, mainLink).Used, c.share(1, spare).Used)
	for _, shown := range c.node(0).Edge().Tenants {
		whole := c.mostHeld(live, func(r call.Reservation) bool { return r.Tenant == shown.ID })
		home := c.mostHeld(live, func(r call.Reservation) bool { return r.Tenant == shown.ID && r.Owner != "" })
		if home > limited.ownerLimit || shown.ID == ispB && whole > limited.edgeLimit || shown.ID != unit.DefaultTenant && shown.Held != whole {
			c.t.Fatalf("%+v holds %d, and its owner %d", shown, whole, home)
		}
	}
}

func TestABatchThatStepsDownAndLacksOnlyQuotaIsToldSo(t *testing.T) {
	c := foundCluster(t, letting{ownerLimit: 700 * mbps}.parse(t), 0, 1)
	home := ownedBy("home")
	c.must(0, wish(1, "bare", 300*mbps, home))
	batch := atomically(wish(2, "bare", 0, home, atRates(300*mbps, 50*mbps), hasty), c.reserve("tv", 600*mbps, home, hasty))
	a := c.expectParts(batch, call.Aborted, call.Rejected)
	if a.Part(1).Reason != call.QuotaOnItsWay {
		t.Fatalf("it is told %+v", a.Part(1))
	}
	c.Run(a.Part(1).RetryAfter)
	c.expectRates(batch, 50*mbps, 600*mbps)
}

func TestAPartThatOverfillsALinkFailsBeforeALaterError(t *testing.T) {
	c := newCluster(t, network{main: "100Mbps"})
	c.must(0, c.reserve("bare", 60*mbps))
	missing := call.Request{Op: call.Get, ID: "missing"}
	c.expectParts(atomically(c.reserve("bare", 60*mbps), missing), call.Rejected, call.Aborted)
	c.expectParts(atomically(c.reserve("alt", 600*mbps), missing), call.Aborted, call.NotFound) // It would not help to fetch that.
}

func TestAStrandedExtendIsToldTheSameInABatchAsAlone(t *testing.T) {
	c := newCluster(t, network{classes: threeClasses, spare: "100Mbps"})
	stranded := c.must(0, c.reserve("tv", 40*mbps, inClass("call")))
	c.fill(1, "alt", 10*mbps)
	c.Run(3 * time.Second)
	c.setDown(mainLink, true)
	renewal, told := about(stranded, call.Extend, lasting(hour)), map[call.Reason]bool{}
	for range 300 {
		a := c.askAll(0, atomically(renewal), renewal)
		if inBatch := a[0].Part(0); inBatch.Reason != a[1].Reason {
			t.Fatalf("in a batch it is told %+v, and alone %+v", inBatch, a[1])
		}
		told[a[1].Reason] = true
		c.Run(time.Millisecond)
	}
	if !told[call.QuotaOnItsWay] {
		t.Errorf("it was only told %v", told)
	}
}

func TestAnAtomicBatchMayWeighOnlySoMuch(t *testing.T) {
	wide := network{}.parse(t)
	var links []unit.LinkID
	for i := range call.MaxLinks {
		link := wide.Links[0]
		link.ID = fmt.Sprint("l", i)
		wide.Links, links = append(wide.Links, link), append(links, unit.LinkID(len(wide.Links)))
	}
	wide.Edges[0].Paths = append(slices.Clone(wide.Edges[0].Paths), topology.Path{Name: "wide", Links: links})
	c := foundCluster(t, wide, 0, 1)
	batchOf := func(parts int) call.Request {
		options := slices.Repeat([]call.Option{{Rate: 2 * unit.Gbps}}, call.MaxOptions)
		options[call.MaxOptions-1].Rate = 1
		batch := atomically()
		for range parts {
			batch.Parts = append(batch.Parts, c.reserve("wide", 0, withOptions(options...)))
		}
		return patiently(batch)
	}
	const most = call.MaxWeighings / call.MaxLinks / call.MaxOptions
	c.expect(call.Invalid, batchOf(most+1))
	c.expect(call.OK, batchOf(most))
}
