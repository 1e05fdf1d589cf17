// Package shelf keeps the volumes of older events on a node's disk: its own edge's, and those of the edges that it backs up.
//
// A volume never changes, and says itself which events it has. So no log lists the volumes, and no start reads them.
// An edge and its backups each fetch what the other has. See journal/events-on-disk.md.
package shelf

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// MaxBytes bounds a volume.
const MaxBytes = 1 << 20

// MaxFlooderBytes bounds a volume's list of flooders, so that its label fits what a start is given.
const MaxFlooderBytes = disk.VolumeHead - 156

const (
	maxUnsaved = 4               // So many volumes of one edge may wait for the disk.
	maxOpen    = 6               // So many stay in memory after they were written or read,
	openFor    = 5 * time.Second // for so long after their last use.
	tidyPeriod = time.Second
)

// Config is what a shelf works with.
type Config struct {
	Self    unit.NodeID // A standby's shelf goes by its edge's id.
	Machine unit.NodeID // This is the standby, or else zero.
	Plan    *plan.Plan
	Env     env.Env
	Space   func() disk.Space // It says what the edge's log has of the disk. Nil means no limit.

	LogWants func() int                   // It says how much of the unused space that log must have ready.
	HasCopy  func(owner unit.NodeID) bool // It reports whether the node has a copy of an edge's log.

	Key func() (_ *wire.LogKey, known bool) // It returns the edge's, if that has one. Nil means that it has none.
}

// Shelf is a node's volumes.
type Shelf struct {
	c   Config
	now unit.Mono

	rows     []*row
	slots    uint32 // So many have been used.
	vacant   []uint32
	unread   []*unreadSlot
	unsaved  map[uint32]int // So many writes of each slot are not yet synced.
	syncedAt unit.Mono
	keySlot  place // It has no Key until one is kept.

	buffers     buffers
	open        []*opened // The least recently used comes first.
	reading     []place
	tidyAt      unit.Mono
	expectUntil unit.Mono // The edge waits this long to hear what its backups have.
	parting     parting
	standingBy  bool    // The node does not run its edge, and leaves the backups to the machine that does.
	entrusted   *opened // The disk has no room for this volume of the edge's.
	takenBy     unit.Mono
	keptFrom    func() uint64 // It is nil until the edge's log is open.
}

// row is the volumes of one edge.
type row struct {
	owner    unit.NodeID
	volumes  []wire.Volume // The oldest comes first.
	held     map[beginning]place
	bytes    int
	surplus  int     // So many of those bytes are in surplus volumes.
	saving   []place // These are listed, and not yet synced.
	digest   uint64
	peers    []*peer
	squeezed bool // It has given up volumes to a disk that was short of room.

	neededAt unit.Mono // The node last had a reason to keep them then.
}

// beginning is where a volume begins. Of two with one beginning, the longer has all that is in the other.
type beginning struct {
	stream, first uint64
	flooders      wire.TenantList
	abridged      bool
}

func beginningOf(v wire.Volume) beginning {
	return beginning{v.Stream, v.First, v.Flooders, v.Abridged}
}

// label leads a volume on disk.
type label struct {
	Owner  unit.NodeID `pb:"1"`
	Volume wire.Volume `pb:"2"`
	Check  uint64      `pb:"3" since:"7"` // It is the hash of the rest.

	Key *wire.LogKey `pb:"4" since:"9"` // A slot that has this has no volume.
}

func (l label) check() uint64 {
	l.Check = 0
	return xxh3.Hash(codec.Marshal(&l)) | 1
}

// StoredTypes lists the roots of what this package has stored.
func StoredTypes() []any { return []any{new(label)} }

// place is where a volume lies.
type place struct {
	label
	slot uint32
}

func (p place) log() disk.LogID { return disk.LogID{Kind: disk.Volume, N: p.slot} }

type opened struct {
	label
	data   []byte
	usedAt unit.Mono
}

