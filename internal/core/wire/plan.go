package wire

import (
	"bytes"
	"errors"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// NewPlan brings a peer up to date, with a whole plan or else a change to the one that it has. It keeps
// its encoding, which its receiver saves as a frame of the plan's log and passes on as it is.
type NewPlan struct {
	Plan   *plan.Plan
	Change *PlanChange

	encoded []byte
	digest  Digest
	fit     plan.Fit  // This is for a whole plan,
	hash    plan.Hash // and this for a change.
}

// PlanChange is a change to exactly one plan. Ranks alone would not do, since operators on two sides
// of a partition can each refound the Arbiter, and so make two plans of one rank.
type PlanChange struct {
	Before      Digest `pb:"1"`
	After       Digest `pb:"2"`
	plan.Change `pb:"3"`
}

// Digest is a hash of a whole plan's encoding.
type Digest uint64

// planNews is a NewPlan as it is encoded.
type planNews struct {
	Plan   *plan.Plan  `pb:"1"`
	Change *PlanChange `pb:"2"`
}

// ChangeOf returns the change that makes next of old. Both must be whole.
func ChangeOf(old, next *NewPlan) *PlanChange {
	return &PlanChange{Before: old.Digest(), After: next.Digest(), Change: old.Plan.ChangeTo(next.Plan)}
}

// Encoded returns the encoding, which must not be changed.
func (m *NewPlan) Encoded() []byte {
	if m.encoded == nil {
		m.encoded = codec.Marshal(&planNews{Plan: m.Plan, Change: m.Change})
	}
	return m.encoded
}

// Digest is that of the plan to which the message leads.
func (m *NewPlan) Digest() Digest {
	if m.Change != nil {
		return m.Change.After
	}
	if m.digest == 0 {
		m.digest = Digest(xxh3.Hash(m.Encoded()))
	}
	return m.digest
}

// Weigh does the part of CheckSeal that grows with the message, once. It can be done outside a node's step.
func (m *NewPlan) Weigh() {
	switch {
	case m.Change != nil && m.hash == plan.Hash{}:
		m.hash = m.Change.Hash()
	case m.Change == nil && m.fit == 0:
		m.fit = m.Plan.Fit()
	}
}

// IsAsSigned reports whether the message has a whole plan in which nothing differs from its seal. That may still be anybody's.
func (m *NewPlan) IsAsSigned() bool {
	m.Weigh()
	return m.fit == plan.AsSigned
}

// CheckSeal fails unless the message leads from a signed plan to one that an admin has signed.
func (m *NewPlan) CheckSeal(old *plan.Plan, a plan.Anchors) error {
	if m.Weigh(); m.Change != nil {
		return old.CheckChange(&m.Change.Change, m.hash, a)
	}
	return old.CheckWhole(m.Plan, m.fit, a)
}

// Retires reports whether the message tells a node that it is retired.
func (m *NewPlan) Retires(node unit.NodeID) bool {
	if m.Change == nil {
		return m.Plan != nil && int(node) < len(m.Plan.Nodes) && m.Plan.Nodes[node].State == plan.Retired
	}
	for _, e := range m.Change.Nodes {
		if e.At == uint32(node) {
			return e.Value.State == plan.Retired
		}
	}
	return false
}

// DecodePlan is the inverse of NewPlan.Encoded. The result does not refer to b.
func DecodePlan(b []byte) (*NewPlan, error) {
	var news planNews
	if err := codec.Unmarshal(b, &news); err != nil {
		return nil, err
	}
	if (news.Plan == nil) == (news.Change == nil) {
		return nil, errors.New("it must hold either a plan or a change")
	}
	m := &NewPlan{Plan: news.Plan, Change: news.Change, encoded: bytes.Clone(b)}
	m.Digest() // The transport decodes outside the node's lock.
	return m, nil
}

// BeginsPlan reports whether some bytes are the start of an encoded NewPlan.
func BeginsPlan(b []byte) bool { return len(b) > 0 && kind(b[0]) == (*NewPlan)(nil).kind() }

func decodePeersPlan(b []byte) (Message, error) {
	m, err := DecodePlan(b)
	if err != nil {
		return nil, err
	}
	m.Weigh()
	return m, nil
}

// Order is a plan as the Arbiter commits it. Its parts are the encodings of NewPlans, which Raft copies without
// reading them. A member that has the version before reads only the change.
type Order struct {
	Rank   plan.Rank `pb:"1"`
	Whole  []byte    `pb:"2"`
	Change []byte    `pb:"3"` // It may be empty.
}
