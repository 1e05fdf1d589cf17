package migrate

import (
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// books is a ledger of today that is being built from an earlier release's snapshot and entries.
type books struct{ *ledger.Ledger }

// restore reads a snapshot of format 1, 2 or 3. An empty one is that of a steward that has just been founded.
func restore(data []byte) (books, error) {
	if len(data) == 0 {
		return books{ledger.New()}, nil
	}
	var head struct{ Format int }
	if err := cbor.Unmarshal(data, &head); err != nil {
		return books{}, err
	}
	var s snapshot
	var err error
	switch head.Format {
	case 1:
		err = s.readFormat1(data)
	case 2, 3:
		err = s.read(data)
	default:
		err = fmt.Errorf("a ledger's snapshot has the unknown format %d", head.Format)
	}
	if err != nil {
		return books{}, err
	}
	if s.Begun.Version != 0 { // A ledger gets its feature version with its first plan.
		s.Features = firstFeatures
	}
	l, err := ledger.Restore(codec.Marshal(&s))
	return books{l}, err
}

func (s *snapshot) read(data []byte) error {
	if err := cbor.Unmarshal(data, s); err != nil {
		return err
	}
	if s.Doubt != nil {
		s.Doubts = []doubt{*s.Doubt}
	}
	for i, renewed := range s.Renewed {
		switch fence := i - len(s.Accounts); {
		case fence < 0:
			s.Accounts[i].Renewed = renewed
		case fence < len(s.Fences):
			s.Fences[fence].Renewed = renewed
		}
	}
	return nil
}

type snapshot struct {
	Features  plan.Features `pb:"1" cbor:"-"`
	Applied   uint64        `pb:"2"`
	Plan      rank          `pb:"3"`
	Begun     rank          `pb:"4"`
	Links     []linkBooks   `pb:"5"`
	Accounts  []account     `pb:"6"`
	Fences    []fence       `pb:"8"`
	Offers    []offer       `pb:"9"`
	Forfeited []unit.NodeID `pb:"10"`
	Bequests  []lastRun     `pb:"11"`
	States    []linkState   `pb:"12"`
	Stopwatch time.Duration `pb:"13"`
	Ordered   *order        `pb:"14"`
	Founders  []founder     `pb:"15"`
	Inherited inheritance   `pb:"16"`
	Promises  []uint64      `pb:"17"`
	Voters    []unit.NodeID `pb:"18"`
	Doubts    []doubt       `pb:"19"`
	Void      bool          `pb:"20"`

	Renewed []unit.Time `pb:"-"` // It has one for each account and then each fence, or none.
	Doubt   *doubt      `pb:"-"` // Some releases kept only this one.
}

type linkBooks struct {
	_        struct{}    `cbor:",toarray"`
	ID       unit.LinkID `pb:"1"`
	Of       unit.LinkID `pb:"2"`
	Capacity unit.Kbps   `pb:"3"`
	Quota    unit.Kbps   `pb:"4"`
	Fenced   unit.Kbps   `pb:"5"`
	Unknown  int         `pb:"6"`
	Lowered  bool        `pb:"7"`
}

type charge struct {
	Node     unit.NodeID `pb:"1"`
	Fence    bool        `pb:"2"`
	Deadline deadline    `pb:"3"`
	Totals   []total     `pb:"4"`
	Renewed  unit.Time   `pb:"5" cbor:"-"`
}

type deadline struct {
	_         struct{}      `cbor:",toarray"`
	Horizon   unit.Time     `pb:"1"`
	Stopwatch time.Duration `pb:"2"`
}

type total struct {
	_        struct{}    `cbor:",toarray"`
	Link     unit.LinkID `pb:"1"`
	Granted  unit.Kbps   `pb:"2"`
	Returned unit.Kbps   `pb:"3"`
}

type account struct {
	_      struct{} `cbor:",toarray"`
	charge `pb:"1"`
	Epoch  unit.Epoch `pb:"2"`
	Mark   mark       `pb:"3"`
	Open   bool       `pb:"4"`
}

type fence struct {
	_      struct{} `cbor:",toarray"`
	charge `pb:"1"`
	Name   unit.IncarnationID `pb:"2"`
}

type offer struct {
	closing  `pb:"1"`
	At       time.Duration `pb:"2"`
	Accepted bool          `pb:"3"`
}

type lastRun struct {
	_    struct{}    `cbor:",toarray"`
	Node unit.NodeID `pb:"1"`
	Mark mark        `pb:"2"`
}

type founder struct {
	_       struct{}       `cbor:",toarray"`
	Steward unit.StewardID `pb:"1"`
	Node    unit.NodeID    `pb:"2"`
	Disk    uint64         `pb:"3"`
}

type inheritance struct {
	States   []linkState `pb:"1"`
	Forfeits []lastRun   `pb:"2"`
	Runs     []lastRun   `pb:"3"`
}

type doubt struct {
	Believed []unit.NodeID `pb:"1"`
	Needed   int           `pb:"2"`
	Until    time.Duration `pb:"3"`
}

// order is a plan that the Arbiter committed, already in today's encoding.
type order struct {
	Rank  plan.Rank `pb:"1"`
	Whole []byte    `pb:"2"`
}

// UnmarshalCBOR reads the array of the later releases, or the bare plan of the first ones.
func (o *order) UnmarshalCBOR(data []byte) error {
	var parts struct {
		_             struct{} `cbor:",toarray"`
		Rank          rank
		Whole, Change []byte
	}
	if cbor.Unmarshal(data, &parts) != nil {
		parts.Whole = append([]byte{wholePlan}, data...)
	}
	p, err := replayPlan([]disk.Frame{{Data: parts.Whole}})
	if err == nil {
		*o = order{Rank: p.Rank(), Whole: (&wire.NewPlan{Plan: p}).Encoded()}
	}
	return err
}
