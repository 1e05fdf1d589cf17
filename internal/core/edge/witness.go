package edge

import (
	"slices"

	"headroom/internal/core/disk"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// An edge remembers the last promise that each steward has made it, so that a steward whose disks have gone back is found out.
// Nothing waits for that memory. It goes into the boot mark at once, like the quota, and into the log with the next frame.
// So it is as durable as anything that was admitted on the strength of the promise. See journal/forgetful-stewards.md.

// noteWitness holds a witness.
const noteWitness byte = 16

// witness is what the edge can say of one generation of a steward.
type witness struct {
	_     struct{} `cbor:",toarray"`
	Group wire.Group
	Last  wire.Witness
}

// witnesses has one for each steward, of the latest generation that has promised anything.
type witnesses []witness

// take keeps a witness if it is later than the one that is known, and reports whether it was.
func (list *witnesses) take(w witness) bool {
	i := slices.IndexFunc(*list, func(old witness) bool { return old.Group.Steward == w.Group.Steward })
	if i < 0 {
		i, *list = len(*list), append(*list, witness{Group: w.Group})
	}
	old := &(*list)[i]
	later := w.Group.Generation > old.Group.Generation || w.Group == old.Group && w.Last.Promise > old.Last.Promise
	if later {
		*old = w
	}
	return later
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
func (e *Edge) Witnessed(g wire.Group) wire.Witness {
	if i := slices.IndexFunc(e.state.Witnessed, func(w witness) bool { return w.Group == g }); i >= 0 {
		return e.state.Witnessed[i].Last
	}
	return wire.Witness{}
}

func witnessKey(g wire.Group) disk.LogID {
	return disk.LogID{Kind: disk.Witness, N: uint32(g.Steward)}
}

// bearWitness remembers promises that a statement, the boot mark or a backup's copy shows.
func (e *Edge) bearWitness(all ...witness) {
	for _, w := range all {
		if w.Last.Promise > 0 && e.state.Witnessed.take(w) {
			e.quota.unlogged.take(w)
			e.env.Remember(witnessKey(w.Group), wire.Marshal(&w))
		}
	}
}

// logWitnesses adds the new ones to a frame that is about to be written.
func (e *Edge) logWitnesses() {
	for i := range e.quota.unlogged {
		e.records.note(noteWitness, wire.Marshal(&e.quota.unlogged[i]))
	}
	e.quota.unlogged = e.quota.unlogged[:0]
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
