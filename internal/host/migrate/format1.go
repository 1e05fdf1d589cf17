package migrate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"headroom/internal/core/ledger"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file reads the ledgers of the first four releases, which had other kinds of fence.

type format1Snapshot struct {
	Applied uint64
	Plan    rank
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
		Mark     mark
		Open     bool
		Deadline deadline
		Totals   []total
	}
	Fences []struct {
		_        struct{} `cbor:",toarray"`
		Node     unit.NodeID
		Epoch    unit.Epoch
		Deadline deadline
		Totals   []total
	}
	Offers    []offer
	Forfeited []unit.NodeID
	Limits    []limit
	States    []linkState
	Stopwatch time.Duration
	Unowned   deadline // The fence for all of the Awaited ends then.
	Ordered   *order
}

// format1Name names a fence whose incarnation was not stored. It counts as older than any that was.
func format1Name(epoch unit.Epoch) unit.IncarnationID {
	return unit.FirstIncarnation(uint64(epoch) << 1)
}

func (s *snapshot) readFormat1(data []byte) error {
	var old format1Snapshot
	if err := cbor.Unmarshal(data, &old); err != nil {
		return err
	}
	*s = snapshot{
		Applied: old.Applied, Plan: old.Plan, Begun: old.Plan, Stopwatch: old.Stopwatch, Ordered: old.Ordered,
		Offers: old.Offers, Forfeited: old.Forfeited, States: old.States,
	}
	slices.SortFunc(s.Offers, func(a, b offer) int { return cmp.Compare(a.Caller.Node, b.Caller.Node) })
	for node, unknown := range s.takeLinks(&old) {
		s.Fences = append(s.Fences, fence{charge: charge{Node: node, Fence: true, Deadline: old.Unowned, Totals: unknown}, Name: wire.BeforeRefounding})
	}
	for _, a := range old.Accounts {
		s.Accounts = append(s.Accounts, account{charge: charge{Node: a.Node, Deadline: a.Deadline, Totals: a.Totals}, Epoch: a.Epoch, Mark: a.Mark, Open: a.Open})
	}
	for _, f := range old.Fences {
		var held []total
		for _, t := range f.Totals {
			if t.Granted > t.Returned {
				held = append(held, total{Link: t.Link, Granted: t.Granted - t.Returned})
			}
		}
		slices.SortFunc(held, func(a, b total) int { return cmp.Compare(a.Link, b.Link) })
		if len(held) > 0 {
			s.Fences = append(s.Fences, fence{charge: charge{Node: f.Node, Fence: true, Deadline: f.Deadline, Totals: held}, Name: format1Name(f.Epoch)})
		}
	}
	slices.SortStableFunc(s.Fences, func(a, b fence) int { return cmp.Compare(a.Node, b.Node) })
	return nil
}

// takeLinks returns the unknown amounts of each edge that a refounded steward awaited. One that a link awaits may be of any class.
func (s *snapshot) takeLinks(old *format1Snapshot) map[unit.NodeID][]total {
	linkOf, awaited, unknown := map[unit.LinkID]unit.LinkID{}, map[unit.LinkID][]unit.NodeID{}, map[unit.NodeID][]total{}
	for _, k := range old.Links {
		linkOf[k.ID], awaited[k.ID] = k.ID, k.Awaited
	}
	for _, m := range old.Limits {
		linkOf[m.ID] = m.Of
	}
	for _, k := range old.Links {
		of := linkOf[k.ID]
		s.Links = append(s.Links, linkBooks{ID: k.ID, Of: of, Capacity: k.Capacity, Quota: k.Quota, Fenced: k.Fenced, Unknown: len(awaited[of])})
		for _, node := range awaited[of] {
			unknown[node] = append(unknown[node], total{Link: k.ID, Granted: wire.Unknown})
		}
	}
	return unknown
}

