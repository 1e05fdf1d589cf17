package edge

import (
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// An edge remembers the last promise that each steward has made it, so that a steward whose disks have gone back is found out.
// Nothing waits for that memory. It goes into the boot mark at once, like the quota, and into the log with the next frame.
// So it is as durable as anything that was admitted on the strength of the promise. An idle edge writes a frame for it, since
// it may be the only one in reach that can speak for another. See journal/forgetful-stewards.md.

// witnessFrameEvery is the least time between the frames that only witnesses call for.
const witnessFrameEvery = time.Second

// noteWitness holds a witness.
const noteWitness byte = 16

// witness is what the edge can say of one generation of a steward.
type witness struct {
	_     struct{} `cbor:",toarray"`
	Group wire.Group
	Last  wire.Witness
	Bar   wire.Bar
}

// UnmarshalCBOR also reads a witness from before there were bars.
func (w *witness) UnmarshalCBOR(data []byte) error {
	var old struct {
		_     struct{} `cbor:",toarray"`
		Group wire.Group
		Last  wire.Witness
	}
	if wire.Unmarshal(data, &old) == nil {
		*w = witness{Group: old.Group, Last: old.Last}
		return nil
	}
	type plain witness
	return wire.Unmarshal(data, (*plain)(w))
}

// witnesses has one for each steward, of the latest generation that has promised anything.
type witnesses []witness

// take keeps what is later in a witness than in the one that is known, and reports whether anything was.
func (list *witnesses) take(w witness) bool {
	i := slices.IndexFunc(*list, func(old witness) bool { return old.Group.Steward == w.Group.Steward })
	if i < 0 {
		i, *list = len(*list), append(*list, witness{Group: w.Group})
	}
	known := &(*list)[i]
	was := *known
	if w.Group.Generation > known.Group.Generation {
		*known = w
	}
	if w.Group == known.Group && w.Last.Promise > known.Last.Promise {
		known.Last = w.Last
	}
	if w.Group == known.Group && w.Bar.Term > known.Bar.Term {
		known.Bar = w.Bar
	}
	return *known != was
}

func (list witnesses) of(g wire.Group) witness {
	if i := slices.IndexFunc(list, func(w witness) bool { return w.Group == g }); i >= 0 {
		return list[i]
	}
	return witness{Group: g}
}

func (list *witnesses) replayNote(body []byte) error {
	var w witness
	if err := wire.Unmarshal(body, &w); err != nil {
		return err
	}
	list.take(w)
	return nil
}

// Witnessed returns the last promise that a steward is known to have made this edge, or the zero Witness.
func (e *Edge) Witnessed(g wire.Group) wire.Witness { return e.state.Witnessed.of(g).Last }

// Behind reports whether a start has yet to hear from some backup, or to read a copy that holds more than its disk.
func (e *Edge) Behind() bool {
	if e.recovery.Stage().Rules().Show {
		return false
	}
	_, unheard := e.recoverer.shipper.Cleared()
	return unheard > 0 || e.Reading()
}

// Unheard reports whether the start has yet to hear from any backup.
func (e *Edge) Unheard() bool {
	heard, _ := e.recoverer.shipper.Cleared()
	return heard == 0
}

// Reading reports whether a copy that holds more than the disk is on its way.
func (e *Edge) Reading() bool { return e.recoverer.copies.busy(e.clock.Mono()) }

// BeginAsNewcomer notes that the log was empty, so that the node may lack bars which it has given.
func (e *Edge) BeginAsNewcomer() {
	e.state.Newcomer = true
	e.records.saveState()
}

// becomeNewcomer is for a copy that an empty disk inherits. Its bars may be old ones, and would pass for that disk's own.
func (s *state) becomeNewcomer() {
	s.Newcomer = true
	for i := range s.Witnessed {
		s.Witnessed[i].Bar = wire.Bar{}
	}
}

// Newcomer reports whether that is still so.
func (e *Edge) Newcomer() bool { return e.state.Newcomer }

// settleIn takes the news that every steward has checked the run in. That is logged with its stage.
func (e *Edge) settleIn() {
	if !e.state.Newcomer {
		return
	}
	e.state.Newcomer, e.state.Unmet = false, nil
	for id := range e.plan.Stewards {
		if g := (wire.Group{Steward: unit.StewardID(id), Generation: e.plan.Stewards[id].Generation}); e.quota.account(g) == nil {
			e.state.Unmet = append(e.state.Unmet, g)
		}
	}
}

// Unmet reports whether a steward ran before this log had served, and had no part in that.
func (e *Edge) Unmet(g wire.Group) bool { return slices.Contains(e.state.Unmet, g) }

func (e *Edge) drainsIn(p *plan.Plan) bool { return p.Nodes[e.self].State == plan.Draining }

// noteDraining is called before the edge follows a plan. No canvass waits for a node that is draining, and an added steward gets the Arbiter's bar.
func (e *Edge) noteDraining(next *plan.Plan) {
	first := len(e.plan.Stewards)
	switch {
	case e.drainsIn(e.plan), e.drainsIn(next), next.Nodes[e.self].Returns != e.plan.Nodes[e.self].Returns:
		first, e.state.Missed = 0, nil
	case !e.Missed(wire.Group{Steward: plan.Arbiter, Generation: next.Rank().Arbiter}):
		return
	}
	for id := first; id < len(next.Stewards); id++ {
		e.state.Missed = append(e.state.Missed, wire.Group{Steward: unit.StewardID(id), Generation: next.Stewards[id].Generation})
	}
}

// Missed reports whether the node is back from draining, and its bar for a steward may be out of date.
func (e *Edge) Missed(g wire.Group) bool {
	return slices.Contains(e.state.Missed, g) && !e.drainsIn(e.plan)
}

// CatchUp takes the news that the bar is up to date.
func (e *Edge) CatchUp(g wire.Group) {
	if e.Missed(g) && !e.log.Sealed() {
		e.state.Missed = slices.DeleteFunc(e.state.Missed, func(missed wire.Group) bool { return missed == g })
		e.records.saveState()
	}
}

// HasPeersPlan reports whether a peer has named its plan, and none a later one than this edge's.
func (e *Edge) HasPeersPlan() bool {
	return e.heardPlan != plan.Rank{} && !e.heardPlan.After(e.plan.Rank())
}

// RaiseBar remembers a bar if it is higher than the last for a steward, and returns the one in force.
func (e *Edge) RaiseBar(g wire.Group, bar wire.Bar) wire.Bar {
	if bar.Term > e.state.Witnessed.of(g).Bar.Term {
		e.bearWitness(witness{Group: g, Bar: bar})
		e.quota.logAt = 0
	}
	return e.state.Witnessed.of(g).Bar
}

func witnessKey(g wire.Group) disk.LogID {
	return disk.LogID{Kind: disk.Witness, N: uint32(g.Steward)}
}

// bearWitness remembers promises that a statement, the boot mark or a backup's copy shows.
func (e *Edge) bearWitness(all ...witness) {
	for _, w := range all {
		if news := w != (witness{Group: w.Group}) && e.state.Witnessed.take(w); news {
			whole := e.state.Witnessed.of(w.Group)
			e.quota.unlogged.take(whole)
			e.env.Remember(witnessKey(w.Group), wire.Marshal(&whole))
		}
	}
}

// witnessFrameAt is when the new witnesses need a frame, even if nothing else does.
func (e *Edge) witnessFrameAt() unit.Mono {
	if len(e.quota.unlogged) == 0 || e.closing.begun {
		return unit.Never
	}
	return e.quota.logAt
}

// logWitnesses adds the new ones to a frame that is about to be written.
func (e *Edge) logWitnesses() {
	for i := range e.quota.unlogged {
		e.records.note(noteWitness, wire.Marshal(&e.quota.unlogged[i]))
	}
	if len(e.quota.unlogged) > 0 {
		e.quota.unlogged, e.quota.logAt = e.quota.unlogged[:0], e.clock.Mono().Add(witnessFrameEvery)
	}
}

// drain stops the spending of an account's slack, until a refounded steward has seen that all claims on a link fit.
func (q *quota) drain(a *account) {
	q.pacer.Spend(work.Cost(len(a.shares)) * work.Glance)
	for _, s := range a.shares {
		s.draining = true
		a.mark.note(s)
	}
	a.wake = 0
	q.touchAll()
}
