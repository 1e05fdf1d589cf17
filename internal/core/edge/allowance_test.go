package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// allowances is a cluster in which the first edge has a disk without limit, and its two backups allow its copies so many bytes.
type allowances struct {
	*cluster
	bytes   [2]int
	longest int // No copy has been longer.
	ids     []string
}

type copyWatcher struct {
	env.Env
	see func(disk.Frame)
}

func (w copyWatcher) Write(log disk.LogID, f disk.Frame) {
	if log == firstCopy {
		w.see(f)
	}
	w.Env.Write(log, f)
}

func withAllowances(t *testing.T, bytes [2]int) *allowances {
	a := &allowances{cluster: newCluster(t, network{edges: 3}), bytes: bytes}
	open, first := a.Open, a.node(0).Plan()
	a.Open = func(b world.Boot) (world.Process, error) {
		if b.Self == 0 {
			return open(b)
		}
		config, length, base := b.Config(first), 0, 0
		config.CopySpace = func(disk.LogID) disk.Space { return disk.Space{Allowance: a.bytes[b.Self-1]} }
		return node.Open(config, copyWatcher{b.Env, func(f disk.Frame) {
			if f.Base {
				base = length
			}
			length += len(f.Data)
			if a.longest = max(a.longest, length); f.Trim {
				length, base = length-base, 0
			}
		}}, b.Logs, b.Now)
	}
	for id := unit.NodeID(1); id <= 2; id++ {
		a.Machines[id].Kill()
		a.start(id)
		a.ready(id)
	}
	a.Run(10 * time.Second)
	for len(a.ids) < 1000 {
		a.ids = append(a.ids, a.batch(lasting(hour))...)
	}
	return a
}

func (a *allowances) renew(times int) {
	a.t.Helper()
	for range times {
		if n := a.askEach(a.ids, call.Request{Op: call.Extend, TTL: hour}); n != len(a.ids) {
			a.t.Fatalf("%d of %d reservations are renewed", n, len(a.ids))
		}
	}
}

// savedEvents restarts the edge, and counts the events that it then has.
func (a *allowances) savedEvents() int {
	a.Run(time.Second)
	a.Machines[0].Kill()
	a.start(0)
	a.ready(0)
	a.Run(5 * time.Second)
	events, _ := a.events(call.EventCursor{})
	return len(events)
}

func TestALogKeepsToWhatItsRoomiestBackupAllows(t *testing.T) {
	const most = 6 << 20
	a := withAllowances(t, [2]int{most / 2, most})
	if a.renew(40); a.longest > most || a.longest < most*2/3 {
		t.Errorf("a copy has needed %d bytes of %d", a.longest, most)
	}
}

// The reservations and ten renewals of each make so many events, and take a little less than onceTheLog to restate.
const (
	allEvents  = 11_000
	onceTheLog = 3 << 20
)

func TestEventsGiveWayOnlyWhereThatKeepsTheLastCopyGoing(t *testing.T) {
	tight := [2]int{onceTheLog, onceTheLog}
	for name, c := range map[string]struct {
		first, later [2]int
		cut          bool
	}{
		"both are tight":              {later: tight, cut: true},
		"one is roomy":                {later: [2]int{onceTheLog, 0}},
		"one has been given space":    {first: tight, later: [2]int{onceTheLog, 0}},
		"all fit the larger":          {later: [2]int{onceTheLog, 4 * onceTheLog}},
		"the reservations do not fit": {later: [2]int{1 << 10, 1 << 10}},
	} {
		t.Run(name, func(t *testing.T) {
			a := withAllowances(t, c.first)
			a.bytes = c.later
			a.Run(10 * time.Second)
			a.renew(10)
			if got := a.savedEvents(); (got < allEvents) != c.cut {
				t.Errorf("%d of %d events are saved", got, allEvents)
			}
		})
	}
}

