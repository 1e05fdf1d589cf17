package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// doubt starts the first edge on an empty disk, once its backups have all of its log.
func (c *cluster) doubt() {
	c.t.Helper()
	c.Run(2 * time.Second)
	c.Machines[0].PowerOff()
	c.Machines[0].Disk.Wipe()
	c.start(0)
	c.ready(0)
	c.Run(time.Second)
}

func (c *cluster) endFences(id unit.NodeID, keep bool) {
	c.t.Helper()
	var err error
	c.Machines[id].Do(func() {
		err = c.node(id).EndDoubt(recovery.FenceEnd{Start: c.node(id).Edge().Saved.Incarnation, KeepRestored: keep})
	})
	if err != nil {
		c.t.Fatal(err)
	}
}

// admitMany gives the first edge so many reservations of 8 kbps.
func (c *cluster) admitMany(count int, edit func(r *call.Request, n int)) {
	c.t.Helper()
	for n := 0; n < count; {
		var batch []call.Request
		for ; len(batch) < 500 && n < count; n++ {
			batch = append(batch, c.reserve("tv", 8, waiting, func(r *call.Request) { edit(r, n) }))
		}
		if slices.ContainsFunc(c.askAll(0, batch...), func(a call.Answer) bool { return a.Outcome != call.OK }) {
			c.t.Fatal("a reservation was refused")
		}
	}
}

func TestRenewalsComeBeforeNewAdmits(t *testing.T) {
	for _, sessions := range []int{150, 300} { // They take 30% and 60% of the link.
		c := newCluster(t, network{})
		var ids []string
		for range sessions {
			ids = append(ids, c.must(0, c.reserve("bare", 2*mbps)).ID)
		}
		c.doubt()
		c.Run(call.DeadTime)
		room := 1000*mbps - c.share(0, mainLink).Fenced
		fit := min(sessions, int(room/(2*mbps)))

		admitted, _ := c.fill(0, "bare", 2*mbps)
		renewed := 0
		for _, id := range ids {
			for range 5 {
				if c.ask(0, call.Request{Op: call.Extend, ID: id, TTL: 2 * hour}).Outcome == call.OK {
					renewed++
					break
				}
				c.Run(30 * tick)
			}
		}
		if renewed < fit {
			t.Errorf("%d of %d sessions renewed, where %d fit, after %d new admits", renewed, sessions, fit, len(admitted))
		}
		if spare := room - unit.Kbps(2*sessions)*mbps - 60*mbps; unit.Kbps(2*len(admitted))*mbps < spare {
			t.Errorf("only %d new admits fit beside %d renewals, with %d kbps to spare", len(admitted), sessions, spare)
		}
	}
}

func TestKeepingAndDroppingGiveAnEventForEachReservation(t *testing.T) {
	for keep, want := range map[bool]call.EventKind{true: call.Changed, false: call.Dropped} {
		c := newCluster(t, network{})
		c.admitMany(5, func(*call.Request, int) {})
		c.doubt()
		_, cursor := c.events(call.EventCursor{})
		c.endFences(0, keep)
		c.Run(time.Second)
		c.reboot()
		events, _ := c.events(cursor)
		if len(events) != 5 || slices.ContainsFunc(events, func(v call.Event) bool { return v.Kind != want || keep && v.Reservation.Unconfirmed }) {
			t.Errorf("keep %v: the events are %+v", keep, events)
		}
	}
}

// costedNode notes the costliest step of a node.
type costedNode struct {
	*node.Node
	most work.Cost
}

func (n *costedNode) Flush() unit.Mono {
	wake := n.Node.Flush()
	n.most = max(n.most, n.StepCost())
	return wake
}

// A pass over this many in one step would be several times the budget.
const manyRestored = 40_000

func inFewGroups(r *call.Request, n int) {
	if n%2 == 0 {
		r.Group, r.Rate = fmt.Sprint("channel", n%100), unit.Kbps(8+n%7)
	}
}

