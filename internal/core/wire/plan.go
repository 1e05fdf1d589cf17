package wire

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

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
}

// PlanChange is a change to exactly one plan. Ranks alone would not do, since operators on two sides
// of a partition can each refound the Arbiter, and so make two plans of one rank.
type PlanChange struct {
	Before, After Digest
	plan.Change
}

// Digest is a hash of a whole plan's encoding.
type Digest uint64

// The first byte of a NewPlan's encoding.
const (
	wholePlan  = 1
	planChange = 2
)

// Encoded returns the encoding, which must not be changed.
func (m *NewPlan) Encoded() []byte {
	switch {
	case m.encoded != nil:
	case m.Change != nil:
		m.encoded = append([]byte{planChange}, Marshal(m.Change)...)
	default:
		m.encoded = append([]byte{wholePlan}, Marshal(m.Plan)...)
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

// MarshalBinary implements encoding.BinaryMarshaler.
func (m *NewPlan) MarshalBinary() ([]byte, error) { return m.Encoded(), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (m *NewPlan) UnmarshalBinary(b []byte) error {
	if len(b) == 0 {
		return errors.New("it is empty")
	}
	switch m.encoded = bytes.Clone(b); b[0] {
	case wholePlan:
		m.Plan = new(plan.Plan)
		m.Digest() // The transport decodes outside the node's lock.
		return Unmarshal(b[1:], m.Plan)
	case planChange:
		m.Change = new(PlanChange)
		return Unmarshal(b[1:], m.Change)
	}
	return fmt.Errorf("it is of format %d, and this headroom knows only up to %d", b[0], planChange)
}

// Order is a plan as the Arbiter commits it. Its parts are the encodings of NewPlans, which Raft copies without
// reading them. A member that has the version before reads only the change.
type Order struct {
	_      struct{} `cbor:",toarray"`
	Rank   plan.Rank
	Whole  []byte
	Change []byte // It may be empty.
}

// UnmarshalCBOR also reads the bare plan that earlier releases committed.
func (o *Order) UnmarshalCBOR(b []byte) error {
	const majorType, mapType = 0xe0, 0xa0
	if b[0]&majorType != mapType {
		type plain Order
		return Unmarshal(b, (*plain)(o))
	}
	var p plan.Plan
	if err := Unmarshal(b, &p); err != nil {
		return err
	}
	if len(p.Stewards) == 0 {
		return errors.New("an ordered plan has no stewards")
	}
	*o = Order{Rank: p.Rank(), Whole: append([]byte{wholePlan}, b...)}
	return nil
}