func TestAStartDropsNoSavedEventForABackupsSake(t *testing.T) {
	a := withAllowances(t, [2]int{})
	a.renew(10)
	for range 3 {
		if got := a.savedEvents(); got != allEvents {
			t.Fatalf("%d of %d events are saved", got, allEvents)
		}
		a.bytes = [2]int{onceTheLog, onceTheLog}
		a.Run(10 * time.Second)
	}
	if a.renew(2); a.savedEvents() > allEvents/2 {
		t.Error("old events do not give way to new ones")
	}
}

func TestALogThatOnlyGrowsKeepsItsEventsAtEveryAllowance(t *testing.T) {
	a := withAllowances(t, [2]int{onceTheLog, onceTheLog})
	for len(a.ids) < 5000 { // These no longer fit the allowance twice.
		a.ids = append(a.ids, a.batch(lasting(hour))...)
		a.Run(time.Second)
	}
	if got := a.savedEvents(); got != len(a.ids) {
		t.Errorf("%d of %d events are saved", got, len(a.ids))
	}
}

func TestAStartCompactsNothingThatWouldOutgrowTheAllowance(t *testing.T) {
	a := withAllowances(t, [2]int{})
	for len(a.ids) < 7000 { // These fit the allowance twice, but not with their events.
		a.ids = append(a.ids, a.batch(lasting(hour))...)
	}
	a.savedEvents()
	a.bytes = [2]int{5 << 20, 5 << 20}
	a.askEach(a.ids[:1], call.Request{Op: call.Extend, TTL: hour})
	if a.Run(time.Minute); a.longest > a.bytes[0] {
		t.Errorf("a copy has needed %d bytes of %d", a.longest, a.bytes[0])
	}
}

func TestABackupThatIsAwayDoesNotLiftTheAllowance(t *testing.T) {
	const most = 6 << 20
	a := withAllowances(t, [2]int{most, most})
	a.Machines[2].Kill()
	a.savedEvents()
	if a.renew(40); a.longest > most {
		t.Errorf("a copy has needed %d bytes of %d", a.longest, most)
	}
}

func TestABackupThatIsAwayKeepsItsAllowanceWhileNoOtherHasRoom(t *testing.T) {
	const most = 6 << 20
	a := withAllowances(t, [2]int{1 << 10, most})
	a.Machines[2].Kill()
	a.Run(10 * time.Second)
	if a.renew(40); a.longest > most {
		t.Errorf("a copy has needed %d bytes of %d", a.longest, most)
	}
}

func TestABackupThatIsAwayDoesNotRaiseTheAllowanceOfOneThatRuns(t *testing.T) {
	const most = 6 << 20
	a := withAllowances(t, [2]int{most, 10 * most})
	a.Machines[2].Kill()
	a.Run(10 * time.Second)
	if a.renew(40); a.longest > most {
		t.Errorf("a copy has needed %d bytes of %d", a.longest, most)
	}
}

// A backup with a new disk has the log restated, as an upgrade does, before the process has added an event.
func TestARestatementAfterAStartKeepsTheEventsThatTheCopiesHaveRoomFor(t *testing.T) {
	for most, cut := range map[int]bool{5 << 20: true, 8 << 20: false} {
		a := withAllowances(t, [2]int{})
		a.renew(10)
		a.savedEvents()
		a.bytes, a.longest = [2]int{most, most}, 0
		a.Run(10 * time.Second)
		a.wipe(1)
		if a.Run(time.Minute); a.longest > most {
			t.Errorf("a copy has needed %d bytes of %d", a.longest, most)
		}
		if got := a.savedEvents(); got < allEvents/4 || (got < allEvents) != cut {
			t.Errorf("%d of %d events are saved within %d bytes", got, allEvents, most)
		}
	}
}