// Open finds the volumes among a node's logs.
func Open(c Config, logs map[disk.LogID]disk.Contents, now unit.Mono) *Shelf {
	s := &Shelf{c: c, now: now, unsaved: map[uint32]int{}}
	for id := range logs {
		if id.Kind == disk.Volume {
			s.slots = max(s.slots, id.N+1)
		}
	}
	s.row(c.Self)
	var found []place
	for slot := range s.slots {
		p := place{slot: slot}
		var labelled bool
		switch p.label, _, labelled = unwrap(logs[p.log()]); {
		case logs[p.log()].Unread:
			s.setAside(slot, nil)
		case labelled && p.Key != nil && p.Owner == c.Self && s.keySlot.Key == nil:
			s.keySlot = p
		case labelled:
			found = append(found, p)
		default:
			s.vacant = append(s.vacant, slot)
		}
	}
	slices.SortFunc(found, func(a, b place) int { return byAge(a.Volume, b.Volume) }) // Filing is quick only at the end of a row.
	for _, p := range found {
		if s.row(p.Owner).lacks(p.Volume) {
			s.file(p)
		} else {
			s.vacant = append(s.vacant, p.slot)
		}
	}
	return s
}

func unwrap(c disk.Contents) (l label, data []byte, ok bool) {
	if len(c.Frames) == 0 {
		return l, nil, false
	}
	stored := c.Frames[len(c.Frames)-1].Data
	head, n := protowire.ConsumeBytes(stored)
	if n < 0 || codec.Unmarshal(head, &l) != nil || l.Check != 0 && l.Check != l.check() {
		return l, nil, false
	}
	return l, stored[n:], true
}

// Stored returns the volume that a log holds whole, and whose events those are.
func Stored(frames []disk.Frame) (owner unit.NodeID, v wire.Volume, ok bool) {
	l, data, ok := unwrap(disk.Contents{Frames: frames})
	return l.Owner, l.Volume, ok && sound(l.Volume, data)
}

func sound(v wire.Volume, data []byte) bool { return len(data) == v.Bytes && xxh3.Hash(data) == v.Sum }

func (s *Shelf) row(owner unit.NodeID) *row {
	if i := slices.IndexFunc(s.rows, func(r *row) bool { return r.owner == owner }); i >= 0 {
		return s.rows[i]
	}
	r := &row{owner: owner, held: map[beginning]place{}, neededAt: s.now}
	s.rows = append(s.rows, r)
	s.meet(r)
	return r
}

func (r *row) lacks(v wire.Volume) bool { return r.held[beginningOf(v)].Volume.Next < v.Next }

// byAge tells any two beginnings apart, since a row finds its volumes by it. A flood's volume comes before its abridgement.
func byAge(a, b wire.Volume) int {
	order := cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Next, b.Next), cmp.Compare(a.First, b.First), cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Flooders, b.Flooders))
	switch {
	case order != 0, a.Abridged == b.Abridged:
		return order
	case a.Abridged:
		return 1
	}
	return -1
}

// file lists a volume, in place of any with its beginning.
func (s *Shelf) file(p place) {
	r, v := s.row(p.Owner), p.Volume
	if shorter, found := r.held[beginningOf(v)]; found {
		r.unlist(shorter.Volume)
		if shorter.slot != p.slot {
			s.vacant = append(s.vacant, shorter.slot)
		}
	}
	at, _ := slices.BinarySearchFunc(r.volumes, v, byAge)
	r.volumes, r.held[beginningOf(v)] = slices.Insert(r.volumes, at, v), p
	r.bytes, r.digest = r.bytes+v.Bytes, r.digest+v.Sum+v.Next
	if v.Surplus() {
		r.surplus += v.Bytes
	}
}

func (r *row) unlist(v wire.Volume) {
	at, _ := slices.BinarySearchFunc(r.volumes, v, byAge)
	r.volumes = slices.Delete(r.volumes, at, at+1)
	r.bytes, r.digest = r.bytes-v.Bytes, r.digest-v.Sum-v.Next
	if v.Surplus() {
		r.surplus -= v.Bytes
	}
	delete(r.held, beginningOf(v))
}

func (s *Shelf) erase(r *row, v wire.Volume) {
	p := r.held[beginningOf(v)]
	r.unlist(v)
	s.vacate(p)
}

func (s *Shelf) vacate(p place) {
	s.vacant = append(s.vacant, p.slot)
	s.write(p, nil)
}

