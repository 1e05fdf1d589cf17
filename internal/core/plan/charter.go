package plan

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"headroom/internal/core/codec"
)

// A plan's charter is the part that only an operator may change. That is every field which this file does not blank,
// so a new field belongs to the operator unless it is named here. See journal/signed-plans.md.

// Hash is a SHA-256.
type Hash [sha256.Size]byte

func hashOf(v any) Hash { return sha256.Sum256(codec.Marshal(v)) }

// unannotated leaves out the seal, and the notes that the node which commits a plan adds to it. No decision rests on those.
func (p *Plan) unannotated() *Plan {
	bare := *p
	bare.Seal, bare.Author, bare.History = Seal{}, "", nil
	return &bare
}

// headOfCharter is the charter without its long lists.
func (p *Plan) headOfCharter() *Plan {
	h := p.unannotated()
	h.Nodes, h.Links, h.Stewards, h.Limits, h.Outline = nil, nil, nil, nil, false
	h.Version, h.Arrears, h.MachinesOnly = 0, nil, false // keepsItsBounds bounds the first and the last.
	h.Reach = max(h.Reach, h.MaxTTL+h.Lease)             // The next version has this, whoever makes it.
	if p.SettlesDetours() {
		h.Detours = nil
	}
	if p.HasInventory() {
		h.Outages, h.RoutedAt, h.LimitsMade = nil, 1, 0
	}
	return h
}

// unroutedNode is what the charter has of a node if the cluster works out the paths.
func unroutedNode(n Node) Node {
	n.Paths = nil
	return n
}

// unroutedLink is the same for a link.
func unroutedLink(l Link) Link {
	l.Out, l.Sharers, l.Former, l.Forecasts = false, nil, nil, nil
	if l.Capacity >= 0 && l.Lineup >= 0 {
		l.Capacity, l.Lineup = l.Capacity+l.Lineup, 0
	}
	return l
}

// charter hashes the charter of a whole plan.
func (p *Plan) charter() Hash {
	c := p.headOfCharter()
	c.Nodes, c.Links, c.Stewards, c.Limits = p.Nodes, p.Links, p.Stewards, p.Limits
	if p.HasInventory() {
		c.Nodes, c.Links, c.Limits = mapped(p.Nodes, unroutedNode), mapped(p.Links, unroutedLink), nil
	}
	return hashOf(c)
}

func mapped[T any](list []T, f func(T) T) []T {
	out := make([]T, len(list))
	for i := range list {
		out[i] = f(list[i])
	}
	return out
}

// keepsCharter reports whether a change leaves the plan's charter as it is. An outline can tell too.
func (p *Plan) keepsCharter(c *Change) bool {
	was := p.headOfCharter()
	was.Inventory = nil // A change leaves it out if it stays.
	if !sameEncoding(was, c.Head.headOfCharter()) || c.KeepsInventory != p.HasInventory() || len(c.Stewards) > 0 {
		return false
	}
	if !p.HasInventory() {
		return len(c.Nodes) == 0 && len(c.Links) == 0 && !c.NewLimits
	}
	return onlyReroute(p.Nodes, c.Nodes, unroutedNode) && onlyReroute(p.Links, c.Links, unroutedLink)
}

func onlyReroute[T any](old []T, entries []Entry[T], unrouted func(T) T) bool {
	return !slices.ContainsFunc(entries, func(e Entry[T]) bool {
		return int(e.At) >= len(old) || !sameEncoding(new(unrouted(old[e.At])), new(unrouted(e.Value)))
	})
}

func sameEncoding[T any](a, b *T) bool { return bytes.Equal(codec.Marshal(a), codec.Marshal(b)) }

// Hash covers all of a change but what the node that commits it adds.
func (c *Change) Hash() Hash {
	bare := *c
	bare.Head, bare.To, bare.KeptDeeds = *c.Head.unannotated(), Rank{}, 0 // Apply checks To against the head.
	bare.Head.Arrears = nil
	return hashOf(&bare)
}
