package replica

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// An edge's key could make up a bar, and tell it to an only voter or to a node that inquires. So the voter tags its bars.
// It ignores one that no twin has tagged, and has the node drop it, but only once every twin that could lead must have the same secret.

func tagBar(secret proof.Secret, b wire.Bar) proof.Tag {
	return new(proof.Tagger).Tag(secret, proof.Barred, nil, uint64(b.Term), uint64(b.For))
}

// barAt is this process's bar for a term, which may be zero.
func (g *Group) barAt(term unit.Term) wire.Bar {
	b := wire.Bar{Term: term, For: g.incarnation()}
	if secret, _ := g.machine.Secret(); term != 0 && secret != (proof.Secret{}) && g.host.plan.Allows(plan.RepairFeatures) {
		b.Proof = tagBar(secret, b)
	}
	return b
}

// sharesSecret reports whether no copy of this replica can lead without its secret.
func (g *Group) sharesSecret() bool {
	_, witnessed := g.machine.Secret()
	return witnessed
}

// isFalse reports whether a bar is made up, or is from a copy that can never lead.
func (g *Group) isFalse(b wire.Bar) bool {
	secret, witnessed := g.machine.Secret()
	committed, _ := g.machine.Recognises(wire.Commit{Entry: wire.EntryID{Term: b.Term, Index: b.Index}, Proof: b.Proof})
	return witnessed && !committed && b.Proof != tagBar(secret, b)
}

// promise takes a bar from the voter itself, in place of a false one unless that is nil.
func (h *Host) promise(g wire.Group, asked wire.Bar, replaced *wire.Bar) {
	known := h.hosting.of(g)
	if replaced != nil && known.Promised == *replaced {
		known.Promised = wire.Bar{}
	}
	if asked.Proof != 0 && asked.Term > known.Promised.Term {
		known.Promised = asked
	}
	if replaced != nil && known.Bar == *replaced {
		known.Bar = known.Promised
	}
	if known != h.hosting.of(g) {
		h.remember(known)
	}
	h.bar(g, asked)
	if replaced != nil {
		h.uncover(g, *replaced)
	}
}

// uncover takes the bars again that a false one may have outbid in the inquiry.
func (h *Host) uncover(g wire.Group, dropped wire.Bar) {
	if q := &h.slot(g.Steward).inquiry; q.generation == g.Generation {
		q.bars = slices.DeleteFunc(q.bars, func(b wire.Bar) bool { return b == dropped })
		for _, b := range q.bars {
			h.bar(g, b)
		}
	}
}
