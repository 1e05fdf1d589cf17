package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A read that confirms one restored reservation must not change what the next read says of another.
func TestListingsAfterABreakAgree(t *testing.T) {
	for seed := range uint64(40) {
		c := startCluster(t, network{classes: "[{id: emergency}, {id: call}, {id: tv}]"}, 0, seed)
		for c.share(0, mainLink).Used < unit.Kbps(200+5*seed)*mbps {
			group := pick(c, "", "news", "sport", "film")
			c.must(0, c.reserve("bare", pick[unit.Kbps](c, 8, 25, 90)*mbps, inClass(pick(c, "tv", "call", "emergency")), inGroup(group)))
		}
		c.doubt()
		c.Run(time.Second)
		both := c.askAll(0, call.Request{Op: call.List}, call.Request{Op: call.List})
		if first, second := fmt.Sprint(both[0].Page.Reservations), fmt.Sprint(both[1].Page.Reservations); first != second {
			t.Fatalf("seed %d lists %s and then %s", seed, first, second)
		}
	}
}

func (c *cluster) confirmedIDs() (ids []string) {
	for _, r := range c.list(0, "") {
		if !r.Unconfirmed {
			ids = append(ids, r.ID)
		}
	}
	return slices.Sorted(slices.Values(ids))
}

func TestTheLogKeepsWhatWasConfirmedSinceTheLastBreak(t *testing.T) {
	c := newCluster(t, network{})
	held := c.openSessions("bare", 60)
	c.doubt()
	c.atOnce(0, regaining(held[0]))
	c.atOnce(0, extending(held[1]))
	want := c.confirmedIDs()
	if len(want) != 2 {
		t.Fatalf("%v are confirmed", want)
	}
	for what, do := range map[string]func(){
		"a reboot": c.reboot,
		"a compaction": func() {
			for range 100 { // A renewal's record has about 50 bytes.
				c.Run(tick)
				var renewals []call.Request
				for i := range 500 {
					renewals = append(renewals, call.Request{Op: call.Extend, ID: held[1].ID, TTL: hour + time.Duration(i)*time.Microsecond})
				}
				c.askAll(0, renewals...)
			}
			c.reboot()
		},
		"a new disk after a clean stop": func() {
			c.stopCleanly()
			c.Machines[0].Disk.Wipe()
			c.start(0)
			c.ready(0)
		},
	} {
		do()
		if c.Run(time.Second); !slices.Equal(c.confirmedIDs(), want) {
			t.Fatalf("after %s, %v are confirmed, and not %v", what, c.confirmedIDs(), want)
		}
	}
	c.doubt()
	c.reboot()
	if c.Run(time.Second); len(c.confirmedIDs()) > 0 {
		t.Errorf("after another break, %v are confirmed", c.confirmedIDs())
	}
}

func TestViewersThatAllRenewAtOnceLeaveTheEdgesQuotaForItsCalls(t *testing.T) {
	c := newCluster(t, network{classes: "[{id: call}, {id: tv}]"})
	held := slices.Concat(c.openSessions("bare", 25, inClass("tv")), c.openSessions("bare", 5, inClass("call")))
	c.doubt()
	c.release(1, c.must(1, c.reserve("bare", 300*mbps))) // This recalls a part of the loan.
	var renewals []call.Request
	for _, r := range held {
		renewals = append(renewals, extending(r))
	}
	for _, a := range c.askAll(0, renewals...)[25:] {
		if a.Outcome != call.OK {
			t.Fatalf("a call is answered %+v on %+v", a, c.share(0, mainLink))
		}
	}
}

// This is expected to fail. The slack that a busy edge needs is not lent, and comes only on request.
func TestKnownIssueABurstOfRenewalsBesideABusyNeighbourNeedsASecondTry(t *testing.T) {
	c := newCluster(t, network{})
	held := c.openSessions("bare", 60)
	c.doubt()
	for range 100 {
		c.release(1, c.must(1, c.reserve("bare", sessionRate)))
		c.Run(10 * tick)
	}
	var renewals []call.Request
	for _, r := range held {
		renewals = append(renewals, extending(r))
	}
	first := len(slices.DeleteFunc(c.askAll(0, renewals...), func(a call.Answer) bool { return a.Outcome != call.OK }))
	all := len(slices.DeleteFunc(held, func(r call.Reservation) bool { return !c.insist(extending(r)) }))
	if late := unit.Kbps(all-first) * sessionRate; late == 0 || late > 45*mbps+sessionRate {
		t.Errorf("%d renew at their first try, and %d in all", first, all)
	}
}
