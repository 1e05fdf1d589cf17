package wal

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
)

// The edge's log and the copies of other edges' logs share a disk, and each must write before it frees anything.
// So each has a claim to the room that it is likely to need, or to an equal part if the disk has not that much.
// No log takes another's claim for spares, and those beyond a claim are given up to a log that cannot go on.
// What a log has written cannot be taken back, so half of an equal part is kept for each, however quiet it is.
// A former copy is not going to grow, so it has no claim and keeps no spares.

// claimTimes is how many times its present length a log is likely to need. It may just have been compacted.
const claimTimes = 4

// An edge plans as if its disk were smaller by one part in copiesMargin. A copy is longer than its log and cannot
// wait for a compaction, so those on disks of the same size would otherwise stop.
const copiesMargin = 4

// An equal part holds at least so many of a copy's segments. A trim frees only whole ones, and a copy that has
// missed frames needs all of its part, for a new base beside the two that it may have.
const segmentsPerPart = 40

// An allowance is ample if it is this much more than twice the log's claim. An edge's next compaction may add all of its events.
const ampleMargin = 3 * call.KeptEventBytes

// neighbours are the pools of those logs.
type neighbours struct {
	mu     sync.Mutex
	pools  map[disk.LogID]*pool
	layout *Layout // No copy counts as former until this is known.

	allotting sync.Mutex
	making    int // Segments of so many bytes are being made, and may not have taken their space yet.
}

// allot says how large a new segment of a pool may be, and keeps that space from the others until done is called.
func (n *neighbours) allot(p *pool, size int) (allowed int, done func(), err error) {
	if n == nil {
		return size, func() {}, nil
	}
	n.allotting.Lock()
	defer n.allotting.Unlock()
	if allowed, err = p.affordable(size, n.making); err != nil {
		return 0, nil, err
	}
	n.making += allowed
	return allowed, func() {
		n.allotting.Lock()
		defer n.allotting.Unlock()
		n.making -= allowed
	}, nil
}

func (n *neighbours) join(id disk.LogID, p *pool) {
	p.neighbours, p.leaves, p.isCopy = n, leftToOthers, id.Kind == disk.Backup
	n.mu.Lock()
	n.pools[id] = p
	n.mu.Unlock()
	o := p.survey()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.outlook = o
}

func (n *neighbours) find(id disk.LogID) *pool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.pools[id]
}

func (n *neighbours) all() []*pool {
	if n == nil {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Values(n.pools))
}

// tell has the other pools look at the disk again.
func (n *neighbours) tell(from *pool) {
	for _, p := range n.all() {
		if p != from {
			p.wake.raise()
		}
	}
}

// outlook is what a pool found when it last looked at the disk.
type outlook struct {
	free    int // It could take so many more bytes.
	claimed int // Other logs have a claim to so many of those.
	kept    int // So many of the claimed bytes are not even for a copy that waits.
	most    int // It is to own no more than this beyond its needs, while another log cannot go on.
	segment int // A copy makes no larger segment.

	allowance int // It is as in disk.Space.
}

// holding is what one pool has and wants.
type holding struct {
	pool            *pool
	owned, claim    int
	starved, former bool
}

func (p *pool) holding(former bool) holding {
	p.mu.Lock()
	defer p.mu.Unlock()
	return holding{p, p.owned(), max(claimTimes*p.used, p.goal()), p.starved(), former}
}

// lacks is how many more bytes the pool must take to own so many.
func (h holding) lacks(bytes int) int { return max(bytes-h.owned, 0) }

func (n *neighbours) holdings() (holdings []holding) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for id, p := range n.pools {
		holdings = append(holdings, p.holding(n.layout.omits(id)))
	}
	return holdings
}

// leastOf is what is kept for each of so many logs.
func leastOf(room, logs int) int { return room / max(2*logs, 1) }

// divide raises the smallest claims to the least that is kept for a log, and cuts the largest down to equal parts, so that all fit.
func divide(holdings []holding, room int) {
	least := leastOf(room, len(holdings))
	slices.SortFunc(holdings, func(a, b holding) int { return cmp.Compare(a.claim, b.claim) })
	for i := range holdings {
		h := &holdings[i]
		h.claim = min(max(h.claim, least), room/(len(holdings)-i))
		room -= h.claim
	}
}

// outlookOf judges a disk with so many bytes free for one of the pools.
func (n *neighbours) outlookOf(p *pool, free int) outlook {
	o := outlook{free: free - p.leaves, most: unlimited}
	if n == nil {
		return o
	}
	holdings := n.holdings()
	// The logs leave some of the disk. If that is gone too, what they freed would go to the writer that took it, or to root's blocks.
	yields := free >= minSegment && slices.ContainsFunc(holdings, func(h holding) bool { return h.starved && h.pool != p })
	holdings = slices.DeleteFunc(holdings, func(h holding) bool { return h.former })
	room := o.free
	for _, h := range holdings {
		room += h.owned
	}
	if !p.isCopy && len(holdings) > 1 {
		o.claimed = max(room, 0) / copiesMargin
	}
	divide(holdings, room-o.claimed)
	least := leastOf(room, len(holdings))
	o.segment = max(2*least/segmentsPerPart, 2*minSegment)
	var own holding
	allowance := room
	for _, h := range holdings {
		if h.pool == p {
			own = h
			continue
		}
		allowance -= h.claim
		o.claimed += h.lacks(h.claim)
		o.kept += h.lacks(least)
	}
	if own.pool == nil { // It is a former copy.
		o.most = 0
		return o
	}
	if allowance < 2*p.holding(false).claim+ampleMargin {
		o.allowance = max(allowance, 1)
	}
	if yields {
		o.most = own.claim
	}
	// Another log may have written more than its claim, so that the rest do not all fit. If each put the others first, none would go on.
	o.kept = max(min(o.kept, o.free-own.lacks(least)), 0)
	o.claimed = max(min(o.claimed, o.free-own.lacks(own.claim)), o.kept)
	return o
}
