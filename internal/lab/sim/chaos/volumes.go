package chaos

import (
	"iter"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/shelf"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// This file has readers go over all of an edge's events, during the faults and after them. With little memory, most of those are in volumes.

const (
	volumesKept = "volumes of events kept"
	thinPages   = "pages read from volumes"
	gapsTold    = "gaps in events told"
)

// pass is one reader's way from an edge's first event to the present.
type pass struct {
	cursor call.EventCursor
	last   uint64 // This is the sequence of the last event that it has got.
	gaps   []call.Gap
	live   map[[2]string]bool // By tenant and id. It is nil once the reader has missed or repeated any.
	done   bool
	asking bool
}

func newPass() *pass { return &pass{live: map[[2]string]bool{}} }

// startArchivist has the busiest edge make more events than its memory holds, and has a reader go over them again and again.
func (t *trial) startArchivist() {
	if !t.uses(littleMemory) {
		return
	}
	p := newPass()
	t.every(t.millis(30, 100), &t.calm, func() {
		m := t.half(t.hot)
		if !m.Up() {
			return
		}
		recent := t.states[m].recent
		for _, r := range recent[max(0, len(recent)-6):] {
			t.send(m, request{Op: call.Extend, ID: r.ID, Tenant: r.Tenant, TTL: r.TTL})
		}
		if t.readEvents(m); p.done {
			p = newPass()
		}
		t.readOn(m, p, pick(t.rand, 20, call.MaxPageSize))
	})
}

// readOn asks for a reader's next page.
func (t *trial) readOn(m *world.Machine, p *pass, limit int) {
	r := request{Op: call.ListEvents, After: p.cursor, Limit: limit, PastGaps: true, AllTenants: true}
	p.asking = true
	t.AskOn(m, r, func(a *call.Answer) {
		p.asking = false
		switch {
		case a.Outcome == call.OutOfRange:
			t.Check.Fail(check.BadEvents, "%v gives a reader no way past a gap: %s", m, a.Cause)
		case a.Outcome == call.OK && p.cursor == r.After:
			t.judgeGaps(m, p, a.Page)
			t.playEvents(m, p, a.Page)
		}
	})
}

func (t *trial) judgeGaps(m *world.Machine, p *pass, page *call.Page) {
	p.gaps = append(p.gaps, page.Gaps...)
	for _, g := range page.Gaps {
		switch {
		case g.Kind == call.UnknownCursor, g.Kind == call.LostTail && g.First <= p.last:
			p.live, p.last = nil, 0
		case g.Kind == call.LostTail:
		case !t.lostData:
			t.Check.Fail(check.BadEvents, "no disk has lost anything, but %v says: %v", m, g)
		default:
			t.counts[gapsTold]++
			p.live = nil
		}
	}
}

func (t *trial) playEvents(m *world.Machine, p *pass, page *call.Page) {
	const leap = 1 << 32 // No run has so many renewals.
	for _, v := range page.Events {
		explains := func(g call.Gap) bool { return g.Last < v.Sequence && v.Sequence-g.Last < leap }
		begins := p.last == 0 && t.Check.MayBeginAt(m.ID, v.Sequence)
		if v.Sequence <= p.last || v.Sequence-p.last > leap && !begins && !slices.ContainsFunc(p.gaps, explains) {
			t.Check.Fail(check.BadEvents, "%v gives event %d after %d, and has told only of the gaps %v", m, v.Sequence, p.last, p.gaps)
		}
		p.last = v.Sequence
		if p.live == nil {
			continue
		}
		id := [2]string{string(v.Reservation.Tenant), v.Reservation.ID}
		if p.live[id] == (v.Kind == call.Admitted) {
			t.Check.Fail(check.BadEvents, "%+v of %v does not follow from the events before it, which have no gap", v, m)
		}
		p.live[id] = !v.Kind.Ends()
	}
	if len(page.Gaps) == 0 && max(p.cursor.Next, 1)+uint64(len(page.Events)) < page.After.Next {
		t.counts[thinPages]++
	}
	p.cursor, p.done = page.After, page.CaughtUp
}

// auditVolumes demands, of a cluster that is in order, that the busiest edge gives whatever a volume on its disk or on a backup's has.
func (t *trial) auditVolumes() {
	m := t.Machines[t.hot]
	if !t.uses(littleMemory) || !slices.Contains(t.Active(), m.ID) || !m.Up() {
		return
	}
	if t.chance(0.5) {
		t.damageVolumes(m.ID)
	}
	m = t.Serving(t.hot)
	p, refusedAt := newPass(), []call.EventCursor(nil)
	t.await(patience, "all of an edge's events", func() string {
		for stuck := false; !p.done && !stuck; {
			before, told := p.cursor, len(p.gaps)
			t.readOn(m, p, call.MaxPageSize)
			t.Await(poll, time.Millisecond, func() bool { return !p.asking })
			if len(p.gaps) > told && p.gaps[told].Kind == call.NotKept {
				refusedAt = append(refusedAt, before)
			}
			stuck = p.cursor == before
		}
		if p.done {
			return ""
		}
		return "the reader has not reached the present"
	})
	for _, holder := range append(t.Plan().Keepers(t.hot), t.Plan().Halves(t.hot)...) {
		for _, v := range volumesOf(t.hot, t.Machines[holder]) {
			t.counts[volumesKept]++
			has := func(c call.EventCursor) bool { return c.Stream == v.Stream && v.First <= c.Next && c.Next < v.Rest }
			if t.Machines[holder].Up() && slices.ContainsFunc(refusedAt, has) {
				t.Check.Fail(check.BadEvents, "%v tells of the gaps %v, although n%d has %+v", m, p.gaps, holder, v)
			}
		}
	}
}

// damageVolumes ruins some copies of an edge's volumes, and often all copies of one.
func (t *trial) damageVolumes(edge unit.NodeID) {
	t.lostData = true
	for _, holder := range append(t.Plan().Keepers(edge), t.Plan().Halves(edge)...) {
		m := t.Machines[holder]
		if !m.Up() {
			continue
		}
		m.Kill()
		for log := range volumesOf(edge, m) {
			if t.chance(0.75) {
				t.Logf("%v has lost %s", m, world.LogName(log))
				m.Disk.Corrupt(log)
			}
		}
		t.StartOn(m)
	}
	t.awaitOrder()
}

func volumesOf(edge unit.NodeID, holder *world.Machine) iter.Seq2[disk.LogID, wire.Volume] {
	return func(yield func(disk.LogID, wire.Volume) bool) {
		for _, log := range slices.DeleteFunc(holder.Disk.Logs(), func(log disk.LogID) bool { return log.Kind != disk.Volume }) {
			if owner, v, whole := shelf.Stored(holder.Disk.Synced(log)); whole && owner == edge && !yield(log, v) {
				return
			}
		}
	}
}