// eventsAfterAnAbsence has the roomy one of two backups away for some renewals, and counts the events that are saved once it is back.
func eventsAfterAnAbsence(t *testing.T, renewals int) int {
	a := withAllowances(t, [2]int{5 << 20, 0})
	a.renew(10)
	a.Machines[2].Kill()
	a.Run(20 * time.Second)
	a.renew(renewals)
	a.Run(10 * time.Second)
	a.start(2)
	if a.Run(20 * time.Second); a.longest > a.bytes[0] {
		t.Errorf("a copy has needed %d bytes of %d", a.longest, a.bytes[0])
	}
	return a.savedEvents()
}

func TestARoomyBackupsAbsenceCostsAnIdleEdgeNoEvents(t *testing.T) {
	if got := eventsAfterAnAbsence(t, 0); got != allEvents {
		t.Errorf("%d of %d events are saved", got, allEvents)
	}
}

func TestEventsGiveWayToNewOnesWhileTheRoomyBackupIsAway(t *testing.T) {
	if got := eventsAfterAnAbsence(t, 10); got < allEvents/4 {
		t.Errorf("%d events are saved", got)
	}
}

func TestKnownIssueEventsThatGaveWayAreNotSavedAgainWhenARoomyBackupReturns(t *testing.T) {
	if eventsAfterAnAbsence(t, 2) == allEvents+2000 {
		t.Fatal("all events are saved, so this is no longer a known issue")
	}
	t.Log("expected to fail: a restart loses events although a running backup has room for them")
}

func TestKnownIssueACutCostsAnEdgeWithARoomyBackupItsOldestEvents(t *testing.T) {
	a := withAllowances(t, [2]int{5 << 20, 0})
	a.renew(10)
	a.cutOff[0] = true
	a.Run(10 * time.Second)
	a.renew(2)
	a.Run(10 * time.Second)
	a.cutOff[0] = false
	a.Run(20 * time.Second)
	if a.savedEvents() == allEvents+2000 {
		t.Fatal("all events are saved, so this is no longer a known issue")
	}
	t.Log("expected to fail: a restart loses events although a running backup has room for them")
}

func TestARoomyBackupThatDiesInACutDoesNotLiftTheAllowance(t *testing.T) {
	a := withAllowances(t, [2]int{5 << 20, 0})
	a.cutOff[0] = true
	a.Machines[2].Kill()
	a.Run(10 * time.Second)
	a.renew(20)
	a.cutOff[0] = false
	if a.Run(20 * time.Second); a.longest > a.bytes[0] {
		t.Errorf("a copy has needed %d bytes of %d", a.longest, a.bytes[0])
	}
}

func TestKnownIssueALogThatGrewBesideARoomyBackupOutgrowsTheTightOne(t *testing.T) {
	const most = 5 << 20
	needs := func(before int) int {
		a := withAllowances(t, [2]int{most, 0})
		a.renew(before)
		if a.longest > most {
			t.Fatalf("the copy has needed %d bytes while both backups ran", a.longest)
		}
		a.Machines[2].Kill()
		a.Run(10 * time.Second)
		a.renew(30)
		return a.longest
	}
	if got := needs(0); got > most {
		t.Fatalf("with a short log the copy needs %d bytes of %d", got, most)
	}
	if needs(15) <= most {
		t.Fatal("the copy keeps to its allowance, so this is no longer a known issue")
	}
	t.Log("expected to fail: the last running copy needs more than it is allowed")
}

func TestARoomyBackupWhoseDiskHasFailedDoesNotLiftTheAllowance(t *testing.T) {
	const most = 6 << 20
	a := withAllowances(t, [2]int{most, 0})
	a.Machines[2].Disk.SetHealth(world.Stalled)
	a.renew(1)
	a.Run(10 * time.Second)
	if a.renew(40); a.longest > most {
		t.Errorf("a copy has needed %d bytes of %d", a.longest, most)
	}
}

func TestABackupThatWentAwayBeforeACutDoesNotLiftTheAllowance(t *testing.T) {
	a := withAllowances(t, [2]int{5 << 20, 0})
	a.Machines[2].Kill()
	a.Run(20 * time.Second)
	a.cutOff[0] = true
	a.Run(10 * time.Second)
	a.renew(20)
	a.cutOff[0] = false
	if a.Run(20 * time.Second); a.longest > a.bytes[0] {
		t.Errorf("a copy has needed %d bytes of %d", a.longest, a.bytes[0])
	}
}

