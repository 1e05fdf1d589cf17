package ledger

import (
	"errors"
	"fmt"
	"time"

	"headroom/internal/core/codec"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Op is one change to the ledger. Exactly one pointer is set.
type Op struct {
	Grant      *Transfer        `pb:"1"`
	Return     *Transfer        `pb:"2"`
	Tick       *time.Duration   `pb:"3"` // Set the stopwatch to this reading.
	Renew      *Renew           `pb:"4"`
	CheckIn    *CheckIn         `pb:"5"`
	Reclaim    *Reclaim         `pb:"6"`
	Adopt      *Adopt           `pb:"7"`
	Order      *wire.Order      `pb:"8"`  // Make this the next plan.
	Offer      *Closing         `pb:"9"`  // Note that this run has closed.
	Accept     *Caller          `pb:"10"` // Take the slack that this closed run offered.
	Forfeit    *Forfeit         `pb:"11"`
	SetState   *wire.LinkState  `pb:"12"`
	Attest     *Attestation     `pb:"13"`
	Keep       *Caller          `pb:"14"` // Make quota of what an Attestation left of a refounding's fence.
	Lapse      *Lapse           `pb:"15"`
	Bequeath   *lineage.LastRun `pb:"16"` // Pass an earlier generation's forfeit on to its edge.
	Refute     *Testimony       `pb:"17"` // Void the ledger if it lacks this promise.
	Disown     *Disowning       `pb:"18"`
	Seat       *Seating         `pb:"19"`
	Choose     *wire.Founder    `pb:"20"` // Give a founder's place to this disk, unless it is taken.
	TakeNumber *Numbering       `pb:"21"`
	List       *Listing         `pb:"22"`
	Restate    *Ledger          `pb:"23"` // Become this ledger. It stands for an entry of an earlier release, whose rules are gone.

	SetSecret *proof.Secret `pb:"24" since:"6"`

	Allow  *Transfer `pb:"80" since:"8"` // Raise a long allowance.
	Forgo  *Transfer `pb:"82" since:"8"` // Lower one.
	Shrink *Reclaim  `pb:"81" since:"8"` // Its Horizon is the short one.

	Pair *Pairing `pb:"210" since:"8"`
}

// Caller is the run that an operation is for. Operations for any but an account's current
// epoch and run do nothing.
type Caller struct {
	Node  unit.NodeID   `pb:"1"`
	Epoch unit.Epoch    `pb:"2"`
	Run   unit.RunID    `pb:"3"`
	Pos   unit.Position `pb:"4"` // Its log is known to have got this far.
}

// Transfer raises a running total.
type Transfer struct {
	Caller Caller      `pb:"1"`
	Link   unit.LinkID `pb:"2"`
	Total  unit.Kbps   `pb:"3"`
}

// Term is a horizon, given as a length from the leader's time.
type Term struct {
	Now    unit.Time     `pb:"1"`
	Length time.Duration `pb:"2"`

	Lease time.Duration `pb:"30" since:"8"` // See lease.go.
	Short time.Duration `pb:"80" since:"8"` // This is the length to the short horizon, or zero without short_ttl.
}

// Renew raises a horizon.
type Renew struct {
	Caller Caller `pb:"1"`
	Term   Term   `pb:"2"`
}

// CheckIn makes a run the account's current one, if the account is still as the edge saw it.
type CheckIn struct {
	Node    unit.NodeID  `pb:"1"`
	Request wire.CheckIn `pb:"2"`
	Term    Term         `pb:"3"`

	// Outlasts has a refounding's fence that stays last for the Term, since the edge has reservations which expire after it.
	Outlasts bool `pb:"4"`
}

// Reclaim ends a silent edge's epoch, if its horizon is still this one and has passed.
type Reclaim struct {
	Node    unit.NodeID `pb:"1"`
	Horizon unit.Time   `pb:"2"`
	Now     unit.Time   `pb:"3"`
}

// Lapse ends those of an edge's fences whose deadline has passed, and shrinks those whose short one has.
type Lapse struct {
	Node unit.NodeID `pb:"1"`
	Now  unit.Time   `pb:"2"`
}

// Keeping names a run, and what its reservations need of each link.
type Keeping struct {
	Caller Caller        `pb:"1"`
	Keep   []wire.Amount `pb:"2"`
}

// Attestation is an operator's word that nothing under some fences is in use, but for what the running edge has in its book.
type Attestation struct {
	Keeping `pb:"1"`
	Fences  []unit.IncarnationID `pb:"2"`
	Strays  []unit.LinkID        `pb:"3" since:"7"` // What the fences hold of these stays fenced.
}

// Closing is a closed run's Keeping. All that it keeps has expired by the end of the Term, unless that is zero.
type Closing struct {
	Keeping `pb:"1"`
	Term    Term `pb:"2"`
}

// Forfeit frees all that is held for a dead edge, on an operator's word, if its epoch is still this one.
type Forfeit struct {
	Node  unit.NodeID `pb:"1"`
	Epoch unit.Epoch  `pb:"2"`
	At    unit.Time   `pb:"3" since:"7"` // An earlier release's order may have none.

	In unit.Generation `pb:"4" since:"7"` // It is the ledger's own.
}

// Adopt makes some of the changes that a plan means for the steward.
type Adopt struct {
	Plan     plan.Rank     `pb:"1"`
	Features plan.Features `pb:"2"`
	Links    []Setting     `pb:"3"`
	Limits   []Limit       `pb:"4"` // Sorted by id.
	Dropped  []unit.LinkID `pb:"5"` // These limits are gone. Sorted.
	More     bool          `pb:"6"` // The ledger has the plan only after a later operation.
	Term     Term          `pb:"7"` // At a refounding, the old ledger's reservations can last this long.

	Debts []*Fence `pb:"8" since:"6"` // Old ledgers charged these to edges that no link awaits. They count from Term.Now.
}

// Setting is a link as a plan has it.
type Setting struct {
	Link     unit.LinkID   `pb:"1"`
	Capacity unit.Kbps     `pb:"2"`
	Awaited  []unit.NodeID `pb:"3"` // At a refounding, these edges may hold quota from the old ledger.
	Naming   Naming        `pb:"40" since:"7"`
}

// Limit is a class's limit as a plan has it.
type Limit struct {
	ID       unit.LinkID `pb:"1"`
	Of       unit.LinkID `pb:"2"`
	Capacity unit.Kbps   `pb:"3"`
}

type entry struct {
	Ops []Op `pb:"1"`
}

// Encode packs operations into a Raft entry.
func Encode(ops []Op) []byte { return codec.Marshal(&entry{ops}) }

// Decode unpacks a Raft entry. It fails unless this program can apply all of it, since a replica that skipped some would differ from the others.
func Decode(data []byte) ([]Op, error) {
	var e entry
	if err := codec.Unmarshal(data, &e); err != nil {
		return nil, fmt.Errorf("ledger entry: %w", err)
	}
	for i := range e.Ops {
		if err := e.Ops[i].check(); err != nil {
			return nil, fmt.Errorf("ledger entry: %w", err)
		}
	}
	return e.Ops, nil
}

// Needs returns the feature version that a replica must support to apply some operations.
func Needs(ops []Op) (f plan.Features) {
	for i := range ops {
		if adopt := ops[i].Adopt; adopt != nil {
			f = max(f, adopt.Features)
		}
	}
	return f
}

func (op *Op) check() error {
	switch {
	case *op == Op{}:
		return errors.New("an operation is empty")
	case op.Restate != nil:
		return op.Restate.Audit()
	}
	return nil
}
