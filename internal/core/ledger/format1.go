package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file reads the snapshots and entries of format 1, and nothing else uses it.
//
// Replicas took their snapshots at different entries. So replaying an entry here must give exactly the
// ledger that converting a snapshot from after it would, whatever today's rules would make of it.

type format1Snapshot struct {
	Applied uint64
	Plan    plan.Rank
	Links   []struct {
		_                                struct{} `cbor:",toarray"`
		ID                               unit.LinkID
		Capacity, Quota, Fenced, Unowned unit.Kbps
		Awaited                          []unit.NodeID
	}
	Accounts []struct {
		_        struct{} `cbor:",toarray"`
		Node     unit.NodeID
		Epoch    unit.Epoch
		Mark     unit.Mark
		Open     bool
		Deadline Deadline
		Totals   []Total
	}
	Fences []struct {
		_        struct{} `cbor:",toarray"`
		Node     unit.NodeID
		Epoch    unit.Epoch
		Deadline Deadline
		Totals   []Total
	}
	Offers    []Offer
	Forfeited []unit.NodeID
	Limits    []Limit
	States    []wire.LinkState
	Stopwatch time.Duration
	Unowned   Deadline // The fence for all of the Awaited ends then.
	Ordered   *wire.Order
}

// format1Name names a fence whose incarnation was not stored. It counts as older than any that was.
func format1Name(epoch unit.Epoch) unit.IncarnationID { return lineage.Undated(uint64(epoch) << 1) }

func (l *Ledger) restoreFormat1(snapshot []byte) error {
	var old format1Snapshot
	if err := wire.Unmarshal(snapshot, &old); err != nil {
		return err
	}
	l.Applied, l.Plan, l.Begun, l.Stopwatch, l.Ordered = old.Applied, old.Plan, old.Plan, old.Stopwatch, old.Ordered
	l.Offers, l.Forfeited, l.States = old.Offers, old.Forfeited, old.States
	slices.SortFunc(l.Offers, func(a, b Offer) int { return cmp.Compare(a.Caller.Node, b.Caller.Node) })

	awaited, awaitedOn := map[unit.NodeID][]unit.LinkID{}, map[unit.LinkID][]unit.NodeID{}
	for _, m := range old.Limits {
		l.setCapacity(m.ID, m.Of, m.Capacity)
	}
	for _, k := range old.Links {
		link, _ := l.setCapacity(k.ID, k.ID, k.Capacity)
		link.Quota, awaitedOn[k.ID] = k.Quota, k.Awaited
		for _, node := range awaitedOn[link.Of] {
			awaited[node] = append(awaited[node], k.ID)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(awaited)) {
		l.fenceUnknown(node, awaited[node], old.Unowned)
	}
	for _, a := range old.Accounts {
		l.Accounts = append(l.Accounts, &Account{Charge: Charge{Node: a.Node, Deadline: a.Deadline, Totals: a.Totals}, Epoch: a.Epoch, Mark: a.Mark, Open: a.Open})
	}
	for _, f := range old.Fences {
		slices.SortFunc(f.Totals, func(a, b Total) int { return cmp.Compare(a.Link, b.Link) })
		l.addFence(format1Name(f.Epoch), &Charge{Node: f.Node, Deadline: f.Deadline, Totals: f.Totals})
	}
	return nil
}

// format1Op is an Op, with the four that format 2 does not have.
type format1Op struct {
	Op
	LapseAll  *unit.Time `cbor:"7,keyasint,omitempty"`
	EndFences *Caller    `cbor:"8,keyasint,omitempty"`
	Unfence   *Keeping   `cbor:"11,keyasint,omitempty"`
	Lift      *[]Keeping `cbor:"15,keyasint,omitempty"`
}

func decodeFormat1(body []byte) ([]Op, error) {
	var old []format1Op
	if err := wire.Unmarshal(body, &old); err != nil {
		return nil, err
	}
	ops := make([]Op, len(old))
	for i, op := range old {
		if op != (format1Op{}) {
			ops[i] = op.Op
			ops[i].format1 = &old[i]
		}
	}
	return ops, nil
}

// replay takes an operation as a fact. A leader logged only what its ledger allowed, and edges have acted on it.
func (l *Ledger) replay(op *format1Op) bool {
	switch {
	case op.Grant != nil:
		if a := l.Current(op.Grant.Caller); a != nil {
			l.credit(a, needs{op.Grant.Link: op.Grant.Total - a.Total(op.Grant.Link).Granted})
		}
	case op.CheckIn != nil:
		l.replayCheckIn(*op.CheckIn)
	case op.LapseAll != nil:
		for _, f := range slices.Clone(l.Fences) {
			l.lapse(Lapse{Node: f.Node, Now: *op.LapseAll})
		}
	case op.EndFences != nil:
		for _, f := range slices.Clone(l.FencesOf(op.EndFences.Node)) {
			if f.Name != wire.BeforeRefounding {
				l.dropFence(f, evidence{kind: attested})
			}
		}
	case op.Unfence != nil:
		need, held := l.measure(op.Unfence.Keep), needs{}
		for _, f := range l.FencesOf(op.Unfence.Caller.Node) {
			for _, t := range f.Totals {
				held[t.Link] = need.upTo(t.Link, held[t.Link]+t.Quota())
			}
		}
		l.replayKeep(op.Unfence.Caller, held)
	case op.Lift != nil:
		for _, k := range *op.Lift {
			l.replayKeep(k.Caller, l.measure(k.Keep))
		}
	case op.Adopt != nil:
		whole := *op.Adopt // It lists every limit that stays.
		for _, limit := range l.Limits() {
			if _, stays := slices.BinarySearchFunc(whole.Limits, limit.ID, func(m Limit, id unit.LinkID) int { return cmp.Compare(m.ID, id) }); !stays {
				whole.Dropped = append(whole.Dropped, limit.ID)
			}
		}
		l.adopt(&whole)
		for _, link := range l.Links {
			link.Lowered = false
		}
	default:
		l.perform(op.Op)
	}
	return true
}

func (l *Ledger) replayCheckIn(c CheckIn) {
	a := l.Account(c.Node)
	if a != nil && a.Mark.Incarnation != c.Request.Mark.Incarnation {
		l.fence(a, format1Name(a.Epoch))
		a.Mark.Incarnation = c.Request.Mark.Incarnation
		c.Request.SeenEpoch, c.Request.SeenMark = a.Epoch, a.Mark
	}
	// An edge was given no more of a limit than of its link.
	held := l.measure(c.Request.Held(c.Term.Now))
	c.Request.Claims = nil
	for id, kbps := range held {
		if link := l.Link(id); link != nil {
			c.Request.Claims = append(c.Request.Claims, wire.Claim{Link: id, Used: held.upTo(link.Of, kbps)})
		}
	}
	l.checkIn(&c)
}

func (l *Ledger) replayKeep(c Caller, kept needs) {
	l.dropFencesOf(c.Node)
	l.credit(l.Account(c.Node), kept)
}

// credit raises an account by what an earlier release gave it.
func (l *Ledger) credit(a *Account, given needs) {
	logged := Charge{Node: a.Node}
	for _, id := range slices.Sorted(maps.Keys(given)) {
		if l.Link(id) != nil {
			logged.Totals = append(logged.Totals, Total{Link: id, Granted: given[id]})
		}
	}
	l.raise(&a.Charge, logged.amounts(whole), a.Deadline, &logged)
}
