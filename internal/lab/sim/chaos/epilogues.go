package chaos

import (
	"fmt"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// These need a cluster that is in order, because they demand more than safety.

// moveInTurn moves edges to new machines as the manual says, each as soon as the last is ready. That must need no command.
func (t *trial) moveInTurn() {
	const eager = 2 * time.Millisecond
	t.unaided = true
	defer func() { t.unaided = false }()
	active := t.Active()
	for _, i := range t.rand.Perm(len(active))[:1+t.rand.IntN(len(active))] {
		id := active[i]
		old, breaks := t.Machines[id], t.Check.Counts.Breaks
		t.admitLittle(id)
		t.Logf("FAULT n%d is moved", id)
		t.saw(stoppedCleanly)
		var m *world.Machine
		stopped := false
		old.Stop(func() {
			stopped = true
			if !old.Up() { // An earlier fault may have started it again already.
				m = t.Move(id)
				t.states[m] = t.nodes[id]
				t.StartOn(m)
			}
		})
		t.Await(patience, eager, func() bool { return stopped })
		if m == nil {
			continue
		}
		if len(t.Plan().Hosts()) <= 2 { // No majority can say that the folder is not an old backup.
			m.Do(func() { rig.Vouch(m, false) })
		}
		if !t.Await(patience, eager, func() bool { return t.InOrder(id) && m.Disk.Binding().Stayed() }) {
			t.Check.Fail(check.Stuck, "n%d was moved as planned, and is waiting for %s", id, t.Status(id).GetWaiting())
		}
		if shown := t.Status(t.Serving(id).ID); t.Check.Counts.Breaks > breaks && t.isPaired(id) || shown.GetProof() != string(view.ClosedLog) && !t.Plan().Nodes[id].StewardMachine && !t.isPaired(id) {
			t.Check.Fail(check.NeedlessBreak, "n%d was moved as planned, but %s", id, shown.GetVerdict())
		}
		t.counts[movedInTurn]++
		t.audit(m)
	}
	t.awaitOrder()
}

// replaceAlone starts an edge on an empty disk while its old machine runs. That one must stop, and one
// 'fence end' must end the doubt.
func (t *trial) replaceAlone() {
	const eager = 5 * time.Millisecond
	old := t.Machines[t.anyEdge()]
	t.admitOnEachLink(old)
	t.Run(t.moment())
	if t.isPaired(old.ID) {
		t.replaceHalf(t.half(old.ID))
		return
	}
	if t.Plan().Nodes[old.ID].State != plan.Active || t.isMember(old.ID) || !t.replace(old, nil) {
		return
	}
	m := t.Machines[old.ID]
	t.Logf("FAULT %v is replaced", m)
	t.counts[replacedAlone]++
	t.StartOn(m)
	if !t.Await(patience, eager, func() bool { return !old.Up() && t.Check.View(m).Ready && !t.Check.View(m).PlanBehind }) {
		t.Check.Fail(check.Stuck, "%v has not taken over: it waits for %q, and its old machine is %q", m, t.Check.View(m).Waiting, t.Check.View(old).Stage)
	}
	old.PowerOff()
	t.audit(m)
	t.endDoubt(m)
	t.audit(m)
	t.awaitOrder()
}

// endDoubt demands that one 'fence end' is enough.
func (t *trial) endDoubt(m *world.Machine) {
	ended := false // The command is refused while a plan is spreading.
	t.every(poll, &ended, func() { t.EndFences(m.ID, func(err error) { ended = ended || err == nil || !t.ShowsFence(m.ID) }) })
	t.await(operatorWait, "the end of a fence", func() string {
		if e := t.Check.View(m); e.InDoubt || e.Unconfirmed > 0 {
			return fmt.Sprintf("%v is %s, with %d unconfirmed", m, e.Stage, e.Unconfirmed)
		}
		return ""
	})
}

// vigilTerm is the max_ttl and the lease of a vigil.
const vigilTerm = 30 * time.Minute

// keepVigil leaves one edge alone for long enough that its oscillator's error adds up. Its wall clock is sound, so it must go on admitting.
func (t *trial) keepVigil() {
	t.Run(t.between(20*time.Second, time.Minute))
	m := t.Machines[t.hot]
	t.Logf("FAULT %v is left alone, and its oscillator is off by %d ppm", m, m.Clock.Drift)
	t.counts[vigils]++
	for _, id := range t.Others(m.ID) {
		t.Machines[id].Kill() // To the edge that is a partition, and it costs no steps.
	}
	t.every(5*time.Second, &t.calm, func() {
		r := request{Op: call.Reserve, ID: t.name("id"), Rate: 1 + unit.Kbps(t.rand.IntN(100)), TTL: t.between(time.Second, vigilTerm/2)}
		t.drawRoute(m.ID, &r)
		t.AskOn(m, r, func(a *call.Answer) {
			if a.Reason == call.ClockSuspect {
				t.Check.Fail(check.Stuck, "%v suspects a sound clock, and admits nothing", m)
			}
			t.later(r.TTL+t.millis(-400, -300, 300), func() { t.AskOn(m, request{Op: call.Get, ID: r.ID}, nil) })
		})
	})
	t.Run(vigilTerm/3 + t.between(time.Minute, vigilTerm/2))
}
