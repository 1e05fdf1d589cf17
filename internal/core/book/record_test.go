package book

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// rewriter encodes again what it reads.
type rewriter struct {
	out []byte
	err error
}

func (w *rewriter) Put(k Key, text []byte, e Entry) error {
	w.out = AppendPut(w.out, text, e)
	return w.checkKey(k, text, e)
}

func (w *rewriter) Event(k Key, text []byte, e Entry, v Event) error {
	w.out = AppendEvent(w.out, text, &e, v)
	return w.checkKey(k, text, e)
}

func (w *rewriter) checkKey(k Key, text []byte, e Entry) error {
	if id, _, _ := Split(text, &e); k != KeyOf(string(id)) {
		return errors.New("the key is not the id's")
	}
	return w.err
}

func (w *rewriter) EndEvent(k Key, v Event) { w.out = AppendEndEvent(w.out, k, v) }

func (w *rewriter) End(k Key, until unit.Time) { w.out = AppendEnd(w.out, k, until) }

func (w *rewriter) Note(tag byte, body []byte) error {
	w.out = AppendNote(w.out, tag, body)
	return w.err
}

func samples() [][]byte {
	return [][]byte{
		AppendPut(nil, "r1", Entry{Rate: 8000, Route: 3, Expires: 0x0102, Terms: 0x0304}),
		AppendPut(nil, []byte("r2"), Entry{Rate: 1, Route: 300, Expires: -1, Began: 8}),
		AppendEnd(nil, Key{5, 6}, 7),
		AppendNote(nil, 9, []byte("hi")),
		AppendPut(nil, "r3goo", Entry{Rate: 1, Route: 2, Expires: 3, Terms: 4, Stranded: true, GroupLen: 1, OwnerLen: 2}),
		AppendEvent(nil, []byte("r4"), &Entry{Rate: 1, Route: 2, Expires: 3, Terms: 4}, Event{Kind: call.Admitted}),
		AppendEvent(nil, []byte("r5o"), &Entry{Rate: 1, Route: 2, Expires: 3, OwnerLen: 1}, Event{Kind: call.Expired, Until: 6}),
		AppendEvent(nil, []byte("r6"), &Entry{Rate: 1, Route: 2, Expires: 3, Began: 8}, Event{Kind: call.Released, At: 5, Number: 7}),
		AppendEndEvent(nil, Key{5, 6}, Event{Kind: call.Released, Until: 7}),
		AppendPut(nil, "r7", Entry{Rate: 1, Route: 2, Expires: 3, Terms: 4, Revision: 0x0506, Asked: 7}),
		AppendPut(nil, "r8", Entry{Rate: 1, Route: 2, Expires: 3, Terms: 4, Hold: Hold{5, 6}}),
		AppendPut(nil, "r9", Entry{Rate: 1, Route: 2, Expires: 3, Terms: 4, Covered: true}),
	}
}

func TestRecordFormatIsStable(t *testing.T) {
	const want = "0100027231c03e0302010000000000000403000000000000" +
		"0104020800000000000000723201ac02ffffffffffffffff0000000000000000" +
		"02050000000000000006000000000000000700000000000000" +
		"0309026869" +
		"01030201027233676f6f010203000000000000000400000000000000" +
		"040100027234010203000000000000000400000000000000" +
		"04060202000172356f010203000000000000000600000000000000" +
		"05050402080000000000000072360102030000000000000007000000000000000500000000000000" +
		"0605050000000000000006000000000000000700000000000000" +
		"0118020605000000000000077237010203000000000000000400000000000000" +
		"014002050000000000000006000000000000007238010203000000000000000400000000000000" +
		"018001027239010203000000000000000400000000000000"
	data := bytes.Join(samples(), nil)
	var w rewriter
	if err := New().Replay(data, &w); err != nil || hex.EncodeToString(data) != want || !bytes.Equal(w.out, data) {
		t.Fatalf("wrote %x, read back %x, %v; want %s", data, w.out, err, want)
	}
}

func TestMalformedRecordsAreNotDelivered(t *testing.T) {
	bad := [][]byte{{0}, {99}, AppendPut(nil, strings.Repeat("x", call.MaxIDBytes+1), Entry{})}
	for _, record := range samples() {
		for n := 1; n < len(record); n++ {
			bad = append(bad, record[:n])
		}
	}
	for _, data := range bad {
		var w rewriter
		if err := New().Replay(data, &w); !errors.Is(err, ErrMalformed) || len(w.out) > 0 {
			t.Errorf("Replay(%x) = %v, and delivered %x", data, err, w.out)
		}
	}
}

func TestReplayStopsAtReadersError(t *testing.T) {
	w := rewriter{err: errors.New("no such route")}
	if err := New().Replay(bytes.Join(samples(), nil), &w); !errors.Is(err, w.err) || !bytes.Equal(w.out, samples()[0]) {
		t.Fatalf("Replay = %v after %x", err, w.out)
	}
}

func TestReplayDeliversAllBeforeABreak(t *testing.T) {
	var data []byte
	for range warmRound / 2 {
		for _, record := range samples() {
			for n := range record {
				var w rewriter
				err := New().Replay(append(data, record[:n]...), &w)
				if errors.Is(err, ErrMalformed) != (n > 0) || !bytes.Equal(w.out, data) {
					t.Fatalf("of %d bytes and %d more, Replay delivered %d and %v", len(data), n, len(w.out), err)
				}
			}
			data = append(data, record...)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(bytes.Join(samples(), nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second rewriter
		_ = New().Replay(data, &first) // what came before an error must be sound too
		if err := New().Replay(first.out, &second); err != nil || !bytes.Equal(first.out, second.out) {
			t.Fatalf("%x read back as %x, %v", first.out, second.out, err)
		}
	})
}
