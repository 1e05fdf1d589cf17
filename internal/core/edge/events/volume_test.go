package events

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/shelf"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// randomVolume is filled in three rounds, with texts that repeat and figures of any size.
func randomVolume(seed uint64, packed bool) (d *draft, kept []stored) {
	r := rand.New(rand.NewPCG(seed, 0))
	figure := func() uint64 { return r.Uint64() >> r.IntN(65) }
	d = &draft{Volume: wire.Volume{First: 1 + seed, Next: 1 + seed, Packed: packed}}
	routes := []*record.Names{{Path: "a"}, {Path: "b"}}
	for range 3 {
		d.open(0)
		for rarity := 1 + r.IntN(3)*r.IntN(200); r.IntN(700) > 0; {
			text := bytes.Repeat([]byte{byte(r.IntN(9))}, 6+r.IntN(9))
			v := event{kind: call.Admitted + call.EventKind(r.IntN(int(call.Dropped))), at: unit.Time(figure())}
			if v.kind == call.Released {
				v.note = call.Note(v.at) & call.MaxNote
			}
			entry := book.Entry{
				Rate: unit.Kbps(uint32(figure())), Expires: unit.Time(figure()), Began: unit.Time(figure()), Revision: call.Revision(figure()),
				Stranded: r.IntN(2) == 0, GroupLen: uint8(r.IntN(2)), OwnerLen: uint8(r.IntN(2)), TenantLen: uint8(r.IntN(2)),
			}
			keeps := r.IntN(rarity) == 0
			if d.take(&v, routes[r.IntN(2)], text, &entry, keeps); keeps {
				kept = append(kept, stored{book.Event{Kind: v.kind, Note: v.note, At: v.at, Number: d.Next - 1}, entry, text})
			}
		}
		d.endBlock()
		d.close(true)
	}
	return d, kept
}

func TestAVolumeGivesBackItsEventsFromAnyNumber(t *testing.T) {
	for seed := range uint64(200) {
		d, kept := randomVolume(seed, seed%4 != 0)
		from := d.First + seed*seed%(1+d.Next-d.First)
		want := slices.DeleteFunc(append([]stored{}, kept...), func(s stored) bool { return s.Number < from })
		got, c := []stored{}, contents{Volume: &d.Volume, data: d.data}
		if err := c.each(from, func(s *stored) bool { got = append(got, *s); return true }); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: it gives %d events of %d, or others, and %v", seed, len(got), len(want), err)
		}
	}
}

func FuzzVolume(f *testing.F) {
	for seed := range uint64(50) {
		d, _ := randomVolume(seed, true)
		for i := int(seed); i < len(d.data); i += 97 {
			d.data[i] ^= 1 << (seed % 8)
		}
		f.Add(d.data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c := contents{Volume: &wire.Volume{First: 1, Packed: true}, data: data}
		_ = c.each(1, func(s *stored) bool {
			if parts := int(s.entry.GroupLen) + int(s.entry.OwnerLen) + int(s.entry.TenantLen); parts > len(s.text) {
				t.Errorf("a text of %d bytes has parts of %d", len(s.text), parts)
			}
			return true
		})
	})
}

func TestEachEventIsChargedItsOwnBytes(t *testing.T) {
	h, route := NewHistory(), &record.Names{Path: "a"}
	h.BeginStream(1, 1)
	for i := range 4 * blockSpan {
		text := "q"
		if i%blockSpan != 0 {
			text = fmt.Sprintf("f%0100df", i)
		}
		h.Add(book.Event{Kind: call.Admitted}, 1, []byte(text), &book.Entry{TenantLen: 1}, route)
	}
	p := &plan.Plan{Nodes: make([]plan.Node, 1), Tenants: make([]plan.Tenant, 2)}
	a := &Archive{history: &h, shelf: shelf.Open(shelf.Config{Plan: p}, nil, 0), pacer: new(work.Pacer), floods: floods{backlog: map[unit.Tenant]*int{}}}
	a.whole.Volume = wire.Volume{First: 1, Next: 1, Packed: true}
	for a.whole.open(0); a.whole.Next < h.Next; {
		a.take()
	}
	if quiet, flooder := *a.floods.backlog["q"], *a.floods.backlog["f"]; quiet*100 > flooder {
		t.Errorf("the quiet tenant is charged %d bytes, and the flooder %d", quiet, flooder)
	}
}
