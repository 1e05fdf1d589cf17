package book

import (
	"math/bits"

	"headroom/internal/core/chunk"
)

// ref names a slot or a tombstone.
type ref uint32

const (
	nowhere ref = 0
	deadBit ref = 1 << 31
)

func liveRef(n uint32) ref   { return ref(n + 1) }
func deadRef(n uint32) ref   { return ref(n+1) | deadBit }
func (r ref) dead() bool     { return r&deadBit != 0 }
func (r ref) number() uint32 { return uint32(r&^deadBit) - 1 }

const (
	firstPageCells = 16
	fullPageCells  = 2048

	// maxSharing bounds the directory's entries for each page, which keys picked to
	// collide could otherwise drive up without end.
	maxSharing = 16
)

// cell holds 32 bits of a key's hash: the high ones pick the page, the low ones the place in it.
type cell struct {
	tag uint32
	ref ref
}

// page is a hash table with linear probing.
type page struct {
	cells []cell
	used  uint32
	depth uint8 // Its tags have this many high bits in common.
	early uint8 // It grows this many 32nds before it is three quarters full.
}

// stagger spreads the pages' limits out. Pages fill evenly, so with one limit they would all be at
// their slowest together, and then all split together.
const stagger = 9

// index finds refs by key, with extendible hashing: it grows by splitting one small page. It holds
// no keys, so a cell takes a third of the room that it would in a map[Key]ref.
type index struct {
	directory []uint32 // It gives a page's number for the high bits of a tag.
	pages     []page
	depth     uint8
	slab      chunk.Slab[cell]
	last      lookUp // A change nearly always follows a look at the same key. It is zero once it is out of date.
}

// lookUp is where a key's probe stopped, and what it found.
type lookUp struct {
	key   Key
	probe probe
	ref   ref
}

func newIndex() index {
	return index{directory: []uint32{0}, pages: []page{{cells: make([]cell, firstPageCells)}}}
}

// probe walks over the cells where a key may be. Any change to the index ends its use.
type probe struct {
	page *page
	tag  uint32
	at   uint32
}

func (x *index) probe(k Key) probe {
	tag := uint32((k[0] ^ bits.RotateLeft64(k[1], 32)) * 0x9e3779b97f4a7c15 >> 32)
	p := &x.pages[x.directory[tag>>(32-x.depth)]]
	return probe{page: p, tag: tag, at: tag & p.mask()}
}

func (p *page) mask() uint32 { return uint32(len(p.cells) - 1) }

// match stops at the next cell that has the key's tag or is empty.
func (p *probe) match() ref {
	for ; ; p.skip() {
		if c := p.page.cells[p.at]; c.ref == nowhere || c.tag == p.tag {
			return c.ref
		}
	}
}

func (p *probe) skip() { p.at = (p.at + 1) & p.page.mask() }

// remove empties the cell, and moves later ones back so that no probe stops short of them.
func (x *index) remove(p probe) {
	x.last = lookUp{}
	cells, mask, hole := p.page.cells, p.page.mask(), p.at
	for i := (hole + 1) & mask; cells[i].ref != nowhere; i = (i + 1) & mask {
		if (i-cells[i].tag)&mask >= (i-hole)&mask {
			cells[hole], hole = cells[i], i
		}
	}
	cells[hole] = cell{}
	p.page.used--
}

// set fills or overwrites the cell at which p stopped.
func (x *index) set(p probe, r ref) {
	x.last = lookUp{}
	c := &p.page.cells[p.at]
	if c.ref == nowhere {
		p.page.used++
	}
	*c = cell{p.tag, r}
	size := len(p.page.cells)
	if int(p.page.used) <= size*(24-int(p.page.early))/32 {
		return
	}
	lopsided := p.page.depth == x.depth && len(x.directory) >= maxSharing*len(x.pages)
	if size != fullPageCells || lopsided {
		p.page.widen()
	} else {
		x.split(p.tag)
	}
}

func (p *page) insert(c cell) {
	i := c.tag & p.mask()
	for p.cells[i].ref != nowhere {
		i = (i + 1) & p.mask()
	}
	p.cells[i] = c
	p.used++
}

func (p *page) widen() {
	old := p.cells
	p.cells, p.used = make([]cell, 2*len(old)), 0
	for _, c := range old {
		if c.ref != nowhere {
			p.insert(c)
		}
	}
}

// split divides the page that holds tag by one more bit.
func (x *index) split(tag uint32) {
	number := x.directory[tag>>(32-x.depth)]
	depth := x.pages[number].depth + 1
	if depth > x.depth {
		doubled := make([]uint32, 2*len(x.directory))
		for i := range doubled {
			doubled[i] = x.directory[i/2]
		}
		x.directory, x.depth = doubled, depth
	}
	added := uint32(len(x.pages))
	x.pages = append(x.pages, page{cells: x.slab.Take(fullPageCells), depth: depth, early: uint8(added % stagger)})
	span := uint32(1) << (x.depth - depth)
	first := (tag>>(32-depth) | 1) * span
	for i := range span {
		x.directory[first+i] = added
	}

	kept := &x.pages[number]
	old := [fullPageCells]cell(kept.cells)
	clear(kept.cells)
	kept.used, kept.depth = 0, depth
	for _, c := range &old {
		if c.ref != nowhere {
			x.pages[x.directory[c.tag>>(32-x.depth)]].insert(c)
		}
	}
}
