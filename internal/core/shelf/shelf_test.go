package shelf

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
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
