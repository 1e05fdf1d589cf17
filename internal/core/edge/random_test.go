package edge_test

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func pick[T any](c *cluster, from ...T) T { return from[c.Rand.IntN(len(from))] }

func (c *cluster) randomRequest() call.Request {
	id := fmt.Sprint("r", max(0, c.ids-c.Rand.IntN(30)))
	option := func() call.Option {
		return call.Option{Path: pick(c, "tv", "tv", "bare", "alt"), Rate: pick[unit.Kbps](c, 2, 8, 25, 90) * mbps, Group: pick(c, "", "news", "sport")}
	}
	o, ttl := option(), time.Duration(1+c.Rand.IntN(20))*time.Second
	switch c.Rand.IntN(10) {
	case 0, 1:
		return call.Request{Op: call.Release, ID: id}
	case 2:
		return call.Request{Op: call.Extend, ID: id, TTL: ttl}
	case 3:
		return call.Request{Op: call.Modify, ID: id, Rate: o.Rate, Group: o.Group, LeaveGroup: o.Group == "", Wait: 50 * tick}
	case 4:
		return call.Request{Op: call.Modify, ID: id, Options: []call.Option{o, option()}}
	case 5:
		return c.reserve("", 0, withOptions(o, option()), lasting(ttl), waiting)
	}
	return c.reserve(o.Path, o.Rate, inGroup(o.Group), inClass(pick(c, "", "tv", "call", "emergency")), ownedBy(pick(c, "", "home")), lasting(ttl))
}

// applyRandomChange reroutes a path, or changes the classes, if that makes any difference.
func (c *cluster) applyRandomChange() {
	n := network{
		spare: "300Mbps", tv: pick(c, "", "[up, spare]", "{links: [main, spare], protect: [up]}"),
		classes: pick(c, threeClasses, "[{id: emergency}, {id: tv, up_to: 95%}, {id: call, up_to: 90%}]", "[{id: call}, {id: other, up_to: 90%}]"),
	}
	if _, diff, _ := placement.Change(c.node(0).Plan(), n.parse(c.t), c.Time()); len(diff) > 0 {
		c.apply(n)
	}
}

// checkPlaces demands that a reservation reads as stranded just if it is not on its path's current links, or those are down.
func (c *cluster) checkPlaces(live map[string]call.Reservation) {
	c.t.Helper()
	down := func(l unit.LinkID) bool { return c.share(0, l).Down }
	for _, path := range c.node(0).Plan().Nodes[0].Paths {
		var names []string
		for _, l := range path.Current(down) {
			names = append(names, linkNames[l])
		}
		for _, r := range live {
			if home := slices.Equal(r.Links, names) && !slices.ContainsFunc(path.Current(down), down); r.Path == path.Name && r.Stranded == home {
				c.t.Fatalf("the path lies on %v, and the reservation is %+v", names, r)
			}
		}
	}
}

// listedUse is a plain sum of what some reservations take of a link, from one class of the present plan down.
func (c *cluster) listedUse(live []call.Reservation, link unit.LinkID, fromClass int) (sum unit.Kbps) {
	p, streams := c.node(0).Plan(), map[string]unit.Kbps{}
	for _, r := range live {
		class, known := p.ClassNamed(r.Class)
		if (!known || class >= fromClass) && slices.Contains(r.Links, linkNames[link]) { // A removed class counts as the last.
			stream := cmp.Or(r.Group, r.ID)
			sum, streams[stream] = sum+max(0, r.Rate-streams[stream]), max(streams[stream], r.Rate)
		}
	}
	return sum
}

// checkUse compares an edge's use of its links and limits with its listing.
// Use may exceed a limit only as far as a change of classes found it so, and may then only fall.
func (c *cluster) checkUse(live []call.Reservation, found map[unit.LinkID]unit.Kbps) {
	c.t.Helper()
	c.uses(0, c.listedUse(live, up, 0), c.listedUse(live, mainLink, 0), c.listedUse(live, spare, 0))
	for _, l := range c.node(0).Plan().Limits {
		used, want := c.share(0, l.ID).Used, c.listedUse(live, l.Link, l.Class)
		if used != want || used > max(l.Capacity, found[l.ID]) {
			c.t.Fatalf("the edge uses %d of %+v; its reservations take %d", used, l, want)
		}
		found[l.ID] = min(found[l.ID], used)
	}
}