// applyFormat1 takes an operation as a fact. A leader logged only what its ledger allowed, and edges have acted on it.
func (b books) applyFormat1(o op) {
	applied := b.Applied + 1
	switch today := o.today(); {
	case o.Grant != nil:
		if a := b.Current(today.Grant.Caller); a != nil {
			b.credit(a, needs{o.Grant.Link: o.Grant.Total - a.Total(o.Grant.Link).Granted})
		}
	case o.CheckIn != nil:
		b.checkInFormat1(today.CheckIn)
	case o.Adopt != nil:
		b.adoptFormat1(today.Adopt)
	case o.LapseAll != nil:
		for _, f := range slices.Clone(b.Fences) {
			b.Apply(ledger.Op{Lapse: &ledger.Lapse{Node: f.Node, Now: *o.LapseAll}})
		}
	case o.EndFences != nil:
		b.dropFences(func(f *ledger.Fence) bool { return f.Node == o.EndFences.Node && f.Name != wire.BeforeRefounding })
	case o.Unfence != nil:
		need, held := b.measure(recast[ledger.Keeping](*o.Unfence).Keep), needs{}
		for _, f := range b.FencesOf(o.Unfence.Caller.Node) {
			for _, t := range f.Totals {
				held[t.Link] = min(need[t.Link], held[t.Link]+t.Quota())
			}
		}
		b.keep(o.Unfence.Caller.Node, held)
	case o.Lift != nil:
		for _, k := range *o.Lift {
			b.keep(k.Caller.Node, b.measure(recast[ledger.Keeping](k).Keep))
		}
	default:
		b.Apply(today)
	}
	b.Applied = applied
}

func (b books) checkInFormat1(c *ledger.CheckIn) {
	held := b.measure(c.Request.Held(c.Term.Now))
	c.Request.Claims = nil
	for id, kbps := range held {
		if link := b.Link(id); link != nil { // An edge was given no more of a limit than of its link.
			kbps = min(kbps, held[link.Of])
			c.Request.Claims = append(c.Request.Claims, wire.Claim{Link: id, Used: kbps, Quota: kbps})
		}
	}
	before := len(b.FencesOf(c.Node))
	b.Apply(ledger.Op{CheckIn: c})
	if fences := b.FencesOf(c.Node); len(fences) > before {
		fences[before].Name = format1Name(c.Request.SeenEpoch)
	}
}

// adoptFormat1 takes a plan that lists every limit that stays.
func (b books) adoptFormat1(a *ledger.Adopt) {
	for _, limit := range b.Limits() {
		if _, stays := slices.BinarySearchFunc(a.Limits, limit.ID, func(m ledger.Limit, id unit.LinkID) int { return cmp.Compare(m.ID, id) }); !stays {
			a.Dropped = append(a.Dropped, limit.ID)
		}
	}
	b.Apply(ledger.Op{Adopt: a})
	for _, link := range b.Links {
		link.Lowered = false
	}
}

// keep replaces all of an edge's fences by some quota.
func (b books) keep(edge unit.NodeID, kept needs) {
	b.dropFences(func(f *ledger.Fence) bool { return f.Node == edge })
	b.credit(b.Account(edge), kept)
}

func (b books) dropFences(goes func(*ledger.Fence) bool) {
	for _, f := range b.Fences {
		if !goes(f) {
			continue
		}
		for _, t := range f.Totals {
			if link := b.Link(t.Link); t.Quota() == wire.Unknown {
				link.Unknown--
			} else {
				link.Fenced -= t.Quota()
			}
		}
	}
	b.Fences = slices.DeleteFunc(b.Fences, goes)
}

// credit raises an account by what it was given, whether or not today's rules would give that.
func (b books) credit(a *ledger.Account, given needs) {
	for _, id := range slices.Sorted(maps.Keys(given)) {
		link := b.Link(id)
		if link == nil || given[id] <= 0 {
			continue
		}
		i, found := slices.BinarySearchFunc(a.Totals, id, func(t ledger.Total, id unit.LinkID) int { return cmp.Compare(t.Link, id) })
		if !found {
			a.Totals = slices.Insert(a.Totals, i, ledger.Total{Link: id})
		}
		a.Totals[i].Granted += given[id]
		link.Quota += given[id]
	}
}
