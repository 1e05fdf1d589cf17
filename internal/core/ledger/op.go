package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Op is one change to the ledger. Exactly one field is set.
type Op struct {
	Grant     *Transfer       `cbor:"1,keyasint,omitempty"`
	Return    *Transfer       `cbor:"2,keyasint,omitempty"`
	Tick      *time.Duration  `cbor:"3,keyasint,omitempty"` // Set the stopwatch to this reading.
	Renew     *Renew          `cbor:"4,keyasint,omitempty"`
	CheckIn   *CheckIn        `cbor:"5,keyasint,omitempty"`
	Reclaim   *Reclaim        `cbor:"6,keyasint,omitempty"`
	Lapse     *unit.Time      `cbor:"7,keyasint,omitempty"` // End the fences that are due at this time.
	EndFences *Caller         `cbor:"8,keyasint,omitempty"` // Only the logs of earlier releases hold this. It keeps nothing.
	Adopt     *Adopt          `cbor:"9,keyasint,omitempty"`
	Order     *plan.Plan      `cbor:"10,keyasint,omitempty"` // Make this the next plan.
	Unfence   *Keeping        `cbor:"11,keyasint,omitempty"` // End this edge's fences on an operator's word.
	Offer     *Closing        `cbor:"12,keyasint,omitempty"` // Note that this run has closed.
	Accept    *Caller         `cbor:"13,keyasint,omitempty"` // Take the slack that this closed run offered.
	Forfeit   *Forfeit        `cbor:"14,keyasint,omitempty"`
	Lift      *[]Keeping      `cbor:"15,keyasint,omitempty"` // End a refounded steward's fence on the word of every edge that it awaits.
	SetState  *wire.LinkState `cbor:"20,keyasint,omitempty"`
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
}

// Reclaim ends a silent edge's epoch, if its horizon is still this one and has passed.
type Reclaim struct {
	Node    unit.NodeID
	Horizon unit.Time
	Now     unit.Time
}

// Keeping names a run, and what its reservations need of each link.
type Keeping struct {
	Caller Caller
	Keep   []wire.Amount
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

// Adopt takes over the steward's part of a plan.
type Adopt struct {
	Plan   plan.Rank
	Links  []Setting
	Limits []Limit `cbor:",omitempty"` // They are sorted by id.
	Term   Term    // At a refounding, the old ledger's reservations can last this long.
}

// Setting is a link as a plan has it.
type Setting struct {
	_        struct{} `cbor:",toarray"`
	Link     unit.LinkID
	Capacity unit.Kbps
	Awaited  []unit.NodeID // At a refounding, these edges may hold quota from the old ledger.
}

// Encode packs operations into a Raft entry.
func Encode(ops []Op) []byte { return append([]byte{format}, wire.Marshal(ops)...) }

// Decode unpacks a Raft entry.
func Decode(entry []byte) (ops []Op, err error) {
	if len(entry) == 0 || entry[0] != format {
		return nil, fmt.Errorf("ledger entry is not of format %d", format)
	}
	if err := wire.Unmarshal(entry[1:], &ops); err != nil {
		return nil, err
	}
	// Decoding drops the fields that it does not know, and a replica that skipped one would differ from the others.
	if slices.Contains(ops, Op{}) {
		return nil, errors.New("ledger entry holds an operation that this release does not know; upgrade this node")
	}
	return ops, nil
}
