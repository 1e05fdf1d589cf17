package chaos

import (
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// A trusted edge that reboots while it is cut off goes on alone, once its witnesses have had two seconds.
// Most seeds' leases are over by then, so some keep to these faults, with longer ones.

const (
	// aloneWithin covers that wait, and a reading of the battery clock.
	aloneWithin = 3 * time.Second

	wentAlone     = "starts that went on alone"
	lostAlone     = "disks lost while alone"
	waitedAlone   = "old disks that had to wait"
	admittedAlone = "edges that had to admit alone"
	ordersRefused = "fence ends refused within a lease"
)

// lengthenLeases is for a seed that keeps to these faults.
func (t *trial) lengthenLeases(net *topology.Topology) {
	net.Lease, net.MaxTTL = t.millis(4000, 6000, 10_000), t.millis(3000, 5000, 10_000)
	if t.beginsGrown() && t.chance(0.6) {
		net.TrustRTC = plan.TrustAlways
	}
}

// rebootCutOff cuts an edge off from its home, or from all, for long enough to go on alone. It may lose power or crash again meanwhile.
func (t *trial) rebootCutOff() bool {
	m := t.target()
	home, has := t.Plan().Home(t.edgeOf(m))
	if !has || !t.mayReboot(m) {
		return false
	}
	away := pick(t.rand, t.Others(m.ID), t.voters(home), t.voters(t.anySteward()))
	before, dark, long := t.moment(), t.moment(), t.between(aloneWithin, aloneWithin+t.Plan().Lease)
	t.saw(partitioned)
	t.later(before+dark+long, t.Cut([]unit.NodeID{m.ID}, away))
	t.later(before+dark+long, t.Cut(away, []unit.NodeID{m.ID}))
	t.later(before, func() {
		t.end(m, t.mayReboot(m))
		t.startAfter(m, dark)
		t.later(dark+aloneWithin, func() {
			t.counts[wentAlone] += count(t.Check.View(m).Stage == view.Alone)
			t.audit(m)
		})
	})
	if t.chance(0.4) {
		t.later(before+dark+t.between(time.Second, long), func() { t.takeDown(m, t.moment()) })
	}
	return true
}

// loseDiskAlone lets an edge go on alone beside some of its backups, and then takes its disk, or puts an old copy in its place.
func (t *trial) loseDiskAlone() bool {
	m := t.target()
	home, has := t.Plan().Home(t.edgeOf(m))
	if !has || !t.mayReboot(m) {
		return false
	}
	dark, long := t.moment(), aloneWithin+t.between(time.Millisecond, 2*time.Second)
	t.saw(partitioned)
	t.later(dark+long+t.moment(), t.Cut([]unit.NodeID{m.ID}, t.voters(home)))
	t.end(m, true)
	t.startAfter(m, dark)
	t.later(dark+long-t.between(time.Millisecond, time.Second), func() { t.nodes[m.ID].imageWanted = true })
	t.later(dark+long, func() {
		if t.Check.View(m).Stage != view.Alone || !t.mayLoseDisks(m) {
			return
		}
		t.counts[lostAlone]++
		if images := t.nodes[m.ID].images; len(images) == 0 || t.chance(0.6) || !t.copyBack(m, new(pick(t.rand, images...)), t.moment()) {
			t.takeDown(m, t.moment())
			t.wipeDisk(m)
		}
	})
	return true
}

// putBackAlone has a trusted disk go back in place, in a cluster that is in order. The edge boots with one backup in reach, and must not answer.
func (t *trial) putBackAlone() {
	m, p := t.Machines[t.anyEdge()], t.Plan()
	self := &p.Nodes[m.ID]
	if p.LeaseOf(m.ID) == 0 || self.State != plan.Active || len(self.Paths) == 0 || len(self.Backups) == 0 || t.isMember(m.ID) || t.isPaired(m.ID) || !t.mayLoseDisks(m) {
		return
	}
	im, witness := t.imageOf(m), pick(t.rand, self.Backups...)
	later := request{Op: call.Reserve, ID: t.name("id"), Path: self.Paths[0].Name, Rate: 1, TTL: p.MaxTTL, Wait: time.Second}
	if t.answerTo(m, later).Outcome != call.OK {
		return
	}
	if saved := t.Check.View(m).Saved; !t.Await(time.Second, poll, func() bool { return t.BackedUp(m.ID, witness).Compare(saved) >= 0 }) {
		return
	}
	t.Logf("FAULT %v has its disk put back in place, and reaches only n%d", m, witness)
	t.counts[waitedAlone]++
	heal := t.Cut([]unit.NodeID{m.ID}, t.Others(m.ID, witness))
	m.PowerOff()
	t.lose(m, []disk.LogID{edgeLog}, im)
	m.Disk.RollBack(im.Image)
	t.StartOn(m)
	if t.Run(aloneWithin); t.Check.View(m).Stage == view.Alone {
		t.Check.Fail(check.Lost, "%v goes on alone, although n%d has more of its log", m, witness)
	}
	heal()
	t.awaitOrder()
	t.audit(m)
}

// replaceDarkCabinet gives an edge to an empty disk, and tries to end its fence. The old machine boots cut off, before or after that.
func (t *trial) replaceDarkCabinet() bool {
	old := t.target()
	if !old.Up() || !t.mayReboot(old) || !t.replace(old, nil) {
		return false
	}
	t.end(old, true)
	old.Unplugged = true
	t.startAfter(t.Machines[old.ID], t.moment())
	for range 3 {
		t.later(t.between(500*time.Millisecond, t.Plan().Lease+2*time.Second), func() { t.endFenceOf(old.ID) })
		t.later(t.between(100*time.Millisecond, t.Plan().Lease+2*time.Second), func() { t.StartOn(old) })
	}
	return true
}

// forfeitCutOff tries to free a dark edge's quota, which then boots where no steward can tell it so.
func (t *trial) forfeitCutOff() bool {
	m, dark := t.target(), t.between(2*time.Second, t.Plan().Lease+3*time.Second)
	if !t.mayRebootSite(m.ID) {
		return false
	}
	t.later(dark+2*aloneWithin, t.isolate(t.Plan().Halves(m.ID)...))
	t.endSite(m.ID)
	for at := time.Second; at < dark; at += time.Second {
		t.later(at, func() { t.ForfeitDisks(m.ID, disk.MayStart, t.forfeited) })
	}
	t.startSiteAfter(m.ID, dark)
	t.later(dark+aloneWithin, func() { t.audit(m) })
	return true
}

// restart is a supervisor's, which leaves the log open.
func (t *trial) restart() bool {
	m := t.victim()
	if !m.Running() || m.Stopping() || m.Replaced() {
		return false
	}
	m.Do(rig.NodeOn(m).LeaveLogOpen)
	return t.stopThen(m, func() {})
}

// rebootAlone is rebootCutOff in a cluster that is in order. The edge must take a Release within three seconds of its start.
// With a battery clock it must also confirm and renew what it had, and admit into the room that the Release has left.
func (t *trial) rebootAlone() {
	const shortestLease = 6 * time.Second
	m, p := t.Machines[t.anyEdge()], t.Plan()
	self := &p.Nodes[m.ID]
	if p.LeaseOf(m.ID) < shortestLease || self.State != plan.Active || len(self.Paths) == 0 || len(p.Hosts()) == 1 || t.lonely {
		return
	}
	if t.Run(2 * p.Renewal()); p.WantsPair(m.ID) {
		t.rebootHalfCutOff(t.half(m.ID))
		return
	}
	draw := func() request {
		return request{Op: call.Reserve, ID: t.name("id"), Path: self.Paths[0].Name, Rate: 1, TTL: p.MaxTTL, Wait: time.Second}
	}
	kept, ended := draw(), draw()
	if t.answerTo(m, kept).Outcome != call.OK || t.answerTo(m, ended).Outcome != call.OK {
		return
	}
	t.Logf("FAULT %v loses power while it is cut off", m)
	t.unaided = true
	heal := t.isolate(m.ID)
	m.PowerOff()
	t.Run(t.between(time.Millisecond, 200*time.Millisecond))
	t.StartOn(m)
	t.Run(aloneWithin - 500*time.Millisecond)

	demand := func(r request, want call.Outcome, reason call.Reason) {
		if a := t.answerTo(m, r); a.Outcome != want || a.Reason != reason {
			t.Check.Fail(check.Stuck, "%v has rebooted cut off, and answers %+v to %+v", m, *a, r)
		}
	}
	demand(request{Op: call.Release, ID: ended.ID}, call.OK, 0)
	fresh := draw()
	if fresh.TTL, fresh.Wait = time.Second, 0; self.TrustRTC {
		t.counts[admittedAlone]++
		demand(request{Op: call.Extend, ID: kept.ID, TTL: time.Second}, call.OK, 0)
		demand(fresh, call.OK, 0)
	} else {
		demand(fresh, call.Rejected, call.CatchingUp)
	}
	heal()
	t.awaitOrder()
	t.unaided = false
	t.audit(m)
}

func (t *trial) answerTo(m *world.Machine, r request) *call.Answer {
	answer := new(call.Answer)
	answered := false
	t.AskOn(m, r, func(a *call.Answer) { *answer, answered = *a, true })
	if !t.Await(r.Wait+time.Second, time.Millisecond, func() bool { return answered }) {
		t.Check.Fail(check.Stuck, "%v does not answer %+v", m, r)
	}
	return answer
}
