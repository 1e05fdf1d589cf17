package shelf

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestVolumesLeaveThePlanItsRoom(t *testing.T) {
	space := disk.Space{Spare: 100 << 20}
	s := Open(Config{Plan: &plan.Plan{Nodes: make([]plan.Node, 1)}, Space: func() disk.Space { return space }, LogWants: func() int { return 0 }}, nil, 0)
	s.rows[0].bytes, space.Lacking = 5<<20, 1<<20
	if room := s.Room(); room != 4<<20 {
		t.Errorf("the volumes may take %d bytes", room)
	}
}

func TestAVolumeThatCannotBeReadMayBeTheOnlyCopy(t *testing.T) {
	p := &plan.Plan{Nodes: []plan.Node{{Backups: []unit.NodeID{1}}, {}}}
	s := Open(Config{Plan: p}, map[disk.LogID]disk.Contents{{Kind: disk.Volume}: {Damaged: true, Unread: true}}, 0)
	if _, found := s.OnlyCopy(); !found {
		t.Error("a stop would say that the folder may go")
	}
}

func TestAnotherEdgesVolumeThatCannotBeReadMayBeTheOnlyCopyUntilItIsFetchedAgain(t *testing.T) {
	s := Open(Config{Plan: &plan.Plan{Nodes: []plan.Node{{}, {Backups: []unit.NodeID{0}}}}}, nil, 0)
	theirs := label{Owner: 1, Volume: wire.Volume{First: 1, Next: 2}}
	s.row(theirs.Owner)
	s.setAside(0, &theirs)
	if owner, found := s.OnlyCopy(); !found || owner != theirs.Owner {
		t.Error("a stop would say that the folder may go")
	}
	s.file(place{theirs, 1})
	s.row(theirs.Owner).peers[0].released = true
	if _, found := s.OnlyCopy(); found {
		t.Error("a stop would keep the folder for a volume that its edge has")
	}
}

// The default room is full of the smallest volumes, and the newer half have taken the slots of the oldest.
func BenchmarkOpeningAFullShelf(b *testing.B) {
	const bytes, count = 64 << 10, plan.DefaultCopyBytes / (64 << 10)
	logs := map[disk.LogID]disk.Contents{}
	for i := range uint64(count) {
		p := place{label{Volume: wire.Volume{First: i, Next: i + 1, At: unit.Time(i), Bytes: bytes}}, uint32(i+count/2) % count}
		logs[p.log()] = disk.Contents{Frames: []disk.Frame{{Data: protowire.AppendBytes(nil, codec.Marshal(&p.label))}}}
	}
	for b.Loop() {
		if s := Open(Config{Plan: &plan.Plan{Nodes: make([]plan.Node, 1)}}, logs, 0); len(s.Own()) != count {
			b.Fatalf("it finds %d volumes", len(s.Own()))
		}
	}
}

// frameCatcher keeps the last frame that is written.
type frameCatcher struct {
	env.Env
	last disk.Frame
}

func (c *frameCatcher) Write(_ disk.LogID, f disk.Frame) { c.last = f }

func TestAnEdgesVolumeIsWrittenTwiceWhereItsLogHasTwoSyncs(t *testing.T) {
	for _, c := range []struct {
		node  plan.Node
		twice bool
	}{{plan.Node{}, false}, {plan.Node{TrustDisk: plan.TrustAlways}, true}, {plan.Node{TrustDisk: plan.TrustAlways, TrustSync: true}, false}} {
		host := new(frameCatcher)
		Open(Config{Plan: &plan.Plan{Nodes: []plan.Node{c.node}}, Env: host, HasCopy: func(unit.NodeID) bool { return false }}, nil, 0).Put(wire.Volume{First: 1, Next: 2}, []byte("event"))
		if len(host.last.Data) == 0 || host.last.Twice != c.twice {
			t.Errorf("with trust_disk %v and trust_sync %v, it writes %+v", c.node.TrustDisk, c.node.TrustSync, host.last)
		}
	}
}

// The disk has just filled, so the volume gives way as it is stored. Its events leave the log all the same.
func TestAVolumeThatGivesWayAtOnceIsStillLent(t *testing.T) {
	space, host := disk.Space{Spare: 100 << 20}, new(frameCatcher)
	s := Open(Config{
		Plan: &plan.Plan{Nodes: make([]plan.Node, 1)}, Env: host, HasCopy: func(unit.NodeID) bool { return false },
		Space: func() disk.Space { return space }, LogWants: func() int { return 0 },
	}, nil, 0)
	s.Put(wire.Volume{First: 1, Next: 2}, make([]byte, 1000))
	space.Lacking = 1
	v, data := wire.Volume{First: 2, Next: 3}, []byte("event")
	if !s.HasRoom(v, len(data)) {
		t.Fatal("the volume would be entrusted")
	}
	if s.Put(v, data); len(s.Own()) > 0 || s.inMemory(s.rows[0], s.finished(v, data)) == nil {
		t.Errorf("the shelf has %v, and cannot lend the new volume", s.Own())
	}
}

// A flood's volume and its abridgement have one age, and a backup may fetch either first.
func TestAFloodsVolumesGiveWayBeforeAbridgementsOfTheSameEvents(t *testing.T) {
	const pairs, wholeBytes = 20, 100 << 10
	for _, order := range [][]bool{{false, true}, {true, false}} {
		p := &plan.Plan{Nodes: make([]plan.Node, 1), CopyBytes: 1 << 20}
		s := Open(Config{Plan: p, Env: new(frameCatcher), HasCopy: func(unit.NodeID) bool { return false }}, nil, 0)
		for i := range uint64(pairs) {
			for _, abridged := range order {
				data := make([]byte, wholeBytes)
				if abridged {
					data = data[:wholeBytes/10]
				}
				s.Put(wire.Volume{First: 1 + i, Next: 2 + i, At: unit.Time(i), Flooders: wire.TenantList("").With("loud"), Abridged: abridged}, data)
			}
		}
		abridgements, bytes := 0, 0
		for _, v := range s.Own() {
			if bytes += v.Bytes; v.Abridged {
				abridgements++
			}
			if !s.Has(v) {
				t.Errorf("%+v is listed, and not held", v)
			}
		}
		if abridgements != pairs || bytes != s.rows[0].bytes || bytes > p.CopySize() {
			t.Errorf("%d of %d abridgements are listed, and %d of %d bytes", abridgements, pairs, bytes, s.rows[0].bytes)
		}
	}
}
