package plan

import (
	"iter"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Prefixes is a sorted list of IP prefixes. Every node has those of the whole fleet, so they are
// packed: one takes 6 or 18 bytes and no pointer, where a netip.Prefix takes 32 and has one.
type Prefixes []byte

// PackPrefixes packs a list that is in any order.
func PackPrefixes(list ...netip.Prefix) (packed Prefixes) {
	for _, p := range slices.SortedFunc(slices.Values(list), netip.Prefix.Compare) {
		item, _ := p.MarshalBinary() // It never fails.
		packed = protowire.AppendBytes(packed, item)
	}
	return packed
}

// All yields the prefixes, as far as they are well formed.
func (packed Prefixes) All() iter.Seq[netip.Prefix] {
	return func(yield func(netip.Prefix) bool) {
		for rest := packed; len(rest) > 0; {
			var p netip.Prefix
			item, size := protowire.ConsumeBytes(rest)
			if err := p.UnmarshalBinary(item); err != nil || !p.IsValid() || !yield(p) {
				return
			}
			rest = rest[size:]
		}
	}
}
