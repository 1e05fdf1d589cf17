package ledger

import (
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file lets a ledger be shown to have forgotten what it once held, as when its members' disks were put back.
// It is then void for good, since nobody can say what else it has forgotten. Only a refounding goes on from there.

// promisee returns the edge that an operation gives a run, quota, an allowance or time.
func (op *Op) promisee() (edge unit.NodeID, promises bool) {
	switch {
	case op.Grant != nil:
		return op.Grant.Caller.Node, true
	case op.Allow != nil:
		return op.Allow.Caller.Node, true
	case op.Renew != nil:
		return op.Renew.Caller.Node, true
	case op.CheckIn != nil:
		return op.CheckIn.Node, true
	}
	return 0, false
}

// Promised returns the number of the last promise to an edge. Each follows a request from that edge, so a ledger that
// has lost some cannot catch up with an edge's number before it hears from that edge, however much else it commits.
func (l *Ledger) Promised(edge unit.NodeID) wire.Promise {
	if int(edge) >= len(l.Promises) {
		return 0
	}
	return l.Promises[edge]
}

func (l *Ledger) number(op *Op) {
	if edge, promises := op.promisee(); promises {
		l.Promises = append(l.Promises, make([]wire.Promise, max(0, int(edge)+1-len(l.Promises)))...)
		l.Promises[edge] = wire.Promise(l.Applied)
	}
}

// Testimony is an edge's word for the last promise that it was made.
type Testimony struct {
	Node    unit.NodeID  `pb:"1"`
	Promise wire.Promise `pb:"2"`
}

func (l *Ledger) refute(t *Testimony) bool {
	l.Void = t.Promise > l.Promised(t.Node)
	return l.Void
}

// HasSecret reports whether the ledger's promises are tagged.
func (l *Ledger) HasSecret() bool { return l.Secret != proof.Secret{} }

func (l *Ledger) setSecret(s proof.Secret) bool {
	first := !l.HasSecret()
	if first {
		l.Secret, l.SecretAt = s, l.Applied+1
	}
	return first
}
