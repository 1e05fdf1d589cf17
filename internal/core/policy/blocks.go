package policy

import "headroom/internal/core/unit"

// This file shares a link out among several stewards, each of which runs an Allocator for a block of its edges.
// Every block gets free capacity in proportion to its edges, and is shown as much of the link. So each looks as full as the whole is.

// Demand is what one block needs of a link.
type Demand struct {
	Taken unit.Kbps `pb:"1" since:"6"` // It cannot give this up. It is negative if its edges have slack from other stewards.
	Lacks unit.Kbps `pb:"2" since:"6"` // Retries and wants wait for so much slack.
	Edges int       `pb:"3" since:"6"`

	Hinted unit.Kbps `pb:"6" since:"6"` // Hints ask for so much slack, once every block has what it lacks.

	// One of its edges has waited too long, as needs.go describes.
	HasSenior bool        `pb:"4" since:"6"`
	Senior    unit.NodeID `pb:"5" since:"6"`
}

// Portion is what one block is to have.
type Portion struct {
	Target   unit.Kbps   `pb:"1" since:"6"` // Its steward should hold so much of the link,
	Free     unit.Kbps   `pb:"2" since:"6"` // of which this much is not taken.
	Beyond   unit.Kbps   `pb:"3" since:"6"` // So much more is free in the other blocks.
	Capacity unit.Kbps   `pb:"4" since:"6"` // It judges its fill by this.
	Yields   bool        `pb:"5" since:"6"` // The link's senior is in another block,
	Senior   unit.NodeID `pb:"6" since:"6"` // and is this edge.
}

// Step is the least change that is worth a message and a commit at two stewards.
func (p Portion) Step() unit.Kbps { return max(p.Free/8, 1) }

// Demand sums up the edges that the allocator knows of.
func (a *Allocator) Demand() Demand {
	d := Demand{Taken: a.taken, Edges: a.live}
	if a.believed > a.link.free/2 { // The block can serve fewer by itself.
		d.Hinted = a.believed
	}
	for _, s := range a.queue {
		if !s.refused {
			d.Lacks += max(s.need, s.wanted+sane(s.signal.Least))
		}
	}
	d.Lacks = max(d.Lacks, a.needs)
	if a.senior != nil {
		d.HasSenior, d.Senior = true, a.senior.node
	}
	return d
}

// firstServed is the block of the senior, or else the one that has gathered most for what it lacks.
// So the oldest want is first on every link, as under one allocator. In a fixed order, wants that cross several links could each hold one for ever.
func firstServed(blocks []Demand, holdings []unit.Kbps) int {
	gathered := func(i int) unit.Kbps { return min(holdings[i]-blocks[i].Taken, blocks[i].Lacks) }
	first := 0
	for i, b := range blocks {
		if blocks[first].HasSenior {
			if b.HasSenior && b.Senior < blocks[first].Senior {
				first = i
			}
		} else if b.HasSenior || gathered(i) > gathered(first) {
			first = i
		}
	}
	return first
}

// Apportion shares a capacity out among blocks, which hold so much now. What they lack comes first.
func Apportion(capacity unit.Kbps, blocks []Demand, holdings []unit.Kbps) []Portion {
	free, edges := capacity, 0
	for _, b := range blocks {
		free, edges = free-b.Taken, edges+b.Edges
	}
	free = max(free, 0)
	portions, left := make([]Portion, len(blocks)), free
	first := firstServed(blocks, holdings)
	for turn := range blocks {
		i := (first + turn) % len(blocks)
		portions[i] = Portion{Free: min(blocks[i].Lacks, left)}
		if turn > 0 {
			portions[i].Yields, portions[i].Senior = blocks[first].HasSenior, blocks[first].Senior
		}
		left -= portions[i].Free
	}
	for i, b := range blocks {
		hinted := min(b.Hinted, left)
		portions[i].Free, left = portions[i].Free+hinted, left-hinted
	}
	near := true
	for i, b := range blocks {
		p, share := &portions[i], float64(b.Edges)/float64(max(edges, 1))
		p.Free, p.Capacity = p.Free+kbps(share*float64(left)), kbps(share*float64(capacity))
		has := holdings[i] - b.Taken
		near = near && has >= b.Lacks+b.Hinted && has > p.Free-p.Step() && (b.Edges > 0 || has == 0)
	}
	for i, b := range blocks {
		p := &portions[i]
		if near {
			p.Free = holdings[i] - b.Taken
		}
		p.Target, p.Beyond = b.Taken+p.Free, free-p.Free
	}
	return portions
}
