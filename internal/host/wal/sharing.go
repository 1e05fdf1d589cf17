package wal

import (
	"sync"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// The edge's log and the copies of other edges' logs share a disk. Each has room set aside: twice the plan's size for a
// copy, or a part of a disk that has not that much. A copy's part is twice the edge's, since a refill needs room for
// two logs, and other nodes' disks are likely to be like this one. A log may also use what is set aside for nobody.

// Layout is what the plan says of this disk, and of the copies on it.
type Layout struct {
	Owners   []unit.NodeID // The node is to keep copies for these. Any other copy is a former one, and keeps no spares.
	CopySize int

	// TrustsSync leaves out the journal's second sync, which is there for a drive that drops the first. See plan.Node.TrustSync.
	TrustsSync bool
}

// SetLayout has the logs share the disk by a new plan. It never waits for the disk, and drops no frame.
func (s *Store) SetLayout(l Layout) {
	s.shared.mu.Lock()
	s.shared.layout = &l
	s.shared.mu.Unlock()
	s.shared.tell(nil)
	s.committer.journal.trustsSync.Store(l.TrustsSync)
}

// A copy's room holds at least so many of its segments, since a trim frees only whole ones.
const segmentsInRoom = 40

// onDisk is the most that a log of so many bytes takes, with its pieces' headers and the unused parts of its first and last segments.
func onDisk(bytes int) int { return bytes + bytes/4 + 6*minSegment }

// sharedDisk has the pools of those logs.
type sharedDisk struct {
	mu       sync.Mutex
	pools    map[disk.LogID]*pool
	replicas []*pool // These take what they need, and the others leave it to them.
	layout   *Layout // It is nil until the plan is known.

	allotting sync.Mutex
	making    int // Segments of so many bytes are being made, and may not have taken their space yet.
}

// allot says how large a new segment of a pool may be, and keeps that space from the others until done is called.
func (d *sharedDisk) allot(p *pool, size int) (allowed int, done func(), err error) {
	if d == nil {
		return size, func() {}, nil
	}
	d.allotting.Lock()
	defer d.allotting.Unlock()
	if allowed, err = p.affordable(size, d.making); err != nil {
		return 0, nil, err
	}
	d.making += allowed
	return allowed, func() {
		d.allotting.Lock()
		defer d.allotting.Unlock()
		d.making -= allowed
	}, nil
}

func (d *sharedDisk) join(id disk.LogID, p *pool) {
	p.shared, p.tenant, p.isCopy = d, tenantOf(id), isCopy(id)
	d.mu.Lock()
	d.pools[id] = p
	d.mu.Unlock()
	o := p.survey()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.outlook = o
}

func (d *sharedDisk) leaveRoomFor(replica *pool) {
	d.mu.Lock()
	d.replicas = append(d.replicas, replica)
	d.mu.Unlock()
	d.tell(nil)
}

// tell has the other pools look at the disk again.
func (d *sharedDisk) tell(from *pool) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range d.pools {
		if p != from {
			p.wake.raise()
		}
	}
}

func isCopy(id disk.LogID) bool { return id.Kind == disk.Backup || id.Kind == disk.SecondBackup }

// tenant is who has room set aside: the edge's log, or both logs of a copy.
type tenant struct {
	isCopy bool
	owner  unit.NodeID
}

func (t tenant) logs() int {
	if t.isCopy {
		return 2
	}
	return 1
}

func tenantOf(id disk.LogID) tenant { return tenant{isCopy(id), unit.NodeID(id.N)} }

// outlook is what a pool found when it last looked at the disk.
type outlook struct {
	free    int // It could take so many more bytes.
	claimed int // So many of those are set aside for others.
	most    int // It is to own no more than this, unless it needs to.
	segment int // It makes no larger segment.
}

// outlookOf judges a disk with so many bytes free for one of the pools.
func (d *sharedDisk) outlookOf(p *pool, free int) outlook {
	o := outlook{free: free - leftToOthers, most: unlimited, segment: maxSegment}
	if d == nil {
		return o
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range d.replicas {
		r.mu.Lock()
		if r.peak == 0 {
			o.free -= max(replicaRoom-r.owned(), 0)
		}
		r.mu.Unlock()
	}
	if d.layout == nil {
		return o
	}
	owned := d.owned()
	own, listed := owned[p.tenant]
	whole := o.free
	for _, bytes := range owned {
		whole += bytes
	}
	part := whole / (2*len(owned) - 1)
	roomOf := func(t tenant) int { return min(2*onDisk(d.layout.CopySize), t.logs()*part) }
	room, lacked := roomOf(p.tenant), 0
	delete(owned, p.tenant)
	for t, bytes := range owned {
		lacked += max(roomOf(t)-bytes, 0)
	}
	if p.isCopy {
		o.segment = max(room/segmentsInRoom, 2*minSegment)
	}
	switch {
	case !listed: // It is not going to grow, but must be able to save a seal.
		o.most = 0
		return o
	case free < minSegment: // Something else has filled the disk, and would take whatever was freed.
	case lacked > max(o.free, 0):
		o.most = max(room, own-(lacked-o.free))
	}
	o.most = min(o.most, d.leftByTwin(p, own+max(o.free-lacked, room-own, 0)))
	// One log may have written more than its room, so that the rest do not all fit. If each put the others first, none would go on.
	o.claimed = max(min(lacked, o.free-max(room-own, 0)), 0)
	return o
}

// owned returns how many bytes each tenant has that the layout lists, and the edge.
func (d *sharedDisk) owned() map[tenant]int {
	owned := map[tenant]int{{}: 0}
	for _, owner := range d.layout.Owners {
		owned[tenant{true, owner}] = 0
	}
	for _, p := range d.pools {
		if _, listed := owned[p.tenant]; listed {
			p.mu.Lock()
			owned[p.tenant] += p.owned()
			p.mu.Unlock()
		}
	}
	return owned
}

// leftByTwin returns how many of the bytes that a copy may have are not needed by its other log.
func (d *sharedDisk) leftByTwin(p *pool, bytes int) int {
	for _, twin := range d.pools {
		if twin.tenant == p.tenant && twin != p {
			twin.mu.Lock()
			defer twin.mu.Unlock()
			return bytes - twin.need() - 2*minSegment
		}
	}
	return unlimited
}