func TestRestoredReservationsAreDoubtedKeptAndDroppedInSlices(t *testing.T) {
	for _, keep := range []bool{true, false} {
		c := newCluster(t, network{classes: threeClasses})
		c.admitMany(manyRestored, inFewGroups)
		used, n := c.share(0, mainLink).Used, &costedNode{Node: c.node(0)}
		c.Machines[0].Process = n
		c.Machines[0].Do(n.DeclarePutBack)
		c.within(5*time.Second, "it is ready", func() bool { v := n.Edge(); return v.Ready && v.Restored == manyRestored })
		c.Run(call.DeadTime)
		c.Machines[0].Process = n.Node
		c.endFences(0, keep)
		c.Machines[0].Process = n
		c.within(time.Second, "it is halfway", func() bool { return n.Edge().Restored < manyRestored/2 })
		if n.most > work.StepBudget/4 {
			t.Errorf("keep %v: a step cost %d", keep, n.most)
		}

		c.Machines[0].Process = n.Node
		c.atOnce(0, c.reserve("alt", 1))
		c.Machines[0].Kill()
		c.start(0)
		c.within(5*time.Second, "the next process finishes", func() bool { return !c.node(0).Edge().EndingFences })
		if !keep {
			used = 0
		}
		if v, s := c.node(0).Edge(), c.share(0, mainLink); v.Restored != 0 || s.Used != used || s.Fenced != 0 {
			t.Errorf("keep %v: %d are still restored, and the link has %+v where %d kbps should be used", keep, v.Restored, s, used)
		}
	}
}

// lateBackup has an edge serve again from an empty disk, before it hears from the one backup that has its log.
func (c *cluster) lateBackup(id unit.NodeID) (arrive func()) {
	backups := c.node(id).Plan().Nodes[id].Backups
	c.Run(2 * time.Second)
	c.cutOff[backups[1]] = true
	c.Machines[backups[0]].Kill()
	c.Machines[backups[0]].Disk.Corrupt(disk.LogID{Kind: disk.Backup, N: uint32(id)})
	c.start(backups[0])
	c.Machines[id].PowerOff()
	c.Machines[id].Disk.Wipe()
	c.start(id)
	c.ready(id)
	return func() { c.cutOff[backups[1]] = false }
}

func TestALateBackupIsMergedInSlices(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	c.admitMany(manyRestored, inFewGroups)
	arrive := c.lateBackup(0)
	n := &costedNode{Node: c.node(0)}
	c.Machines[0].Process = n
	arrive()
	c.within(10*time.Second, "it is halfway", func() bool { return n.Edge().Restored > manyRestored/2 })
	if n.most > work.StepBudget/2 {
		t.Errorf("a step cost %d", n.most)
	}
	c.Machines[0].Process = n.Node
	c.Machines[0].Kill()
	c.start(0)
	c.within(10*time.Second, "the next process finishes", func() bool { return c.node(0).Edge().Restored == manyRestored })
}

// The figures are the longest single step of a node, during which it answers nothing, and how long the work lasts.
func BenchmarkRestored(b *testing.B) {
	for _, live := range sizes {
		for _, keep := range []bool{true, false} {
			b.Run(fmt.Sprint(live, "/keep=", keep), func(b *testing.B) {
				l := newLoaded(b, "", live, plain)
				l.Run(time.Second)
				l.timeSteps(b, "doubt", func() { l.machine.Do(l.edge.DeclarePutBack) }, func() bool { return l.edge.Edge().Ready })
				l.Run(time.Second)
				l.timeSteps(b, "end", func() { l.endFences(l.machine.ID, keep) }, func() bool { return !l.edge.Edge().EndingFences })
			})
		}
		b.Run(fmt.Sprint(live, "/late-backup"), func(b *testing.B) {
			l := newLoaded(b, "", live, plain)
			arrive := l.lateBackup(l.machine.ID)
			l.edge = &timedNode{Node: l.node(l.machine.ID)}
			l.machine.Process = l.edge
			l.timeSteps(b, "merge", arrive, func() bool { return l.edge.Edge().Restored == live })
		})
	}
}

func (l *loaded) timeSteps(b *testing.B, name string, begin func(), done func() bool) {
	began := l.Now()
	l.edge.longest = 0
	begin()
	l.within(time.Minute, name, done)
	b.ReportMetric(float64(l.edge.longest.Microseconds())/1000, name+"-step-ms")
	b.ReportMetric((l.Now() - began).Seconds(), name+"-s")
}

func TestNoRoomIsKeptForRenewalsThatDoNotCome(t *testing.T) {
	c := newCluster(t, network{})
	var held []call.Reservation
	for range 300 {
		held = append(held, c.must(0, c.reserve("bare", 2*mbps)))
	}
	c.doubt()
	c.Run(call.DeadTime)
	if admitted, last := c.fill(0, "bare", 2*mbps); len(admitted) > 0 || last.RetryAfter < time.Second {
		t.Fatalf("%d were admitted ahead of the renewals, and the last is answered %+v", len(admitted), last)
	}
	c.release(0, held[:100]...)
	spare := 950*mbps - c.share(0, mainLink).Fenced - 400*mbps/3 // Room is kept for under a third of the rest.
	if admitted, _ := c.fill(0, "bare", 2*mbps); len(admitted) == 0 || unit.Kbps(2*len(admitted))*mbps < spare {
		t.Fatalf("only %d were admitted, although no caller renews", len(admitted))
	}
}
