package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Op is one change to the ledger. Exactly one pointer is set.
type Op struct {
	Grant    *Transfer        `cbor:"1,keyasint,omitempty"`
	Return   *Transfer        `cbor:"2,keyasint,omitempty"`
	Tick     *time.Duration   `cbor:"3,keyasint,omitempty"` // Set the stopwatch to this reading.
	Renew    *Renew           `cbor:"4,keyasint,omitempty"`
	CheckIn  *CheckIn         `cbor:"5,keyasint,omitempty"`
	Reclaim  *Reclaim         `cbor:"6,keyasint,omitempty"`
	Adopt    *Adopt           `cbor:"9,keyasint,omitempty"`
	Order    *wire.Order      `cbor:"10,keyasint,omitempty"` // Make this the next plan.
	Offer    *Closing         `cbor:"12,keyasint,omitempty"` // Note that this run has closed.
	Accept   *Caller          `cbor:"13,keyasint,omitempty"` // Take the slack that this closed run offered.
	Forfeit  *Forfeit         `cbor:"14,keyasint,omitempty"`
	SetState *wire.LinkState  `cbor:"20,keyasint,omitempty"`
	Attest   *Attestation     `cbor:"21,keyasint,omitempty"`
	Keep     *Caller          `cbor:"22,keyasint,omitempty"` // Make quota of what an Attestation left of a refounding's fence.
	Lapse    *Lapse           `cbor:"23,keyasint,omitempty"`
	Bequeath *lineage.LastRun `cbor:"40,keyasint,omitempty"` // Pass an earlier generation's forfeit on to its edge.
	Refute   *Testimony       `cbor:"60,keyasint,omitempty"` // Void the ledger if it lacks this promise.
	Disown   *Disowning       `cbor:"61,keyasint,omitempty"`
	Seat     *Seating         `cbor:"63,keyasint,omitempty"`
	Choose   *wire.Founder    `cbor:"64,keyasint,omitempty"` // Give a founder's place to this disk, unless it is taken.

	Numbered bool `cbor:"62,keyasint,omitempty"` // It goes with one of the others. See Number.

	format1 *format1Op
	undated bool // Its release kept no Charge.Renewed, so a replica that began from one of its snapshots has none either.
}

// Caller is the run that an operation is for. Operations for any but an account's current
// epoch and run do nothing.
type Caller struct {
	_     struct{} `cbor:",toarray"`
	Node  unit.NodeID
	Epoch unit.Epoch
	Run   unit.RunID
	Pos   unit.Position // Its log is known to have got this far.
}

// Transfer raises a running total.
type Transfer struct {
	_      struct{} `cbor:",toarray"`
	Caller Caller
	Link   unit.LinkID
	Total  unit.Kbps
}

// Term is a horizon, given as a length from the leader's time.
type Term struct {
	_      struct{} `cbor:",toarray"`
	Now    unit.Time
	Length time.Duration
}

// Renew raises a horizon.
type Renew struct {
	_      struct{} `cbor:",toarray"`
	Caller Caller
	Term   Term
}

// CheckIn makes a run the account's current one, if the account is still as the edge saw it.
type CheckIn struct {
	Node    unit.NodeID
	Request wire.CheckIn
	Term    Term

	// Outlasts has a refounding's fence that stays last for the Term, since the edge has reservations which expire after it.
	Outlasts bool `cbor:",omitempty"`
}

// Reclaim ends a silent edge's epoch, if its horizon is still this one and has passed.
type Reclaim struct {
	Node    unit.NodeID
	Horizon unit.Time
	Now     unit.Time
}

// Lapse ends those of an edge's fences whose deadline has passed.
type Lapse struct {
	Node unit.NodeID
	Now  unit.Time
}

// Keeping names a run, and what its reservations need of each link.
type Keeping struct {
	Caller Caller
	Keep   []wire.Amount
}

// Attestation is an operator's word that nothing under some fences is in use, but for what the edge keeps.
type Attestation struct {
	Keeping
	Fences []unit.IncarnationID
}

// Closing is a closed run's Keeping. All that it keeps has expired by the end of the Term, unless that is zero.
type Closing struct {
	Keeping
	Term Term
}

// Forfeit frees all that is held for a dead edge, on an operator's word, if its epoch is still this one.
type Forfeit struct {
	Node  unit.NodeID
	Epoch unit.Epoch
}

// Adopt makes some of the changes that a plan means for the steward.
type Adopt struct {
	Plan    plan.Rank
	Links   []Setting
	Limits  []Limit       `cbor:",omitempty"` // Sorted by id.
	Dropped []unit.LinkID `cbor:",omitempty"` // These limits are gone. Sorted.
	More    bool          `cbor:",omitempty"` // The ledger has the plan only after a later operation.
	Term    Term          // At a refounding, the old ledger's reservations can last this long.
}

// Setting is a link as a plan has it.
type Setting struct {
	_        struct{} `cbor:",toarray"`
	Link     unit.LinkID
	Capacity unit.Kbps
	Awaited  []unit.NodeID // At a refounding, these edges may hold quota from the old ledger.
}

// Limit is a class's limit as a plan has it.
type Limit struct {
	_        struct{} `cbor:",toarray"`
	ID       unit.LinkID
	Of       unit.LinkID
	Capacity unit.Kbps
}

// Encode packs operations into a Raft entry.
func Encode(ops []Op) []byte { return append([]byte{format}, wire.Marshal(ops)...) }

// Decode unpacks a Raft entry.
func Decode(entry []byte) (ops []Op, err error) {
	switch {
	case len(entry) > 0 && (entry[0] == format || entry[0] == 2):
		err = wire.Unmarshal(entry[1:], &ops)
	case len(entry) > 0 && entry[0] == 1:
		ops, err = decodeFormat1(entry[1:])
	default:
		err = fmt.Errorf("ledger entry is not of formats 1 to %d", format)
	}
	if err != nil {
		return nil, err
	}
	// Decoding drops the fields that it does not know, and a replica that skipped one would differ from the others.
	if slices.Contains(ops, Op{}) {
		return nil, errors.New("ledger entry holds an operation that this release does not know; upgrade this node")
	}
	for i := range ops {
		ops[i].undated = entry[0] < 3
	}
	return ops, nil
}
