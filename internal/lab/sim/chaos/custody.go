package chaos

import (
	"slices"

	"headroom/internal/core/backup"
	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// This file holds the copies of the edges' logs to two rules, whenever a disk syncs or a node speaks of one:
//
//  1. A copy that is said to be whole and synced up to some point is so.
//  2. No copy is erased or written over while it holds a live acknowledged reservation that has
//     neither been merged into the edge's log nor is in a whole copy on another disk.
//
// The step that breaks one is the cause, whether or not a later fault makes anybody miss the reservation.

// custody is a world.Auditor.
type custody struct {
	cluster *rig.Cluster
	counts  Counts
	reader  *book.Book
	edges   map[unit.NodeID]*custodyOf
}

// custodyOf is what is known of the log of one edge.
type custodyOf struct {
	*writings
	parts     map[*byte]*part // by the bytes that a keeper has stored
	copies    []*keptCopy
	destroyed [][]disk.Frame // Faults have taken these copies.
	backed    map[backing]bool
	aloneTo   int // A plan gave it no backups when it had written so many frames, so its own disk is all that those are meant to have.
}

// part is what one stored frame of a copy truly is.
type part struct {
	frames []*frame
	based  bool // The copy has every frame from a base to here.
	whole  bool // That base's trim is among them.
}

func (p *part) last() *frame {
	if len(p.frames) == 0 {
		return nil
	}
	return p.frames[len(p.frames)-1]
}

// keptCopy is one machine's copy, as its last sync left it.
type keptCopy struct {
	on        *world.Machine
	frames    []disk.Frame
	givenUpTo int                // Its edge let it go for being unreadable when it had written so many frames, and had its records on its own disk then.
	starts    int                // Its machine had made so many when reached was begun.
	reached   map[unit.Mark]bool // The present process has had it synced up to these points, and whole at those that are true.
}

// backing says that a node has synced a whole copy of an incarnation's log.
type backing struct {
	keeper      unit.NodeID
	incarnation unit.IncarnationID
}

func newCustody(c *rig.Cluster, counts Counts) *custody {
	return &custody{cluster: c, counts: counts, reader: book.New(), edges: map[unit.NodeID]*custodyOf{}}
}

func (c *custody) of(edge unit.NodeID) *custodyOf {
	if c.edges[edge] == nil {
		c.edges[edge] = &custodyOf{writings: newWritings(), parts: map[*byte]*part{}, backed: map[backing]bool{}}
	}
	return c.edges[edge]
}

func (e *custodyOf) copyOn(m *world.Machine) *keptCopy {
	if i := slices.IndexFunc(e.copies, func(k *keptCopy) bool { return k.on == m }); i >= 0 {
		return e.copies[i]
	}
	k := &keptCopy{on: m, reached: map[unit.Mark]bool{}}
	e.copies = append(e.copies, k)
	return k
}

func (e *custodyOf) part(stored disk.Frame) *part {
	if len(stored.Data) == 0 {
		return new(part)
	}
	return e.parts[&stored.Data[0]]
}

func lastOf(frames []disk.Frame) (f disk.Frame) {
	if len(frames) == 0 {
		return f
	}
	return frames[len(frames)-1]
}

func copyLog(edge unit.NodeID) disk.LogID { return disk.LogID{Kind: disk.Backup, N: uint32(edge)} }

// copiedTo is the number of the last of an edge's frames that a copy holds, or zero if it holds none.
func (e *custodyOf) copiedTo(stored []disk.Frame) int {
	for _, s := range slices.Backward(stored) {
		if f := e.part(s).last(); f != nil {
			return f.number
		}
	}
	return 0
}

// Wrote implements world.Auditor.
func (c *custody) Wrote(m *world.Machine, log disk.LogID, last, f disk.Frame) {
	switch {
	case log == edgeLog:
		if err := c.of(m.ID).add(last, f, c.reader, func() []string { return c.cluster.Check.Releasing(m) }); err != nil {
			c.cluster.Check.Fail(check.Panic, "%v writes a frame that cannot be read: %v", m, err)
		}
	case log.Kind == disk.Backup && len(f.Data) > 0:
		c.stored(m, unit.NodeID(log.N), last, f)
	}
}

// stored works out what a copy is with one more frame, and holds the frame's header to that.
func (c *custody) stored(m *world.Machine, edge unit.NodeID, last, f disk.Frame) {
	e := c.of(edge)
	before := e.part(last)
	at := before.last()
	p := &part{frames: e.split(f.Data, at)}
	if len(p.frames) > 0 && p.frames[0].parent == at {
		p.based, p.whole = before.based, before.whole
	}
	for _, next := range p.frames {
		p.based = p.based || next.Base
		p.whole = p.whole || p.based && next.Trim
	}
	e.parts[&f.Data[0]] = p
	if !backup.Whole(f) {
		return
	}
	c.counts[wholeCopies]++
	if end, _ := backup.EndOf(f); !p.whole || end.Pos != p.last().position() {
		c.cluster.Check.Fail(check.FalseCopy, "%v stores its copy of n%d as whole up to %+v, which it is not", m, edge, end)
	}
}

// Synced implements world.Auditor.
func (c *custody) Synced(m *world.Machine, log disk.LogID, held, added []disk.Frame) {
	if log == edgeLog {
		e := c.of(m.ID)
		for _, f := range added {
			for _, r := range e.of(f).records {
				e.synced[r.id] = append(e.synced[r.id], r)
			}
		}
	}
	if log.Kind != disk.Backup {
		return
	}
	edge := unit.NodeID(log.N)
	e := c.of(edge)
	k := e.copyOn(m)
	if len(k.frames) > 0 && e.part(lastOf(k.frames)) != e.part(lastOf(held)) {
		e.destroyed = append(e.destroyed, k.frames)
	}
	k.frames = m.Disk.Synced(log)
	e.reach(k, lastOf(held)) // The disk may have been put back, or have come from another machine.
	for _, f := range added {
		e.reach(k, f)
	}
	if dropped := len(held) + len(added) - len(k.frames); dropped > 0 {
		c.dropped(edge, k, slices.Concat(held, added)[:dropped])
		k.givenUpTo = 0
	}
}

// reach notes that a copy is synced up to a stored frame.
func (e *custodyOf) reach(k *keptCopy, f disk.Frame) {
	if k.starts != k.on.Starts { // A fault may have taken what an earlier process synced.
		k.starts = k.on.Starts
		clear(k.reached)
	}
	end, _ := backup.EndOf(f)
	whole := e.part(f).whole
	if k.reached[end] = k.reached[end] || whole; whole {
		e.backed[backing{k.on.ID, end.Incarnation}] = true
	}
}

// live returns the last record of each id in some frames of a copy, if that has yet to expire.
func (c *custody) live(e *custodyOf, frames []disk.Frame) (order []string, last map[string]record) {
	last = map[string]record{}
	for _, stored := range frames {
		for _, f := range e.part(stored).frames {
			for _, r := range f.records {
				earlier, seen := last[r.id]
				if r.expires <= c.cluster.Time().Add(check.Allowance) || seen && !r.reaches(earlier) {
					continue
				}
				if last[r.id] = r; !seen {
					order = append(order, r.id)
				}
			}
		}
	}
	return order, last
}

// dropped checks that what a copy has let go of is somewhere else.
func (c *custody) dropped(edge unit.NodeID, k *keptCopy, frames []disk.Frame) {
	e := c.of(edge)
	ids, gone := c.live(e, frames)
	_, kept := c.live(e, k.frames)
	for _, id := range ids {
		r := gone[id]
		if kept[id].reaches(r) || !c.cluster.Check.Owed(edge, id) {
			continue
		}
		c.counts[handedOn]++
		over := e.part(lastOf(k.frames)).last()
		erased := over == nil
		if excused := erased && r.in.number <= max(e.aloneTo, k.givenUpTo); !excused && !e.merged(r, over) && !c.copiedElsewhere(edge, r, k, erased) {
			c.cluster.Check.Fail(check.CopyErased, "%v drops %s from its copy of n%d with %v to run, and that is neither merged nor in another whole copy",
				k.on, id, edge, r.expires.Sub(c.cluster.Time()))
		}
	}
}

// merged reports whether a later log than a record's own has synced it. If the copy has been written over, it must be that writer's log.
// One that has released the record's own change has nothing to merge, whatever a rival incarnation acknowledged beyond the copy's end.
func (e *custodyOf) merged(r record, over *frame) bool {
	return over.hasReleased(r) || slices.ContainsFunc(e.synced[r.id], func(other record) bool {
		if over != nil {
			return other.reaches(r) && other.in.follows(over)
		}
		return other.reaches(r) && other.in.number > r.in.number && !other.in.follows(r.in)
	})
}

// copiedElsewhere reports whether another disk has synced a whole copy with a record. An order to erase
// takes time to arrive, so a copy that a fault has taken meanwhile still counts for that.
func (c *custody) copiedElsewhere(edge unit.NodeID, r record, but *keptCopy, erased bool) bool {
	e := c.of(edge)
	var copies [][]disk.Frame
	for _, k := range e.copies {
		switch {
		case k == but:
		case erased:
			copies = append(copies, k.frames, k.on.Disk.Synced(copyLog(edge)))
		case !k.on.Replaced():
			copies = append(copies, k.on.Disk.Synced(copyLog(edge)))
		}
	}
	if erased {
		copies = append(copies, e.destroyed...)
	}
	return slices.ContainsFunc(copies, func(frames []disk.Frame) bool {
		_, has := c.live(e, frames)
		return e.part(lastOf(frames)).whole && has[r.id].reaches(r)
	})
}

// Sent implements world.Auditor. It holds each receipt to the disk.
func (c *custody) Sent(m *world.Machine, to unit.NodeID, message wire.Message) {
	for _, sent := range wire.Parts(message) {
		switch sent := sent.(type) {
		case *wire.Receipt:
			c.receipted(m, to, sent)
		case *wire.Discard:
			if sent.Has == (unit.Mark{}) {
				c.givenUp(m, c.cluster.Machines[to])
			}
		}
	}
}

func (c *custody) receipted(m *world.Machine, edge unit.NodeID, r *wire.Receipt) {
	e := c.of(edge)
	k := e.copyOn(m)
	e.reach(k, lastOf(m.Disk.Synced(copyLog(edge))))
	if whole, synced := k.reached[r.Synced]; !synced && r.Synced != (unit.Mark{}) || r.SyncedWhole && !whole {
		c.cluster.Check.Fail(check.FalseCopy, "%v tells n%d %+v, but its disk has no such copy", m, edge, *r)
	}
}

// givenUp takes an edge's order to erase a copy that cannot be read. Its own log may be all that is left to refill that from.
func (c *custody) givenUp(edge, keeper *world.Machine) {
	e := c.of(edge.ID)
	ids, theirs := c.live(e, keeper.Disk.Synced(copyLog(edge.ID)))
	end := e.of(lastOf(edge.Disk.Synced(edgeLog)))
	lacks := slices.ContainsFunc(ids, func(id string) bool {
		logged := func(r record) bool { return r.reaches(theirs[id]) && end.follows(r.in) }
		return c.cluster.Check.Owed(edge.ID, id) && !slices.ContainsFunc(e.synced[id], logged)
	})
	k := e.copyOn(keeper)
	if k.givenUpTo = e.written; lacks {
		k.givenUpTo = 0
	}
}

// stepped holds an edge to what it shows of its backups.
func (c *custody) stepped(m *world.Machine) {
	e := c.of(m.ID)
	if len(rig.NodeOn(m).Plan().Nodes[m.ID].Backups) == 0 {
		e.aloneTo = e.written
	}
	for _, b := range c.cluster.Check.View(m).Backups {
		if b.CaughtUp && !e.backed[backing{b.Node, b.Has.Incarnation}] {
			c.cluster.Check.Fail(check.FalseCopy, "%v shows n%d as caught up, which has never synced a whole copy of %+v", m, b.Node, b.Has)
		}
	}
}
