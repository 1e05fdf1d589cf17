package plan

import (
	"errors"
	"reflect"
	"slices"

	"headroom/internal/core/unit"
)

// Change is what differs between two versions of a plan. Its size does not depend on the fleet's.
type Change struct {
	From     Rank             `pb:"1"`
	To       Rank             `pb:"2"`
	Head     Plan             `pb:"3"` // The later version without its long lists, so that a field which is added later is covered too.
	Nodes    []Entry[Node]    `pb:"4"`
	Links    []Entry[Link]    `pb:"5"`
	Stewards []Entry[Steward] `pb:"6"`

	NewLimits bool         `pb:"7"` // Limits replaces the limits. Otherwise they stay.
	Limits    packedLimits `pb:"8"`

	KeepsInventory bool `pb:"60" since:"8"` // The inventory stays, so Head is without it.
	KeptDeeds      int  `pb:"61" since:"8"` // So many of the last deeds stay, and Head has only those that follow them.
}

// Entry is a new or altered element of a list.
type Entry[T any] struct {
	At    uint32 `pb:"1"`
	Value T      `pb:"2"`
}

// ChangeTo returns the change that makes next of p. Both must be whole, and next must follow p.
func (p *Plan) ChangeTo(next *Plan) Change {
	c := Change{
		From: p.Rank(), To: next.Rank(), Head: *next, NewLimits: !slices.Equal(p.Limits, next.Limits),
		Nodes: differing(p.Nodes, next.Nodes), Links: differing(p.Links, next.Links), Stewards: differing(p.Stewards, next.Stewards),
	}
	c.Head.Nodes, c.Head.Links, c.Head.Stewards, c.Head.Limits = nil, nil, nil, nil
	if c.NewLimits {
		c.Limits = pack(next.Limits)
	}
	if c.KeepsInventory = p.Inventory != nil && slices.Equal(p.Inventory, next.Inventory); c.KeepsInventory {
		c.Head.Inventory = nil
	}
	c.KeptDeeds = p.History.overlap(next.History)
	c.Head.History = next.History[c.KeptDeeds:]
	return c
}

// differing goes by the encodings, so that a command and a node find the same change although one has an empty list where the other has none.
func differing[T any](old, next []T) (entries []Entry[T]) {
	for i := range next {
		if i >= len(old) || !reflect.DeepEqual(&old[i], &next[i]) && !sameEncoding(&old[i], &next[i]) {
			entries = append(entries, Entry[T]{At: uint32(i), Value: next[i]})
		}
	}
	return entries
}

var errBadChange = errors.New("the change does not fit the plan")

// Apply returns the later version, which shares with p all that stays. It checks what Follows does, but
// only of what differs. If p is a node's outline, the result is too.
func (p *Plan) Apply(c *Change, self unit.NodeID) (*Plan, error) {
	next := c.Head
	nodes, nodesFit := patched(p.Nodes, c.Nodes)
	links, linksFit := patched(p.Links, c.Links)
	stewards, stewardsFit := patched(p.Stewards, c.Stewards)
	limits, limitsFit := c.Limits.unpack()
	next.Nodes, next.Links, next.Stewards, next.Limits = nodes, links, stewards, limits
	if !c.NewLimits {
		next.Limits = p.Limits
	}
	if c.KeepsInventory {
		next.Inventory = p.Inventory
	}
	next.History = slices.Concat(p.History.Last(c.KeptDeeds), next.History)
	if !nodesFit || !linksFit || !stewardsFit || !limitsFit || c.From != p.Rank() || c.To != next.Rank() {
		return nil, errBadChange
	}
	if err := next.followsIn(p, places(c.Nodes), places(c.Links)); err != nil {
		return nil, err
	}
	if p.Outline {
		next.trim(self, places(c.Nodes), places(c.Links))
	}
	return &next, nil
}

// patched copies a list only if it changes. It reports false for an entry that would leave a gap.
func patched[T any](old []T, entries []Entry[T]) ([]T, bool) {
	if len(entries) == 0 {
		return old, true
	}
	list := slices.Clone(old)
	for _, e := range entries {
		switch {
		case int(e.At) < len(list):
			list[e.At] = e.Value
		case int(e.At) == len(list):
			list = append(list, e.Value)
		default:
			return old, false
		}
	}
	return list, true
}

func places[T any](entries []Entry[T]) []int {
	at := make([]int, len(entries))
	for i := range entries {
		at[i] = int(entries[i].At)
	}
	return at
}

func everyPlace[T any](list []T) []int {
	at := make([]int, len(list))
	for i := range at {
		at[i] = i
	}
	return at
}

// OutlineFor returns the plan without what only stewards and operators' changes need: the inventory, the history, the other
// nodes' paths and detours, and who shares the links on which this node can hold nothing. That is most of a plan.
func (p *Plan) OutlineFor(self unit.NodeID) *Plan {
	outline := *p
	outline.Nodes, outline.Links = slices.Clone(p.Nodes), slices.Clone(p.Links)
	outline.trim(self, everyPlace(p.Nodes), everyPlace(p.Links))
	return &outline
}

// trim writes to the lists at these places, so they must not be shared yet.
func (p *Plan) trim(self unit.NodeID, nodes, links []int) {
	self = p.EdgeOf(self)
	p.Outline, p.Inventory, p.History, p.Detours = true, nil, nil, append([]Detour(nil), p.DetoursOf(self)...)
	for _, i := range nodes {
		if i != int(self) {
			p.Nodes[i].Paths = nil
		}
	}
	for _, i := range links {
		l := &p.Links[i]
		_, shares := slices.BinarySearch(l.Sharers, self)
		if !shares && !slices.Contains(l.Former, self) {
			l.Sharers, l.Former = nil, nil
		}
	}
}
