package steward

import (
	"cmp"
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file stops a steward whose ledger has gone back in time.
//
// A leader that has been deposed also lacks what its successor has promised. So the evidence takes
// effect only as an operation, which no such leader can commit.

// remembered returns the last promise that the sender of a message says it was made, and that promise's tag.
func remembered(m wire.Message) (wire.Promise, proof.Tag) {
	switch m := m.(type) {
	case *wire.Hello:
		return m.Promise, m.Proof
	case *wire.TakeNumber:
		return m.Promise, m.Proof
	case *wire.CheckIn:
		return m.Promise, m.Proof
	case *wire.Report:
		return m.Promise, m.Proof
	}
	return 0, 0
}

// crossExamine reports whether the ledger has the last promise that the sender of a message remembers.
// If not, either the ledger is void or the edge has made it up.
func (l *leader) crossExamine(edge unit.NodeID, m wire.Message) (agrees bool) {
	promise, tag := remembered(m)
	if promise <= l.ahead.Promised(edge) {
		return true
	}
	if l.takesWordOf(edge) || l.ahead.HasSecret() && tag == l.tagPromise(edge, promise) {
		l.site.Env.Note("an edge remembers a promise that this leader's books lack", "steward", l.name.Steward, "holder", edge)
		l.do(ledger.Op{Refute: &ledger.Testimony{Node: edge, Promise: promise}})
	}
	return false
}

// takesWordOf reports whether an edge may have a promise without this ledger's tag. Books that went back to before their secret have drawn another.
func (l *leader) takesWordOf(edge unit.NodeID) bool {
	switch last := uint64(l.ahead.Promised(edge)); {
	case !l.plan.WantsProof():
		return true
	case last != 0:
		return last < l.ahead.SecretAt
	}
	fromInitsFiles := l.plan.Stewards[l.name.Steward].FoundedAt == plan.FirstFounding // Only such a steward can be founded twice.
	livedWithoutSecret := l.ahead.SecretAt > 1                                        // A snapshot from that time knows nothing of the edges that came later.
	return (fromInitsFiles || livedWithoutSecret) && (l.isHomeOf(edge) || slices.ContainsFunc(l.ahead.Links, func(k *ledger.Link) bool { return l.plan.MayHold(edge, k.ID) }))
}

func (l *leader) tagPromise(edge unit.NodeID, p wire.Promise) proof.Tag {
	return l.tagger.Tag(l.ahead.Secret, proof.Promised, nil, uint64(edge), uint64(p))
}

func tagEntry(t *proof.Tagger, secret proof.Secret, e wire.EntryID) proof.Tag {
	return t.Tag(secret, proof.Committed, nil, uint64(e.Term), e.Index)
}

// Recognises implements replica.Machine.
func (s *Steward) Recognises(c wire.Commit) (genuine, canTell bool) {
	secret := cmp.Or(s.committed.Secret, s.committed.Inherited.Secret) // A founder has the one that its first leader will set.
	canTell = secret != proof.Secret{}
	return canTell && c.Proof == tagEntry(new(proof.Tagger), secret, c.Entry), canTell
}

// Orders implements replica.Machine.
func (s *Steward) Orders(next plan.Rank, entries [][]byte) bool {
	orders := func(op ledger.Op) bool { return op.Order != nil && op.Order.Rank == next }
	return orders(ledger.Op{Order: s.committed.Ordered}) || slices.ContainsFunc(entries, func(entry []byte) bool {
		ops, _ := ledger.Decode(entry) // One that cannot be read stops the process once it is committed.
		return slices.ContainsFunc(ops, orders)
	})
}

func (l *leader) tags() bool { return l.ahead.HasSecret() && l.ahead.SecretAt <= l.done }

func (l *leader) lastCommit() wire.Commit {
	c := wire.Commit{Group: l.name, Entry: l.group.Committed()}
	if l.tags() {
		c.Proof = tagEntry(&l.tagger, l.ahead.Secret, c.Entry)
	}
	return c
}

// post sends a message that rests on nothing uncommitted.
func (l *leader) post(to unit.NodeID, m wire.Message) {
	if l.ahead.Void {
		return
	}
	switch m := m.(type) {
	case *wire.Statement:
		w, c := &m.Witness, l.lastCommit()
		w.Entry, w.EntryProof = c.Entry, c.Proof
		if l.tags() {
			w.PromiseProof = l.tagPromise(to, w.Promise)
		}
	case *wire.Paired:
		m.Commit = l.lastCommit()
	case *wire.BackupsListed:
		m.Commit = l.lastCommit()
	}
	l.site.Env.Send(to, m)
}

// disband gives up a void ledger, and warns its edges. Every replica that learns of it does so, until too few are left for a leader.
func (s *Steward) disband() {
	for _, a := range s.committed.Accounts {
		s.site.Env.Send(a.Node, &wire.Standing{Group: wire.Group{Steward: s.group.ID(), Generation: s.group.Generation()}, Void: true})
	}
	s.group.Disband("its books have gone back in time, so the steward must be refounded")
}