// write guards the edge's own volumes against a dropped sync where its log is guarded, since that drops their events.
func (s *Shelf) write(p place, stored []byte) {
	machine := &s.c.Plan.Nodes[cmp.Or(s.c.Machine, s.c.Self)]
	twice := p.Owner == s.c.Self && machine.TrustDisk == plan.TrustAlways && !machine.SyncsOnce()
	s.syncedAt = s.StuckSince()
	s.unsaved[p.slot]++
	s.c.Env.Write(p.log(), disk.Frame{Base: true, Trim: true, Data: stored, Twice: twice, Lent: true})
}

// Synced takes the news that so many more writes of a volume are synced.
func (s *Shelf) Synced(log disk.LogID, writes int) {
	s.syncedAt = s.now
	if s.unsaved[log.N] -= writes; s.unsaved[log.N] > 0 {
		return
	}
	delete(s.unsaved, log.N)
	for _, r := range s.rows {
		r.saving = slices.DeleteFunc(r.saving, func(p place) bool { return p.slot == log.N })
	}
}

func (r *row) busy() bool { return len(r.saving) >= maxUnsaved }

// Busy reports whether a further volume of the node's edge should wait for the disk.
func (s *Shelf) Busy() bool { return s.rows[0].busy() }

// Saving reports whether a volume that was put has yet to be synced.
func (s *Shelf) Saving(v wire.Volume) bool { return s.rows[0].isSaving(v) }

func (r *row) isSaving(v wire.Volume) bool {
	return slices.ContainsFunc(r.saving, func(p place) bool { return beginningOf(p.Volume) == beginningOf(v) })
}

// Writing reports whether any volume waits for the disk.
func (s *Shelf) Writing() bool { return len(s.unsaved) > 0 }

// StuckSince is when the disk last finished a write of a volume, or last had none to do.
func (s *Shelf) StuckSince() unit.Mono {
	if len(s.unsaved) == 0 {
		return s.now
	}
	return s.syncedAt
}

// HasRoom reports whether Put would leave the shelf with a volume of so many bytes, or with its events.
func (s *Shelf) HasRoom(v wire.Volume, bytes int) bool {
	return !s.rows[0].lacks(v) || bytes <= s.roomOf(s.rows[0])
}

// Put adds a volume of the node's own edge, unless there is no room. It fills in the size and the sum, and copies the data.
func (s *Shelf) Put(v wire.Volume, data []byte) {
	r, v := s.rows[0], s.finished(v, data)
	if s.entrusted = nil; !s.wants(r, v) {
		if r.lacks(v) && s.BackedUp(v) {
			s.squeeze(r)
			s.keepOpen(label{Owner: r.owner, Volume: v}, slices.Clone(data)) // Other peers may be halfway through it.
		}
		return
	}
	s.keepOpen(s.store(r, v, data))
	for _, p := range r.peers {
		s.c.Env.Send(p.node, s.catalogue(r, p, []wire.Volume{v}))
	}
}

func (s *Shelf) finished(v wire.Volume, data []byte) wire.Volume {
	v.Bytes, v.Sum = len(data), xxh3.Hash(data)
	v.Proof = s.tag(v, data)
	return v
}

// store returns the volume's label, and a copy of its data that lasts while it is open. If the disk has just filled, the volume may have given way already.
func (s *Shelf) store(r *row, v wire.Volume, data []byte) (label, []byte) {
	p, replaces := r.held[beginningOf(v)]
	if !replaces {
		p.slot = s.takeSlot()
	}
	p.label = label{Owner: r.owner, Volume: v}
	data = s.save(&p, data)
	r.saving = append(r.saving, p)
	s.file(p)
	s.tidy()
	return p.label, data
}

func (s *Shelf) takeSlot() (slot uint32) {
	if last := len(s.vacant) - 1; last >= 0 {
		slot, s.vacant = s.vacant[last], s.vacant[:last]
		return slot
	}
	s.slots++
	return s.slots - 1
}

