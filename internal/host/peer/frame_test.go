package peer

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"headroom/internal/host/socket"
)

// bodies reads a stream to its end.
func bodies(stream []byte) (all [][]byte, err error) {
	for in := newInbox(bytes.NewReader(stream)); ; {
		body, err := in.next()
		if err != nil {
			return all, err
		}
		if body != nil {
			all = append(all, bytes.Clone(body))
		}
	}
}

func drain(o *outbox, stream []byte) []byte {
	for !o.empty() {
		stream = o.take(stream)
	}
	return stream
}

func TestBodiesOfOneClassArriveWholeAndInOrder(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	var out outbox
	var stream []byte
	var sent, got [classes][][]byte
	for range 500 {
		sizes := []int{1, 100, pieceBytes - 1, pieceBytes, pieceBytes + 1, 2 * pieceBytes, 100_000}
		p := parcel{class: class(random.IntN(int(classes))), body: make([]byte, sizes[random.IntN(len(sizes))])}
		_, _ = source.Read(p.body)
		p.body[0] = byte(p.class)
		if out.put(p) {
			sent[p.class] = append(sent[p.class], bytes.Clone(p.body)) // The outbox owns a large one.
		}
		for range random.IntN(5) {
			stream = out.take(stream)
		}
	}
	all, err := bodies(drain(&out, stream))
	for _, body := range all {
		got[body[0]] = append(got[body[0]], body)
	}
	for c := range classes {
		if len(sent[c]) == 0 || !slices.EqualFunc(sent[c], got[c], bytes.Equal) || !errors.Is(err, io.EOF) {
			t.Errorf("class %d: sent %d bodies, and %d came, not all the same (%v)", c, len(sent[c]), len(got[c]), err)
		}
	}
}

func TestSmallBodyPassesLargeOne(t *testing.T) {
	var out outbox
	out.put(parcel{class: 0, body: make([]byte, 1<<20)})
	stream := out.take(nil)
	out.put(parcel{class: 1, body: []byte("refill")})
	stream = out.take(stream)
	if all, _ := bodies(stream); len(all) != 1 || string(all[0]) != "refill" || len(stream) > 3*pieceBytes {
		t.Errorf("after %d bytes, %d bodies had arrived", len(stream), len(all))
	}
}

func TestAbandonedBodyDoesNotSpoilTheNext(t *testing.T) {
	var before, after outbox
	before.put(parcel{class: 0, body: bytes.Repeat([]byte("a"), 3*pieceBytes)})
	want := bytes.Repeat([]byte("b"), 2*pieceBytes)
	after.put(parcel{class: 0, body: bytes.Clone(want)})
	if all, _ := bodies(drain(&after, before.take(nil))); len(all) != 1 || !bytes.Equal(all[0], want) {
		t.Errorf("got %d bodies, not just the second", len(all))
	}
}

func TestOutboxIsBounded(t *testing.T) {
	var out outbox
	if out.put(parcel{class: 0, body: make([]byte, maxBody+1)}) {
		t.Error("took a body over the limit")
	}
	held := 0
	for i, size := range []int{1000, 100_000} {
		for range 10_000 {
			if out.put(parcel{class: class(i), body: make([]byte, size)}) {
				held += size
			}
		}
	}
	if limit := expressLimit + bulkLimit; held < limit/2 || held > limit+101_000 {
		t.Errorf("held %d bytes, with a limit of %d", held, limit)
	}
}

// stutter gives a byte at a time, with an error before each.
type stutter struct {
	io.Reader
	ready bool
}

func (s *stutter) Read(b []byte) (int, error) {
	if s.ready = !s.ready; s.ready {
		return 0, socket.ErrDrained
	}
	return s.Reader.Read(b[:1])
}

func TestAnInboxGoesOnWhereItRanDry(t *testing.T) {
	want := [][]byte{[]byte("small"), bytes.Repeat([]byte("large"), pieceBytes/2)}
	var out outbox
	for _, body := range want {
		out.put(parcel{class: 0, body: bytes.Clone(body)})
	}
	var got [][]byte
	for in := newInbox(&stutter{Reader: bytes.NewReader(drain(&out, nil))}); len(got) < len(want); {
		body, err := in.next()
		if err != nil && !errors.Is(err, socket.ErrDrained) {
			t.Fatal(err)
		}
		if body != nil {
			got = append(got, bytes.Clone(body))
		}
	}
	if !slices.EqualFunc(got, want, bytes.Equal) {
		t.Fatal("the bodies were changed")
	}
}

func FuzzInbox(f *testing.F) {
	var out outbox
	out.put(parcel{class: 0, body: []byte("small")})
	f.Add(drain(&out, nil))
	f.Add(appendFrame(appendFrame(nil, shapeFirstPiece, []byte("a")), shapeLastPiece, []byte("b")))
	f.Add(appendFrame(nil, shapeLastPiece, []byte("b")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		all, _ := bodies(stream)
		if slices.ContainsFunc(all, func(b []byte) bool { return len(b) == 0 }) || len(bytes.Join(all, nil)) > len(stream) {
			t.Errorf("made bodies %q of %q", all, stream)
		}
	})
}