func TestAnEdgeThatStartsWhileCutOffKeepsToItsLastAllowance(t *testing.T) {
	const most = 5 << 20
	logAfterACut := func(restart bool) int {
		a := withAllowances(t, [2]int{most, most})
		if a.cutOff[0] = true; restart {
			a.savedEvents()
		}
		a.renew(20)
		return a.logBytes()
	}
	if got := logAfterACut(false); got > most {
		t.Fatalf("with no restart the log takes %d bytes of %d", got, most)
	}
	if got := logAfterACut(true); got > most {
		t.Errorf("after a restart the log takes %d bytes of %d", got, most)
	}
}

// A backup with a new disk has the log restated, as an upgrade does.
func TestKnownIssueARestatementDoesNotWaitForARoomyBackupThatStartsLate(t *testing.T) {
	a := withAllowances(t, [2]int{5 << 20, 0})
	a.renew(10)
	a.Machines[2].Kill()
	a.Run(20 * time.Second)
	a.Machines[1].PowerOff()
	a.Machines[1].Disk.Wipe()
	a.start(1)
	a.Run(10 * time.Second)
	a.start(2)
	if a.Run(time.Minute); a.savedEvents() == allEvents {
		t.Fatal("all events are saved, so this is no longer a known issue")
	}
	t.Log("expected to fail: a restart loses events although a running backup has room for them")
}

func TestAStartWhileCutOffKeepsToNoAllowanceThatHasBeenLifted(t *testing.T) {
	a := withAllowances(t, [2]int{onceTheLog, onceTheLog})
	a.bytes = [2]int{}
	a.Run(10 * time.Second)
	a.cutOff[0] = true
	a.savedEvents()
	if a.renew(10); a.savedEvents() != allEvents {
		t.Error("events have given way")
	}
}

func TestAStartRecallsNoAllowanceIfABackupWasRoomy(t *testing.T) {
	a := withAllowances(t, [2]int{onceTheLog, 0})
	a.Run(10 * time.Second)
	a.cutOff[0] = true
	a.savedEvents()
	if a.renew(10); a.savedEvents() != allEvents {
		t.Error("events have given way")
	}
}

func TestKnownIssueAnEdgeThatStartsWhileCutOffBesideADeadRoomyBackupKnowsNoAllowance(t *testing.T) {
	a := withAllowances(t, [2]int{5 << 20, 0})
	a.cutOff[0] = true
	a.Machines[2].Kill()
	a.savedEvents()
	if a.renew(20); a.logBytes() <= a.bytes[0] {
		t.Fatal("the log keeps to the allowance, so this is no longer a known issue")
	}
	t.Log("expected to fail: the log outgrows what its last running backup allowed")
}

func TestARecalledAllowanceWaitsForBackupsThatHaveBeenGivenSpace(t *testing.T) {
	a := withAllowances(t, [2]int{onceTheLog, onceTheLog})
	a.Run(time.Second)
	a.Machines[0].Kill()
	a.bytes, a.cutOff[0] = [2]int{}, true
	a.start(0)
	a.ready(0)
	a.renew(10)
	a.cutOff[0] = false
	if a.Run(10 * time.Second); a.savedEvents() != allEvents {
		t.Error("events have given way")
	}
}

func TestARunOfCrashesInACutDoesNotLiftTheAllowance(t *testing.T) {
	const most = 5 << 20
	a := withAllowances(t, [2]int{most, most})
	a.cutOff[0] = true
	for range 10 {
		a.Machines[0].Kill()
		a.start(0)
		a.ready(0)
		a.renew(2)
		a.Run(time.Second)
	}
	if got := a.logBytes(); got > most {
		t.Errorf("the log takes %d bytes of %d", got, most)
	}
}