// TestUseAndEventsAlwaysAgreeWithTheListing follows an edge by its events alone, through random requests and faults.
func TestUseAndEventsAlwaysAgreeWithTheListing(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := startCluster(t, network{spare: "300Mbps", classes: threeClasses}, 0, seed)
			followed, cursor := map[string]call.Reservation{}, call.EventCursor{}
			found := map[unit.LinkID]unit.Kbps{} // The last change of the classes found so much under each limit, which ends nothing.
			toldAt, brokeAt := map[string]unit.Time{}, unit.Time(0)
			for range 60 {
				for range 20 {
					c.askAll(0, c.randomRequest(), c.randomRequest())
				}
				incarnation, faultAt := c.node(0).Edge().Written.Incarnation, c.Time()
				switch c.Rand.IntN(12) {
				case 0:
					c.reboot()
				case 1:
					c.wipe(0)
				case 2, 3, 4:
					c.setDown(pick(c, mainLink, spare), pick(c, true, false))
				case 5, 6:
					classes, before := c.node(0).Plan().Classes, c.list(0, "")
					c.applyRandomChange()
					if p := c.node(0).Plan(); !slices.Equal(p.Classes, classes) {
						c.Run(time.Second) // One that named no class goes to the new last one, once the edge gets to it.
						wasLast := func(name string) bool { return len(classes) == 0 || name == classes[len(classes)-1].Name }
						for _, r := range c.list(0, "") {
							i := slices.IndexFunc(before, func(b call.Reservation) bool { return b.ID == r.ID })
							if class, _ := p.ClassNamed(r.Class); i >= 0 && class == len(p.Classes)-1 && wasLast(before[i].Class) {
								before[i].Class = r.Class
							}
						}
						for _, l := range p.Limits {
							found[l.ID] = c.listedUse(before, l.Link, l.Class)
						}
					}
				}
				c.Run(2 * time.Second)
				if c.node(0).Edge().Written.Incarnation != incarnation {
					brokeAt = faultAt
				}
				live := c.settledListing()
				c.checkUse(slices.Collect(maps.Values(live)), found)
				c.checkPlaces(live)
				var events []call.Event
				events, cursor = c.events(cursor)
				for _, v := range events {
					toldAt[v.Reservation.ID] = v.At
					if followed[v.Reservation.ID] = v.Reservation; v.Kind.Ends() {
						delete(followed, v.Reservation.ID)
					}
				}
				agree := func(listed, told call.Reservation) bool {
					// Neither an overdraft nor a break begins with an event. But what an event has confirmed since the break waits for nothing.
					unasked := toldAt[told.ID] <= brokeAt && c.anyShare(func(s view.Share) bool { return s.Excused > 0 })
					overdrawn := c.anyShare(func(s view.Share) bool { return s.Used > s.Quota })
					told.Unconfirmed = told.Unconfirmed || listed.Unconfirmed && (unasked || overdrawn)
					return reflect.DeepEqual(listed, told)
				}
				if !maps.EqualFunc(live, followed, agree) {
					t.Fatalf("the edge lists %+v, and its events add up to %+v", live, followed)
				}
			}
		})
	}
}

// settledListing lists the first edge at a time when nothing has just expired or is just about to.
func (c *cluster) settledListing() map[string]call.Reservation {
	const margin = 200 * tick
	for {
		before := len(c.list(0, ""))
		c.Run(margin)
		listed, live := c.list(0, ""), map[string]call.Reservation{}
		for _, r := range listed {
			if r.Expires > c.Time().Add(margin) {
				live[r.ID] = r
			}
		}
		if len(live) == before && c.node(0).Edge().Live == before {
			return live
		}
	}
}

// anyShare reports whether something holds for the first edge's share of some link or limit.
func (c *cluster) anyShare(holds func(view.Share) bool) bool {
	return slices.ContainsFunc(c.node(0).Edge().Accounts, func(a view.Account) bool {
		return slices.ContainsFunc(slices.Concat(a.Links, a.Limits), holds)
	})
}
