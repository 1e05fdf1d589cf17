package check

import (
	"cmp"
	"slices"
	"strings"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file is the model of history. An edge has one record for each incarnation, and every process is held to all
// that is in its own. A break copies the record of the log that it takes, as that stood at the log's end.
// So the tail is undone whole, and all else is as exact after a break as before it.
//
// What the earlier incarnation acknowledged stays live too, since its callers have not been told otherwise.
// The edge need not know of it, but its bandwidth must stay held.

// incarnation is the record of one unbroken history of an edge.
type incarnation struct {
	edge   *edge
	name   unit.IncarnationID
	ids    map[string]*reservation
	order  []*reservation // the same, oldest first
	events eventRecord
	mayUse map[unit.LinkID]load // see mayTake
	began  unit.Time

	broke     bool
	marks     bool         // Its log marks what has been confirmed: from feature version 8, until it has an order to end a fence.
	lostPower bool         // Nothing else spoke against its disk.
	parent    *incarnation // It took a log of this one, or nil if it took an empty log.
	from      unit.Mark    // That log ended here.
}

func newIncarnation(e *edge) *incarnation {
	return &incarnation{edge: e, ids: map[string]*reservation{}, events: newEventRecord(), mayUse: map[unit.LinkID]load{}}
}

func (in *incarnation) reservation(id string) *reservation {
	r := in.ids[id]
	if r == nil {
		r = &reservation{id: id, in: in}
		in.ids[id], in.order = r, append(in.order, r)
	}
	return r
}

// earlier lists the incarnations that began before this one.
func (in *incarnation) earlier() []*incarnation {
	return in.edge.incarnations[:max(0, slices.Index(in.edge.incarnations, in))]
}

func (e *edge) named(name unit.IncarnationID) *incarnation {
	if i := slices.IndexFunc(e.incarnations, func(in *incarnation) bool { return in.name == name }); i >= 0 {
		return e.incarnations[i]
	}
	return nil
}

// follow moves a process to the record of the incarnation that it declares.
func (c *Checker) follow(p *process) {
	name := p.view.Written.Incarnation
	if name == p.incarnation.name {
		return
	}
	if !p.decided() { // Its run has ended.
		p.incarnation = newIncarnation(p.edge)
		return
	}
	if p.incarnation = p.edge.named(name); p.incarnation == nil {
		p.incarnation = c.begin(p)
	} else if p.broke() {
		c.Fail(HiddenLoss, "%v breaks, and takes the name that an earlier incarnation has", p.machine)
	}
	for _, o := range c.ops { // A request that is waiting may be decided by the new incarnation.
		if o != nil && o.process == p && o.decided == 0 && o.about != nil {
			c.offer(o, p.incarnation.reservation(o.ID))
		}
	}
}

func (c *Checker) begin(p *process) *incarnation {
	e, in := p.edge, newIncarnation(p.edge)
	in.name, in.began, in.broke = p.view.Written.Incarnation, c.world.Time(), p.broke()
	in.marks = c.plan.Allows(plan.GrowthFeatures)
	if in.broke {
		c.checkBreak(p)
		in.lostPower = strings.HasSuffix(p.view.Start, "the disk is not trusted")
		in.from, in.parent = p.view.From, e.named(p.view.From.Incarnation)
	}
	e.incarnations = append(e.incarnations, in)
	if in.parent != nil {
		for _, old := range in.parent.order {
			c.restore(in.reservation(old.id), old)
		}
		c.restoreEvents(in, p.view.Resequenced)
	}
	return in
}

// version is what was known of an id after an answer.
type version struct {
	knowledge
	saved   *unit.Mark // The answer rests on nothing later in the log.
	changes int        // So many had been offered.
}

// keepVersion notes what an answer of a process has left known of an id.
func (r *reservation) keepVersion(p *process) {
	r.versions = append(r.versions, version{r.clone(), p.savedBy(), len(r.changes)})
}

func (k *knowledge) clone() knowledge {
	own := *k
	if own.open = slices.Clone(k.open); k.claim != nil {
		own.claim = new(*k.claim)
		own.claim.counted, own.claim.load = charge{}, load{}
	}
	return own
}

// savedBy returns where the end of the process's synced log will be noted when it is next observed.
func (p *process) savedBy() *unit.Mark {
	if p.saved == nil {
		p.saved = new(unit.Mark)
	}
	return p.saved
}

func (p *process) noteSaved(to unit.Mark) {
	if after, saved := p.orderedAfter, p.view.Saved; after != nil && saved.Reaches(after.Plus(1)) {
		p.incarnation.marks, p.orderedAfter = false, nil
	}
	if p.saved != nil {
		*p.saved, p.saved = to, nil
	}
}

// holds reports whether the log that the incarnation took reaches a point.
func (in *incarnation) holds(saved *unit.Mark) bool {
	return saved.Compare(in.from) <= 0 && !in.forked(*saved)
}

// undoes reports whether whatever was written after a point lies in the tail.
func (in *incarnation) undoes(after unit.Mark) bool {
	return after.Compare(in.from) >= 0 || in.forked(after)
}

// forked reports whether a point is in a run that went on alone, and from which the log that was taken does not descend.
// Such a run has the number of the one before it, and may have begun from an old disk, so its marks do not rank among that log's.
func (in *incarnation) forked(at unit.Mark) bool {
	runs := in.edge.runs
	if !runs[at.Run].alone {
		return false
	}
	for id := in.from.Run; id != at.Run; id = runs[id].from.Run {
		if r, known := runs[id]; !known || r.from.Run == id {
			return true
		}
	}
	return false
}

// restore copies what was known of an id at the end of the log. A change that had been taken by then, and not yet
// answered, may or may not be in it.
func (c *Checker) restore(r, old *reservation) {
	var last version
	for _, v := range old.versions {
		if r.in.holds(v.saved) {
			last = v
		}
	}
	r.knowledge, r.unvouched = last.clone(), true
	r.open = nil
	for i, o := range slices.Concat(last.open, old.changes[last.changes:]) {
		if o.void || r.in.undoes(o.after) {
			continue
		}
		left := *o // The process that took it may run on, and answer it.
		left.decided = cmp.Or(o.decided, c.world.Time())
		left.refused, left.endedNamed = false, i < len(last.open) && o.endedNamed && r.in.holds(o.saved)
		c.offer(&left, r)
	}
	r.versions = []version{{r.clone(), new(unit.Mark), len(r.changes)}}
	if r.touched = false; r.claim != nil {
		c.Counts.Restored++
		r.restored = r.claim.charge
		c.mayTake(r.in, &r.claim.charge)
		c.recountAt(r, r.claim.expires)
	}
	if slices.ContainsFunc(old.changes, func(o *op) bool { return o.saved != nil && !o.void && r.in.undoes(o.after) }) {
		c.Counts.Undone++
	}
}
