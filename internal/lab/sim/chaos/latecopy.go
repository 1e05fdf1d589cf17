package chaos

import (
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// bringCopyLate follows a vigil, whose terms are long enough for it. One backup alone gets some admits, and is away while the
// edge loses its disk, has some of them released, and perhaps loses power. It may return after many minutes, and the
// edge must then have just those that were not released.
func (t *trial) bringCopyLate() {
	id := t.hot
	m, backups := t.Machines[id], t.Plan().Nodes[id].Backups
	if len(backups) < 2 || !t.mayLoseDisks(m) {
		return
	}
	t.counts[lateCopies]++
	t.rejoin(id)
	t.awaitOrder()
	late, usual := t.rand.IntN(2), t.Net.Blocked
	t.estrange(id, backups[1-late])
	var admitted []string
	for range 8 {
		r := request{Op: call.Reserve, ID: t.name("id"), Rate: 1, TTL: vigilTerm, Wait: time.Second}
		t.drawRoute(id, &r)
		if t.answer(id, r).Outcome == call.OK {
			admitted = append(admitted, r.ID)
		}
	}
	t.Run(backupPatience)

	t.Logf("FAULT n%d loses its disk, and the copy on n%d comes late", id, backups[late])
	m.PowerOff()
	t.wipeDisk(m)
	t.estrange(id, backups[late])
	m.In.BytesPerSecond = pick(t.rand, 0, 30_000)
	t.startAndAwait(id)
	released := admitted[:t.rand.IntN(len(admitted)+1)]
	for _, name := range released {
		if a := t.answer(id, request{Op: call.Release, ID: name}); a.Outcome != call.OK {
			t.Check.Fail(check.Stuck, "n%d answers a Release with %+v", id, a)
		}
	}
	t.leaveAlone(id, t.between(time.Minute, vigilTerm/2))
	if t.chance(0.5) {
		m.PowerOff()
		t.startAndAwait(id)
	}

	t.Net.Blocked = usual
	t.Run(backupPatience)
	for i, name := range admitted {
		if a := t.answer(id, request{Op: call.Get, ID: name}); (a.Outcome == call.OK) == (i < len(released)) {
			t.Check.Fail(check.BadMerge, "of %v, n%d has had %v released, and reads %s as %+v", admitted, id, released, name, a)
		}
	}
	t.EndFences(id, true, func(err error) { // It would outlast the trial.
		if err != nil {
			t.Check.Fail(check.Stuck, "the fences of n%d do not end: %v", id, err)
		}
	})
	t.Run(time.Second)
}

// estrange keeps an edge and one backup from speaking of its log.
func (t *trial) estrange(edge, backup unit.NodeID) {
	t.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return m.Class() == wire.ClassBackup && (from == edge && to == backup || from == backup && to == edge)
	}
}

// leaveAlone lets time pass with no other node running, which costs few steps.
func (t *trial) leaveAlone(id unit.NodeID, d time.Duration) {
	for _, other := range t.Others(id) {
		t.Machines[other].Kill()
	}
	t.Run(d)
	t.rejoin(id)
}

func (t *trial) rejoin(id unit.NodeID) {
	for _, other := range t.Others(id) {
		t.Start(other)
	}
	t.startAndAwait(id)
}

func (t *trial) startAndAwait(id unit.NodeID) {
	t.Start(id)
	t.await(patience, "a start", func() string { return t.Status(id).GetWaiting() })
}

// answer waits for an edge to answer a request.
func (t *trial) answer(id unit.NodeID, r request) (a *call.Answer) {
	t.Ask(id, r, func(answer *call.Answer) { a = answer })
	if !t.Await(patience, time.Millisecond, func() bool { return a != nil }) {
		t.Check.Fail(check.Stuck, "n%d does not answer %+v", id, r)
		return &call.Answer{}
	}
	return a
}
