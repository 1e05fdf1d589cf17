package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// expectCharged demands that the first edge holds quota for so many sessions, and excuses the rest.
func (c *cluster) expectCharged(sessions int) {
	c.t.Helper()
	if s := c.share(0, mainLink); s.Used-s.Excused != unit.Kbps(sessions)*sessionRate {
		c.t.Errorf("%d of %d kbps are excused, but %d sessions need quota", s.Excused, s.Used, sessions)
	}
}

func TestAConfirmationOutlastsAPowerCutAtItsAnswer(t *testing.T) {
	for name, confirming := range map[string]func(call.Reservation) call.Request{
		"a repeat":  regaining,
		"a renewal": extending,
		"a batch": func(r call.Reservation) call.Request {
			return call.Request{Op: call.Atomic, Parts: []call.Request{regaining(r)}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			held := c.openSessions("bare", 10)
			c.doubt()
			c.expectCharged(0)
			answer := &c.send(0, confirming(held[0]))[0]
			if !c.Await(time.Second, 10*time.Microsecond, func() bool { return answer.Outcome == call.OK }) {
				t.Fatalf("the answer is %+v", answer)
			}
			c.Machines[0].Crash(func(disk.LogID, int) int { return 0 })
			c.start(0)
			c.ready(0)
			c.expectCharged(1)
		})
	}
}

// An edge is charged for all that it has on a link which its paths have left, so a read confirms there. That must last if the link comes back.
func TestAReadsConfirmationOutlastsAPowerCutAtItsAnswer(t *testing.T) {
	for name, reading := range map[string]func(call.Reservation) call.Request{
		"a read":    func(r call.Reservation) call.Request { return call.Request{Op: call.Get, ID: r.ID} },
		"a listing": func(call.Reservation) call.Request { return call.Request{Op: call.List, Owner: "first"} },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			onUp := func(r *call.Request) { r.Links = []string{"up"} }
			held := c.openSessions("", 1, onUp, ownedBy("first"))
			c.openSessions("", 9, onUp)
			c.openSessions("bare", 1) // While that has no quota, the edge goes on telling the confirmed ones apart.
			c.doubt()
			c.apply(network{tv: "[main]"})
			answer := &c.send(0, reading(held[0]))[0]
			if !c.Await(time.Second, 10*time.Microsecond, func() bool { return answer.Outcome == call.OK }) {
				t.Fatalf("the answer is %+v", answer)
			}
			c.Machines[0].Crash(func(disk.LogID, int) int { return 0 })
			c.start(0)
			c.ready(0)
			c.apply(network{})
			if s := c.share(0, up); s.Used != 10*sessionRate || s.Excused != 9*sessionRate {
				t.Errorf("%d of %d kbps are excused", s.Excused, s.Used)
			}
		})
	}
}

// Nothing is listed here, since the events that follow a listing would mark the entry again.
func TestACompactionKeepsTheMarks(t *testing.T) {
	c := newCluster(t, network{})
	held := c.openSessions("bare", 10)
	c.doubt()
	c.atOnce(0, regaining(held[0]))
	c.stopCleanly()
	c.Machines[0].Disk.Wipe()
	c.start(0)
	c.ready(0)
	c.Run(time.Second) // The log is written afresh, and then compacted for the backups.
	c.reboot()
	c.expectCharged(1)
}

func TestABreakOnTheSameDiskClearsTheMarks(t *testing.T) {
	c := newCluster(t, network{untrusted: true})
	held := c.openSessions("bare", 10)
	c.reboot()
	c.Run(time.Second)
	c.atOnce(0, extending(held[0]))
	c.Machines[0].PowerOff()
	c.start(0)
	c.within(20*time.Second, "the break is saved", func() bool {
		v := c.node(0).Edge()
		return v.Verdict == view.Broke && v.Saved.Run == v.Written.Run
	})
	c.Machines[0].Kill() // No compaction has yet dropped the records that have marks.
	c.start(0)
	c.ready(0)
	c.expectCharged(0)
}

func TestAllUseCountsInEveryProcessAfterAFenceHasEnded(t *testing.T) {
	c := newCluster(t, network{})
	c.openSessions("bare", 10)
	c.restoreWhatWasGivenAway(600 * mbps)
	c.Run(time.Second)
	defer hold[*wire.CheckIn](c)()
	c.Machines[0].PowerOff()
	c.start(0)
	c.Run(3 * time.Second)
	if s := c.share(0, mainLink); s.Used == 0 || s.Excused > 0 {
		t.Errorf("%d of %d kbps are excused", s.Excused, s.Used)
	}
}

// The power goes while the edge is still looking for what it has to announce.
func TestAnEventTakesBackWhatAnEarlierProcessListedAsUnconfirmed(t *testing.T) {
	c := newCluster(t, network{})
	held := c.openSessions("bare", 60)
	c.admitMany(5000, func(*call.Request, int) {})
	c.doubt()
	if confirmed := c.confirmedIDs(); len(confirmed) > 0 {
		t.Fatalf("%v are confirmed", confirmed)
	}
	cursor := c.ask(0, call.Request{Op: call.List, Limit: 1}).Page.After
	var repeats []call.Request
	for _, r := range held[:5] {
		repeats = append(repeats, regaining(r))
	}
	c.askAll(0, repeats...)
	c.reboot()
	c.Run(3 * time.Second)
	for _, r := range held[:5] {
		if c.get(0, r.ID).Unconfirmed {
			t.Fatalf("%s is unconfirmed", r.ID)
		}
		c.expectStory(cursor, r.ID, told{call.Changed, false})
	}
}
