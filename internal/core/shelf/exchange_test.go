package shelf

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The nodes of a trio.
const (
	edge unit.NodeID = iota
	backup
	former
)

// trio is three shelves that tell each other what they have.
type trio struct {
	shelves [3]*Shelf
	flights []func()
	lends   bool // Otherwise they get no piece of it.
	longest int  // No catalogue has listed more volumes.
}

type outlet struct {
	env.Env
	trio *trio
	self unit.NodeID
}

func (outlet) Read(disk.LogID)              {}
func (outlet) Write(disk.LogID, disk.Frame) {}

func (o outlet) Send(to unit.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.AskPiece:
		if !o.trio.lends {
			return
		}
	case *wire.Catalogue:
		o.trio.longest = max(o.trio.longest, len(m.Volumes))
	}
	kept := wire.Kept(m)
	o.trio.flights = append(o.trio.flights, func() { o.trio.shelves[to].Receive(o.self, kept) })
}

func newTrio(copyBytes int) *trio {
	t := new(trio)
	for i := range t.shelves {
		p := &plan.Plan{CopyBytes: copyBytes, Nodes: []plan.Node{{Backups: []unit.NodeID{backup}, FormerBackups: []unit.NodeID{former}}, {}, {}}}
		self := unit.NodeID(i)
		t.shelves[i] = Open(Config{Self: self, Plan: p, Env: outlet{trio: t, self: self}, HasCopy: func(unit.NodeID) bool { return true }}, nil, 1)
	}
	return t
}

const volumeBytes = 64 << 10

// give has a node hold one volume for each of some events.
func (t *trio) give(node unit.NodeID, first, next uint64) {
	for n := first; n < next; n++ {
		t.shelves[node].file(place{label{Volume: wire.Volume{First: n, Next: n + 1, Rest: n + 1, At: unit.Time(n), Bytes: volumeBytes}}, uint32(n)})
	}
}

func (t *trio) run(d time.Duration) {
	const step = 100 * time.Millisecond
	for range d / step {
		for _, s := range t.shelves {
			s.Advance(s.now.Add(step))
			s.Flush()
		}
		flights := t.flights
		t.flights = nil
		for _, deliver := range flights {
			deliver()
		}
	}
}

func TestANewDiskHearsOfVeryManyVolumesAPageAtATime(t *testing.T) {
	const count = 2*pageVolumes + 100
	n := newTrio(count * volumeBytes)
	n.give(backup, 1, count+1)
	s := n.shelves[edge]
	s.Expect()
	n.run(200 * time.Millisecond)
	n.flights = nil
	p := s.rows[0].peer(backup)
	if p.heard || len(p.pages) == 0 {
		t.Fatalf("after %d pages, the backup counts as heard: %t", len(p.pages), p.heard)
	}
	if n.run(3 * time.Second); !p.heard || len(p.offers) != count-1 || n.longest > pageVolumes || n.longest*disk.VolumeHead > wire.MaxBytes {
		t.Errorf("%d of %d volumes are to be fetched, and one message has listed %d", len(p.offers)+1, count, n.longest)
	}
}

func TestAFormerBackupIsNeededForWhatItsSuccessorHasNoRoomFor(t *testing.T) {
	for formerFrom, succeeded := range map[uint64]bool{1: false, 5: true} {
		n := newTrio(8 * volumeBytes)
		n.shelves[backup].c.Plan.CopyBytes /= 2
		n.give(edge, 1, 9)
		n.give(backup, 5, 9)
		n.give(former, formerFrom, 8)
		s := n.shelves[edge]
		s.SetLogged(9)
		if n.run(time.Minute); !s.HasItsFill(backup) || s.Succeeds(backup, former) != succeeded {
			t.Errorf("the former backup has the events from %d on, and may go: %t", formerFrom, !succeeded)
		}
	}
}

func TestAVolumeThatNeverReadsHoldsUpAStopOnlyWhileAnEdgeLacksEvents(t *testing.T) {
	for _, stopping := range []unit.NodeID{edge, backup} {
		n, keptFrom := newTrio(0), uint64(2)
		n.shelves[edge].SetKeptFrom(func() uint64 { return keptFrom })
		n.shelves[backup].SetKeptFrom(func() uint64 { return 1 })
		s := n.shelves[stopping]
		s.setAside(0, nil)
		for s.Leave(); keptFrom > 0; keptFrom-- {
			n.run(time.Second)
			if _, found := s.OnlyCopy(); found != (keptFrom > 1) {
				t.Errorf("the edge has its events from %d on, and node %d may have the only copy: %t", keptFrom, stopping, found)
			}
		}
	}
}

// limitEdge returns the edge's shelf, and the space that it has.
func (t *trio) limitEdge(spare int) (*Shelf, *disk.Space) {
	s, space := t.shelves[edge], &disk.Space{Spare: spare}
	s.c.Space, s.c.LogWants = func() disk.Space { return *space }, func() int { return 0 }
	return s, space
}

func TestAVolumeThatWasDeclinedIsAwaitedAsSoonAsThereIsRoom(t *testing.T) {
	n := newTrio(0)
	n.give(backup, 1, 3)
	s, space := n.limitEdge(0)
	if n.run(2 * time.Second); s.Restoring() {
		t.Error("readers wait for volumes that have no room")
	}
	if space.Spare = 100 << 20; !s.Restoring() {
		t.Error("readers are told of a gap that a backup can fill")
	}
}

func TestAVolumeThatGivesWayAtOnceStillReachesABackup(t *testing.T) {
	n := newTrio(0)
	s, space := n.limitEdge(100 << 20)
	s.Put(wire.Volume{First: 1, Next: 2, Rest: 2}, []byte("event"))
	space.Spare, n.lends = 0, true
	s.tidy()
	if n.run(time.Second); len(s.Own()) != 0 || len(n.shelves[backup].row(edge).volumes) != 1 {
		t.Errorf("the edge has %v, and the backup %v", s.Own(), n.shelves[backup].row(edge).volumes)
	}
}

func TestTheKeepersOfAnEdgeWithNoRoomForEventsAreNeeded(t *testing.T) {
	n := newTrio(0)
	for node := range n.shelves {
		n.give(unit.NodeID(node), 1, 9)
	}
	s, _ := n.limitEdge(100 << 20)
	s.SetLogged(9)
	n.run(time.Second)
	s.c.LogWants = func() int { return 200 << 20 }
	s.tidy()
	for _, keeper := range n.shelves[backup:] {
		keeper.Leave()
		n.run(time.Second)
		if _, found := keeper.OnlyCopy(); !found || len(s.Own()) > 0 {
			t.Errorf("the edge has %d volumes, and node %d keeps its folder: %t", len(s.Own()), keeper.c.Self, found)
		}
	}
}

func TestABackupIsOfferedWhatItsEdgeFetchesAfterBothHaveLostTheirDisks(t *testing.T) {
	n, data := newTrio(0), []byte("event")
	s, lender := n.shelves[edge], n.shelves[former]
	n.give(edge, 5, 6)
	n.give(backup, 5, 6)
	older := place{label: label{Volume: s.finished(wire.Volume{First: 1, Next: 2, Rest: 2, At: 1}, data)}}
	lender.file(older)
	lender.keepOpen(older.label, data)
	s.SetLogged(6)
	n.run(time.Second / 2)
	n.lends = true
	n.run(inventoryPeriod / 5)
	if offered := n.shelves[backup].row(edge).peer(edge).fetches(); len(s.Own()) != 2 || !offered {
		t.Errorf("the edge has %v, and its backup is fetching: %t", s.Own(), offered)
	}
}