// save fills in a label's checksum, and writes it with a copy of some data, which it returns.
func (s *Shelf) save(p *place, data []byte) []byte {
	p.Check = p.check()
	stored := append(protowire.AppendBytes(s.takeBuffer(disk.VolumeHead+len(data)), codec.Marshal(&p.label)), data...)
	s.buffers.filled = append(s.buffers.filled, filled{*p, stored})
	s.write(*p, slices.Clip(stored))
	return stored[len(stored)-len(data):]
}

// Plan is the one that the shelf goes by.
func (s *Shelf) Plan() *plan.Plan { return s.c.Plan }

// Self is the node that has the shelf.
func (s *Shelf) Self() unit.NodeID { return s.c.Self }

// Own lists the volumes of the node's edge, oldest first. The list is valid until the shelf next changes.
func (s *Shelf) Own() []wire.Volume { return s.rows[0].volumes }

// Has reports whether a volume is one of those.
func (s *Shelf) Has(v wire.Volume) bool { return s.rows[0].held[beginningOf(v)].Volume == v }

// Checked reports whether it is, and its label has a checksum.
func (s *Shelf) Checked(v wire.Volume) bool {
	p := s.rows[0].held[beginningOf(v)]
	return p.Check != 0 && p.Volume == v
}

// Load returns a Readable volume if it is in memory, until the shelf next changes. Otherwise it sends for it, unless that is being done for others.
func (s *Shelf) Load(v wire.Volume) (data []byte, ok bool) {
	if !s.Has(v) {
		return s.borrow(v)
	}
	return s.load(s.rows[0].held[beginningOf(v)])
}

func (s *Shelf) recall(l label) (data []byte, ok bool) {
	i := slices.IndexFunc(s.open, func(o *opened) bool { return o.label == l })
	if i < 0 {
		return nil, false
	}
	data = s.open[i].data
	s.keepOpen(l, data)
	return data, true
}

func (s *Shelf) load(p place) (data []byte, ok bool) {
	if data, ok = s.recall(p.label); ok {
		return data, true
	}
	if len(s.reading) < maxOpen/2 && !slices.Contains(s.reading, p) {
		s.reading = append(s.reading, p)
		s.c.Env.Read(p.log())
	}
	return nil, false
}

func (s *Shelf) keepOpen(l label, data []byte) {
	s.open = append(slices.DeleteFunc(s.open, func(o *opened) bool { return o.label == l }), &opened{l, data, s.now})
	s.open = slices.Delete(s.open, 0, max(0, len(s.open)-maxOpen))
}

// Loaded delivers a volume that was read. One that is not sound is erased, and so fetched again from whoever has it.
func (s *Shelf) Loaded(log disk.LogID, c disk.Contents) {
	i := slices.IndexFunc(s.reading, func(p place) bool { return p.slot == log.N })
	if i < 0 {
		s.reopen(log.N, c)
		return
	}
	p := s.reading[i]
	s.reading = slices.Delete(s.reading, i, i+1)
	r := s.row(p.Owner)
	switch found, data, _ := unwrap(c); {
	case r.held[beginningOf(p.Volume)] != p: // It has given way meanwhile.
	case found == p.label && sound(p.Volume, data):
		s.keepOpen(p.label, data)
	case c.Unread:
		s.c.Env.Note("the disk fails to read a volume of older events; it is kept and tried again", "edge", p.Owner)
		r.unlist(p.Volume)
		s.setAside(p.slot, &p.label)
		s.askAfresh(r)
	default:
		s.c.Env.Note("a volume of older events is unreadable, and is fetched again if another node has it", "edge", p.Owner)
		s.erase(r, p.Volume)
		s.askAfresh(r)
	}
}

// Advance tells the shelf the time.
func (s *Shelf) Advance(now unit.Mono) { s.now = now }

// Flush does what is due, and returns when to call it again.
func (s *Shelf) Flush() unit.Mono {
	if s.now >= s.tidyAt {
		s.open = slices.DeleteFunc(s.open, func(o *opened) bool { return s.now.Sub(o.usedAt) >= openFor })
		s.tidyBuffers()
		s.tidy()
	}
	wake := s.reread()
	for _, r := range s.rows {
		for _, p := range r.peers {
			s.lend(r, p)
			wake = min(wake, s.inquire(r, p), s.fetch(r, p))
		}
	}
	return min(wake, s.tidyAt)
}
