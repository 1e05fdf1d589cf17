package book

import (
	"github.com/zeebo/xxh3"

	"headroom/internal/core/chunk"
)

// owners lists each owner's slots from the highest down, as a scan meets them. So a search takes no longer in a larger
// table, and its cursor stays good whatever ends meanwhile.
//
// Each list is a treap: a search tree by slot, in which a node outranks all below it. The ranks are hashes,
// which keeps the tree shallow at no cost in memory.
type owners struct {
	roots map[ownerHash]ref
	nodes chunk.Array[branches] // They reach as far as entries have had owners.
}

// ownerHash stands for an owner. Two that have the same one share a list.
type ownerHash uint32

func hashOwner(name []byte) ownerHash { return ownerHash(xxh3.Hash(name)) }

type branches struct{ lower, higher ref }

// rank scatters slots that follow each other at any stride. No two have the same.
func (r ref) rank() uint32 {
	const odd = 0x9e3779b1
	x := uint32(r) * odd
	x = (x ^ x>>16) * odd
	return (x ^ x>>15) * odd
}

func (o *owners) at(r ref) *branches { return o.nodes.At(r.number()) }

// towards returns the branch of a node on which another belongs.
func (o *owners) towards(node, other ref) *ref {
	if other < node {
		return &o.at(node).lower
	}
	return &o.at(node).higher
}

func (o *owners) add(of ownerHash, slot uint32) {
	o.nodes.Extend(slot + 1)
	added, root := liveRef(slot), o.roots[of]
	place := &root
	for *place != nowhere && place.rank() > added.rank() {
		place = o.towards(*place, added)
	}
	// What hung in that place is parted between the new node's branches.
	lower, higher := &o.at(added).lower, &o.at(added).higher
	for rest := *place; rest != nowhere; {
		next := o.towards(rest, added)
		if rest < added {
			*lower, lower = rest, next
		} else {
			*higher, higher = rest, next
		}
		rest = *next
	}
	*place, *lower, *higher = added, nowhere, nowhere
	o.roots[of] = root
}

func (o *owners) remove(of ownerHash, slot uint32) {
	removed, root := liveRef(slot), o.roots[of]
	place := &root
	for *place != removed {
		place = o.towards(*place, removed)
	}
	// Its branches are joined in its place.
	lower, higher := o.at(removed).lower, o.at(removed).higher
	for lower != nowhere && higher != nowhere {
		if lower.rank() > higher.rank() {
			*place, place = lower, &o.at(lower).higher
			lower = *place
		} else {
			*place, place = higher, &o.at(higher).lower
			higher = *place
		}
	}
	*place = max(lower, higher) // One of them is nowhere.
	if o.roots[of] = root; root == nowhere {
		delete(o.roots, of)
	}
}

// below returns an owner's highest slot among so many, or nowhere.
func (o *owners) below(of ownerHash, slots uint32) (found ref) {
	for node := o.roots[of]; node != nowhere; {
		if node.number() < slots {
			found, node = node, o.at(node).higher
		} else {
			node = o.at(node).lower
		}
	}
	return found
}
