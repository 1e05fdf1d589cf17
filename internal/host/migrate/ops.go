package migrate

import (
	"errors"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"headroom/internal/core/ledger"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Replicas took their snapshots at different entries. So replaying an entry must give exactly the ledger that converting
// a snapshot from after it would. Today's ledger does the work, since its rules at the base feature version never
// change, and this file makes up for the rules that were different.

// The first byte of a ledger's entry is its format.
const (
	firstFormat = 1
	datedFormat = 3 // From this one on, a renewal is dated.
)

// entry is the operations of one Raft entry.
type entry struct {
	format byte
	ops    []op
}

func decodeEntry(data []byte) (entry, error) {
	if len(data) == 0 || data[0] < firstFormat || data[0] > datedFormat {
		return entry{}, errors.New("a ledger's entry has an unknown format")
	}
	e := entry{format: data[0]}
	err := cbor.Unmarshal(data[1:], &e.ops)
	if err == nil && slices.Contains(e.ops, op{}) {
		err = errors.New("a ledger's entry holds an unknown operation")
	}
	return e, err
}

// translation returns operations of today that do just what the entry did, if there are such.
func (e entry) translation() (ops []ledger.Op, exact bool) {
	for _, o := range e.ops {
		_, promises := o.promisee()
		if e.format != datedFormat || o.Attest != nil || promises && !o.Numbered {
			return nil, false
		}
		ops = append(ops, o.today())
	}
	return ops, true
}

func (o op) today() ledger.Op {
	today := recast[ledger.Op](o)
	if today.Adopt != nil {
		today.Adopt.Features = firstFeatures
	}
	if c := today.CheckIn; c != nil { // An edge kept at least what it used, where today it keeps at most its quota.
		for i := range c.Request.Claims {
			claim := &c.Request.Claims[i]
			claim.Quota = max(claim.Quota, claim.Used)
		}
	}
	return today
}

func (o op) promisee() (edge unit.NodeID, promises bool) {
	switch {
	case o.Grant != nil:
		return o.Grant.Caller.Node, true
	case o.Renew != nil:
		return o.Renew.Caller.Node, true
	case o.CheckIn != nil:
		return o.CheckIn.Node, true
	}
	return 0, false
}

func (b books) replay(e entry) {
	for _, o := range e.ops {
		edge, promises := o.promisee()
		promised, renewed := b.Promises, unit.Time(0)
		if a := b.Account(edge); a != nil {
			renewed = a.Renewed
		}
		if !o.Numbered {
			b.Promises = slices.Clone(promised)
		}
		switch {
		case e.format == firstFormat:
			b.applyFormat1(o)
		case o.Attest != nil:
			b.attest(o.today().Attest)
		default:
			b.Apply(o.today())
		}
		if !o.Numbered {
			b.Promises = promised
		}
		if a := b.Account(edge); a != nil && promises && e.format < datedFormat {
			a.Renewed = renewed
		}
	}
}

// attest moved only what the edge kept from a fence into its account, where today all of the fence moves.
func (b books) attest(word *ledger.Attestation) {
	if b.Void || b.Current(word.Caller) == nil || b.OfferOf(word.Caller.Node) != nil {
		return
	}
	need := b.measure(word.Keep)
	for _, f := range slices.Backward(b.FencesOf(word.Caller.Node)) {
		if f.Name == wire.BeforeRefounding || !slices.Contains(word.Fences, f.Name) {
			continue
		}
		for i, t := range f.Totals {
			kept := min(t.Quota(), need[t.Link])
			f.Totals[i] = ledger.Total{Link: t.Link, Granted: kept}
			b.Link(t.Link).Fenced -= t.Quota() - kept
			need[t.Link] -= kept
		}
	}
	word.Keep = nil
	for link, kbps := range need {
		word.Keep = append(word.Keep, wire.Amount{Link: link, Kbps: kbps})
	}
	b.Apply(ledger.Op{Attest: word})
}

// needs is how much an edge needs of each link and limit.
type needs map[unit.LinkID]unit.Kbps

// measure reads an edge's list. A limit that it leaves out is needed as much as its link.
func (b books) measure(list []wire.Amount) needs {
	n := needs{}
	for _, a := range list {
		n[a.Link] = min(max(a.Kbps, 0), wire.MaxAmount)
	}
	for _, limit := range b.Limits() {
		if _, listed := n[limit.ID]; !listed && n[limit.Of] > 0 {
			n[limit.ID] = n[limit.Of]
		}
	}
	return n
}

type op struct {
	Grant    *transfer      `cbor:"1,keyasint" pb:"1"`
	Return   *transfer      `cbor:"2,keyasint" pb:"2"`
	Tick     *time.Duration `cbor:"3,keyasint" pb:"3"`
	Renew    *renew         `cbor:"4,keyasint" pb:"4"`
	CheckIn  *checkIn       `cbor:"5,keyasint" pb:"5"`
	Reclaim  *reclaim       `cbor:"6,keyasint" pb:"6"`
	Adopt    *adopt         `cbor:"9,keyasint" pb:"7"`
	Order    *order         `cbor:"10,keyasint" pb:"8"`
	Offer    *closing       `cbor:"12,keyasint" pb:"9"`
	Accept   *caller        `cbor:"13,keyasint" pb:"10"`
	Forfeit  *forfeit       `cbor:"14,keyasint" pb:"11"`
	SetState *linkState     `cbor:"20,keyasint" pb:"12"`
	Attest   *attestation   `cbor:"21,keyasint" pb:"13"`
	Keep     *caller        `cbor:"22,keyasint" pb:"14"`
	Lapse    *lapse         `cbor:"23,keyasint" pb:"15"`
	Bequeath *lastRun       `cbor:"40,keyasint" pb:"16"`
	Refute   *testimony     `cbor:"60,keyasint" pb:"17"`
	Disown   *disowning     `cbor:"61,keyasint" pb:"18"`
	Seat     *seating       `cbor:"63,keyasint" pb:"19"`
	Choose   *founder       `cbor:"64,keyasint" pb:"20"`

	Numbered bool `cbor:"62,keyasint" pb:"-"` // Without this, a promise got no number.

	// Only format 1 has these.
	LapseAll  *unit.Time `cbor:"7,keyasint" pb:"-"`
	EndFences *caller    `cbor:"8,keyasint" pb:"-"`
	Unfence   *keeping   `cbor:"11,keyasint" pb:"-"`
	Lift      *[]keeping `cbor:"15,keyasint" pb:"-"`
}

type caller struct {
	_     struct{}      `cbor:",toarray"`
	Node  unit.NodeID   `pb:"1"`
	Epoch unit.Epoch    `pb:"2"`
	Run   unit.RunID    `pb:"3"`
	Pos   unit.Position `pb:"4"`
}

type transfer struct {
	_      struct{}    `cbor:",toarray"`
	Caller caller      `pb:"1"`
	Link   unit.LinkID `pb:"2"`
	Total  unit.Kbps   `pb:"3"`
}

type term struct {
	_      struct{}      `cbor:",toarray"`
	Now    unit.Time     `pb:"1"`
	Length time.Duration `pb:"2"`
}

type renew struct {
	_      struct{} `cbor:",toarray"`
	Caller caller   `pb:"1"`
	Term   term     `pb:"2"`
}

type checkIn struct {
	Node     unit.NodeID `pb:"1"`
	Request  request     `pb:"2"`
	Term     term        `pb:"3"`
	Outlasts bool        `pb:"4"`
}

type request struct {
	Group      group         `pb:"1"`
	SeenEpoch  unit.Epoch    `pb:"2"`
	SeenMark   mark          `pb:"3"`
	Mark       mark          `pb:"4"`
	Claims     []claim       `pb:"5"`
	OldHorizon unit.Time     `pb:"6"`
	InDoubt    bool          `pb:"7"`
	Forfeited  bool          `pb:"8"`
	Until      unit.Time     `pb:"9"`
	Draining   []unit.LinkID `pb:"10"`
}

type claim struct {
	_     struct{}    `cbor:",toarray"`
	Link  unit.LinkID `pb:"1"`
	Used  unit.Kbps   `pb:"2"`
	Quota unit.Kbps   `pb:"3"`
}

type reclaim struct {
	Node    unit.NodeID `pb:"1"`
	Horizon unit.Time   `pb:"2"`
	Now     unit.Time   `pb:"3"`
}

type lapse struct {
	Node unit.NodeID `pb:"1"`
	Now  unit.Time   `pb:"2"`
}

type keeping struct {
	Caller caller   `pb:"1"`
	Keep   []amount `pb:"2"`
}

type attestation struct {
	keeping `pb:"1"`
	Fences  []unit.IncarnationID `pb:"2"`
}

type closing struct {
	keeping `pb:"1"`
	Term    term `pb:"2"`
}

type forfeit struct {
	Node  unit.NodeID `pb:"1"`
	Epoch unit.Epoch  `pb:"2"`
}

type adopt struct {
	Plan    rank          `pb:"1"`
	Links   []setting     `pb:"3"`
	Limits  []limit       `pb:"4"`
	Dropped []unit.LinkID `pb:"5"`
	More    bool          `pb:"6"`
	Term    term          `pb:"7"`
}

type setting struct {
	_        struct{}      `cbor:",toarray"`
	Link     unit.LinkID   `pb:"1"`
	Capacity unit.Kbps     `pb:"2"`
	Awaited  []unit.NodeID `pb:"3"`
}

type limit struct {
	_        struct{}    `cbor:",toarray"`
	ID       unit.LinkID `pb:"1"`
	Of       unit.LinkID `pb:"2"`
	Capacity unit.Kbps   `pb:"3"`
}

type testimony struct {
	Node    unit.NodeID `pb:"1"`
	Promise uint64      `pb:"2"`
}

type seating struct {
	Voters []unit.NodeID `pb:"1"`
	Lasts  time.Duration `pb:"2"`
}

type disowning struct {
	Node    unit.NodeID `pb:"1"`
	seating `pb:"2"`
}
