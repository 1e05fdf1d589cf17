package shelf

import (
	"bytes"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// lateDisk holds what it is lent.
type lateDisk struct {
	env.Env
	lent map[disk.LogID]disk.Frame
}

func (d lateDisk) Write(log disk.LogID, f disk.Frame) { d.lent[log] = f }

func TestAVolumesMemoryIsKeptWhileTheDiskOrAReaderHasIt(t *testing.T) {
	d := lateDisk{lent: map[disk.LogID]disk.Frame{}}
	s := Open(Config{Plan: &plan.Plan{Nodes: make([]plan.Node, 1)}, Env: d, HasCopy: func(unit.NodeID) bool { return false }}, nil, 0)
	dataOf := func(n uint64) []byte { return bytes.Repeat([]byte{byte(n)}, 1000) }
	for n := uint64(1); n < 4*maxOpen; n++ {
		s.Put(wire.Volume{First: n, Next: n + 1}, dataOf(n))
		for log, f := range d.lent {
			if _, _, sound := Stored([]disk.Frame{f}); !sound {
				t.Fatalf("volume %d has spoilt an earlier one that is not saved", n)
			}
			if log.N > 0 { // The first is never saved.
				delete(d.lent, log)
				s.Synced(log, 1)
			}
		}
		for _, o := range s.open {
			if !bytes.Equal(o.data, dataOf(o.Volume.First)) {
				t.Fatalf("volume %d has spoilt volume %d, which is open", n, o.Volume.First)
			}
		}
	}
	s.Advance(unit.Mono(0).Add(2 * openFor))
	if s.Flush(); len(s.buffers.filled) != 1 || len(s.buffers.idle) > 0 {
		t.Errorf("a quiet shelf keeps %d filled buffers and %d idle ones", len(s.buffers.filled), len(s.buffers.idle))
	}
}

type asker struct {
	env.Env
	asked *wire.AskPiece
}

func (a *asker) Send(_ unit.NodeID, m wire.Message) { a.asked, _ = m.(*wire.AskPiece) }

func TestAStandbyThatKeepsUpAsksForShortPieces(t *testing.T) {
	const standby = former
	layout := &plan.Plan{Nodes: []plan.Node{{Backups: []unit.NodeID{backup}, Standby: new(standby)}, {}, {StandbyOf: new(edge)}}}
	for _, c := range []struct {
		node   unit.NodeID
		offers uint64
		long   bool
	}{{standby, 1, false}, {standby, 2, true}, {backup, 1, true}} {
		a := new(asker)
		s := Open(Config{Self: layout.EdgeOf(c.node), Machine: c.node, Plan: layout, Env: a}, nil, 0)
		r := s.row(edge)
		p := r.peer(edge)
		p.line.measure(leastPiece, time.Millisecond)
		for n := range c.offers {
			p.offers = append(p.offers, wire.Volume{First: n, Next: n + 1, Bytes: 4 * leastPiece})
		}
		if s.fetch(r, p); a.asked.Extra > 0 != c.long {
			t.Errorf("with %d offers, node %d asks for %d bytes more than the least", c.offers, c.node, a.asked.Extra)
		}
	}
}
